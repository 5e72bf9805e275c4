package io.leeway.workload.generator;

import java.util.List;
import java.util.SplittableRandom;

/** A seeded source of the few distributions that the generator needs. */
final class Distributions {
  private final SplittableRandom random;

  Distributions(long seed) {
    this(new SplittableRandom(seed));
  }

  private Distributions(SplittableRandom random) {
    this.random = random;
  }

  /** Independent dice, so that using them more or less changes nothing else. */
  Distributions split() {
    return new Distributions(random.split());
  }

  int below(int limit) {
    return random.nextInt(limit);
  }

  double between(double least, double most) {
    return random.nextDouble(least, most);
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  double normal() {
    return random.nextGaussian();
  }

  /** A factor whose median is 1 and whose logarithm is normal. */
  double factor(double spread) {
    return StrictMath.exp(spread * normal());
  }

  /** A number below the limit, small ones being much the likelier. */
  int skewedBelow(int limit) {
    return (int) StrictMath.pow(limit + 1, random.nextDouble()) - 1;
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }
}
