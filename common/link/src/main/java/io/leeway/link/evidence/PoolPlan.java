package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** The pools that a relay is to keep from now on. A session starts with none, as plan 0. */
public record PoolPlan(long id, List<Pool> pools) implements Frame {
  public static final PoolPlan NONE = new PoolPlan(0, List.of());

  /**
   * A group whose sum the relay keeps near the sum of its centres, so that opposite moves cancel.
   */
  public record Pool(SourceSet group, HalfWidth slack) {
    /** More than any sum can err by, and small enough to add up over every zone. */
    private static final double MAX_SLACK_PER_SOURCE = 0x1p39;

    /** In ticks. The relay and the coordinator must both use this, to mean the same. */
    public long slackAt(long sumOfCentres) {
      double most = MAX_SLACK_PER_SOURCE * group.sources().size();
      return (long) Math.min(slack.at((double) sumOfCentres), most);
    }

    void write(WireWriter out) {
      group.write(out);
      slack.write(out);
    }

    static Pool read(WireReader in) {
      return new Pool(SourceSet.read(in), HalfWidth.read(in));
    }
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(id).list(pools, Pool::write);
  }

  public static PoolPlan read(WireReader in) {
    return new PoolPlan(in.unsigned(), in.list(Pool::read));
  }
}
