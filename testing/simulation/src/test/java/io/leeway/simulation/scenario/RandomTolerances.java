package io.leeway.simulation.scenario;

import java.util.stream.IntStream;

/** Runs {@link TrueTolerances} until a seed breaks it, which a planted bug must do. */
public final class RandomTolerances implements Runnable {
  static final int SEEDS = 30;

  @Override
  public void run() {
    IntStream.range(0, SEEDS).forEach(seed -> new TrueTolerances(seed).run());
  }
}
