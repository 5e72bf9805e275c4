package io.leeway.simulation.trial;

import io.leeway.model.metric.Metric;
import java.util.List;

/** How one metric of one server moves. */
final class Signal {
  private enum Shape {
    STILL,
    WANDERING,
    WHITE_NOISE,
    SPIKY,
    JUMPY
  }

  private final Metric metric;
  private final SeededRandom random;
  private final Shape shape;
  private final double noise;
  private final double overshoot;
  private double level;

  Signal(Metric metric, SeededRandom random) {
    this.metric = metric;
    this.random = random;
    this.shape = random.of(0.5) ? Shape.WANDERING : random.pick(List.of(Shape.values()));
    this.noise = random.spread(1e-4, 2e-2) * (metric.max() - metric.min());
    this.overshoot = random.of(0.05) ? metric.max() - metric.min() : 0;
    this.level = anyLevel();
  }

  /** The next value. A few signals stay above the metric's range, and a surge takes others out. */
  double next(double surge) {
    double move = noise * random.uniform(-1, 1);
    double value =
        switch (shape) {
          case STILL -> level;
          case WANDERING -> moveTo(level + move);
          case WHITE_NOISE -> level + 10 * move;
          case SPIKY -> random.of(0.1) ? random.uniform(metric.min(), metric.max()) : level;
          case JUMPY -> moveTo(random.of(0.1) ? anyLevel() : level + move);
        };
    return (clamp(value) + overshoot) * surge;
  }

  private double moveTo(double newLevel) {
    level = clamp(newLevel);
    return level;
  }

  private double anyLevel() {
    return clamp(random.uniform(metric.min(), metric.max()) / 2);
  }

  private double clamp(double value) {
    return Math.max(metric.min(), Math.min(metric.max(), value));
  }
}
