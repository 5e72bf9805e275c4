package io.leeway.simulation.world;

import java.util.random.RandomGenerator;

/**
 * What the network does to messages on their way from one host to another.
 *
 * @param loss the share of packets that are lost
 * @param duplication the share of datagrams that arrive twice
 * @param jitterUs a random delay of up to this much is added, which reorders datagrams
 */
public record Conditions(double loss, double duplication, long delayUs, long jitterUs) {
  public static final Conditions PERFECT = lossy(0);
  public static final Conditions CUT = lossy(1);

  public static Conditions lossy(double loss) {
    return new Conditions(loss, 0, 0, 0);
  }

  public static Conditions delayed(long delayUs, long jitterUs) {
    return new Conditions(0, 0, delayUs, jitterUs);
  }

  Conditions plus(Conditions other) {
    return new Conditions(
        Math.max(loss, other.loss),
        Math.max(duplication, other.duplication),
        delayUs + other.delayUs,
        jitterUs + other.jitterUs);
  }

  boolean loses(RandomGenerator random) {
    return loss > 0 && random.nextDouble() < loss;
  }

  int copies(RandomGenerator random) {
    return duplication > 0 && random.nextDouble() < duplication ? 2 : 1;
  }

  long longestDelayUs() {
    return delayUs + jitterUs;
  }

  long drawDelayUs(RandomGenerator random) {
    return delayUs + random.nextLong(jitterUs + 1);
  }
}
