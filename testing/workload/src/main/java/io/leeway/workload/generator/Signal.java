package io.leeway.workload.generator;

/** One metric of one server, step by step. */
final class Signal {
  /** The share of its distance from its level that a value keeps at each step. */
  private static final double MEMORY = 0.97;

  /** The standard deviation that such a walk settles at, in steps. */
  private static final double SETTLED_DEVIATION = 1 / Math.sqrt(1 - MEMORY * MEMORY);

  private final Quantity quantity;
  private final Profile profile;
  private final double noise;
  private final Distributions random;
  private final double level;
  private final double jitter;
  private final double whiteShare;
  private double wander;
  private double spike;

  Signal(Quantity quantity, Recipe recipe, Distributions random) {
    this.quantity = quantity;
    this.profile = recipe.profile();
    this.noise = recipe.noise();
    this.random = random;
    this.level = quantity.typical * random.factor(0.6);
    this.jitter = noise * quantity.jitter * random.factor(0.8);
    this.whiteShare = noise * random.between(0.2, 1);
    this.wander = SETTLED_DEVIATION * random.normal();
  }

  /** A walk that many signals can follow together, with a standard deviation of 1. */
  static double[] scaleFactor(int steps, Distributions random) {
    double[] scaleFactor = new double[steps];
    for (int step = 1; step < steps; step++) {
      scaleFactor[step] = MEMORY * scaleFactor[step - 1] + random.normal() / SETTLED_DEVIATION;
    }
    return scaleFactor;
  }

  double next(double siteScaleFactor, double fleetScaleFactor) {
    wander = MEMORY * wander + random.normal();
    return switch (profile) {
      case EVERYDAY ->
          level * StrictMath.exp(jitter * wander + 0.01 * noise * siteScaleFactor)
              + (quantity == Quantity.ERROR_RATE ? nextSpike(0.0001) : 0);
      case WHITE_NOISE -> level * (1 + whiteShare * random.normal());
      case SPIKES -> nextSpike(0.002 * noise);
      case NEAR_ZERO -> level * jitter * wander;
      case LOCKSTEP -> level * StrictMath.exp(0.15 * noise * fleetScaleFactor);
    };
  }

  /** A spike is several times the typical value, and lasts four steps on average. */
  private double nextSpike(double chance) {
    if (spike == 0 && random.chance(chance)) {
      spike = quantity.typical * random.between(4, 20);
    } else if (spike != 0 && random.chance(0.25)) {
      spike = 0;
    }
    return spike;
  }
}
