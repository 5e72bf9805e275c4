package io.leeway.link.evidence;

import io.leeway.model.metric.Ticks;
import io.leeway.protocol.wire.WireReader;

/**
 * What stands in for each value in pools. A relay and its coordinator each keep a copy for their
 * session, and change it in the same way at each digest, so the copies stay equal to the tick.
 */
public final class Centres {

  private final int metrics;
  private final long[] centres;

  public Centres(int sources, int metrics) {
    this.metrics = metrics;
    this.centres = new long[sources * metrics];
  }

  public long of(int source, int metric) {
    return centres[source * metrics + metric];
  }

  public void update(Digest.Update update) {
    for (int metric = 0; metric < metrics; metric++) {
      Sample sample = update.samples().get(metric);
      centres[update.position() * metrics + metric] = sample == null ? 0 : limited(sample.centre());
    }
  }

  public void follow(Digest.ScaleFactor scaleFactor) {
    WireReader.require(scaleFactor.metric() < metrics, "an unknown metric");
    for (int index = scaleFactor.metric(); index < centres.length; index += metrics) {
      centres[index] = limited(Math.round(centres[index] * (double) scaleFactor.factor()));
    }
  }

  /** Keeps a centre that is scaled again and again within the reach of exact sums. */
  private static long limited(long centre) {
    return Math.max(-Ticks.LIMIT, Math.min(Ticks.LIMIT, centre));
  }
}
