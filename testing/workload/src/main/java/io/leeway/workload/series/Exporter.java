package io.leeway.workload.series;

import io.leeway.workload.Fault;
import io.leeway.workload.series.Family.Conditions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** All the series of one server, step after step. One thread at a time may use it. */
public final class Exporter {
  /** A server's own load forgets its past in about ten steps, and strays by 8%. */
  private static final double MEMORY = 0.9;

  private static final double UNREST = 0.08 * Math.sqrt(1 - MEMORY * MEMORY);
  private static final double TROUBLE_BEGINS = 1e-3;
  private static final double TROUBLE_ENDS = 0.05;

  /** A surge adds this multiple of the traffic at once, and trouble follows so many steps later. */
  private static final double SURGE = 1.5;

  private static final int STEPS_UNTIL_TROUBLE = 2;

  private final List<Family> ofCache;
  private final List<Family> ofHost;
  private final List<Family> families;
  private final double[] siteDemand;
  private final int restartStep;
  private final List<Fault> surges;
  private final SplittableRandom random;
  private int step = -1;
  private double deviation;
  private boolean troubled;

  /**
   * Stands before the first step.
   *
   * @param ofCache those that a restart of the cache resets
   * @param restartStep negative if the cache never restarts
   */
  Exporter(
      List<Family> ofCache,
      List<Family> ofHost,
      double[] siteDemand,
      int restartStep,
      List<Fault> surges,
      SplittableRandom random) {
    this.ofCache = ofCache;
    this.ofHost = ofHost;
    this.families = Stream.concat(ofCache.stream(), ofHost.stream()).toList();
    this.siteDemand = siteDemand;
    this.restartStep = restartStep;
    this.surges = surges;
    this.random = random;
  }

  public List<Family> families() {
    return families;
  }

  /** The step that the values are of. */
  public int step() {
    return step;
  }

  public void advance() {
    step++;
    deviation = MEMORY * deviation + UNREST * Family.noise(random);
    troubled ^= random.nextDouble() < (troubled ? TROUBLE_ENDS : TROUBLE_BEGINS);
    double load = siteDemand[step % siteDemand.length] * Math.max(0.1, 1 + deviation);
    double surge = hasSurgedFor(0) ? SURGE : 0;
    boolean inTrouble = troubled || hasSurgedFor(STEPS_UNTIL_TROUBLE);
    advance(ofCache, new Conditions(step, load, surge, inTrouble, step == restartStep));
    advance(ofHost, new Conditions(step, load, surge, inTrouble, /* restarts= */ false));
  }

  private boolean hasSurgedFor(int steps) {
    for (Fault surge : surges) {
      if (surge.step() + steps <= step && step < surge.endStep()) {
        return true;
      }
    }
    return false;
  }

  private void advance(List<Family> some, Conditions conditions) {
    for (Family family : some) {
      family.advance(conditions, random);
    }
  }
}
