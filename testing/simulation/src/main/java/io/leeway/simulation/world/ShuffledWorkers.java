package io.leeway.simulation.world;

import io.leeway.coordinator.evidence.Workers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Runs a coordinator's tasks one at a time, in an order that a seed decides. */
public final class ShuffledWorkers implements Workers {
  private final int count;
  private final Random random;

  public ShuffledWorkers(int count, long seed) {
    this.count = count;
    this.random = new Random(seed);
  }

  @Override
  public int count() {
    return count;
  }

  /** A simulated fleet is small, so they all help with any work. */
  @Override
  public int helpersFor(long cells) {
    return count;
  }

  @Override
  public long[] runAll(List<Runnable> tasks, int helpers) {
    List<Runnable> shuffled = new ArrayList<>(tasks);
    Collections.shuffle(shuffled, random);
    return Workers.NONE.runAll(shuffled, helpers);
  }
}
