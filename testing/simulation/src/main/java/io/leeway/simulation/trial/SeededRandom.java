package io.leeway.simulation.trial;

import java.util.List;
import java.util.SplittableRandom;

/** Seeded choices. */
public final class SeededRandom {
  private final SplittableRandom random;

  public SeededRandom(SplittableRandom random) {
    this.random = random;
  }

  /** An independent stream, so that a change in one part of a trial leaves the others alone. */
  SeededRandom split() {
    return new SeededRandom(random.split());
  }

  public boolean of(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both ends included. */
  public int count(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  double uniform(double least, double most) {
    return least + (most - least) * random.nextDouble();
  }

  /** Each order of magnitude is as likely as the next. */
  double spread(double least, double most) {
    return least * StrictMath.pow(most / least, random.nextDouble());
  }

  long spreadUs(long leastUs, long mostUs) {
    return (long) spread(leastUs, mostUs);
  }

  int sign() {
    return of(0.5) ? 1 : -1;
  }

  public <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** At least one of the options, in their order. */
  <T> List<T> some(List<T> options, double share) {
    List<T> chosen = options.stream().filter(option -> of(share)).toList();
    return chosen.isEmpty() ? List.of(pick(options)) : chosen;
  }
}
