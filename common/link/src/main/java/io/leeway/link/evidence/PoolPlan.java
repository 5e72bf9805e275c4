package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.OptionalLong;

/**
 * How closely a relay is to follow each group from now on. A session starts with none, as plan 0.
 *
 * @param filtered the values whose agents' own filters are needed, as by a quantile
 */
public record PoolPlan(
    long id, List<Pool> pools, List<Band> bands, List<Window> windows, List<SourceSet> filtered)
    implements Frame {
  public static final PoolPlan NONE = new PoolPlan(0, List.of(), List.of(), List.of(), List.of());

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

  /**
   * A group whose max or min is wanted. It only guides the relay's choice of a filter.
   *
   * @param level in ticks, the least extreme that the whole query's result has lately been. A group
   *     that falls short of it cannot affect the result. Empty if the group is the whole query
   * @param halfWidth half of what the query allows, in ticks
   */
  public record Band(GroupExtreme of, OptionalLong level, HalfWidth halfWidth) {
    void write(WireWriter out) {
      of.group().write(out);
      halfWidth.write(out.flag(of.extreme().direction() > 0).flag(level.isPresent()));
      level.ifPresent(out::signed);
    }

    static Band read(WireReader in) {
      GroupExtreme of =
          new GroupExtreme(SourceSet.read(in), in.flag() ? Reduction.MAX : Reduction.MIN);
      boolean hasLevel = in.flag();
      HalfWidth halfWidth = HalfWidth.read(in);
      return new Band(
          of, hasLevel ? OptionalLong.of(in.signed()) : OptionalLong.empty(), halfWidth);
    }
  }

  /**
   * A group whose {@link Ranks} are wanted at every instant, since its values move too much for
   * filters.
   *
   * @param expected in ticks, where the whole query's result is likely to be
   * @param q if the group is the whole query, the quantile, which the relay can find; otherwise NaN
   */
  public record Window(SourceSet group, Interval expected, Ranks.Detail detail, double q) {
    void write(WireWriter out) {
      group.write(out);
      expected.write(out.float64(q).choice(detail));
    }

    static Window read(WireReader in) {
      SourceSet group = SourceSet.read(in);
      double q = in.float64();
      Ranks.Detail detail = in.choice(Ranks.Detail.values());
      return new Window(group, Interval.read(in), detail, q);
    }
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(id)
        .list(pools, Pool::write)
        .list(bands, Band::write)
        .list(windows, Window::write)
        .list(filtered, SourceSet::write);
  }

  public static PoolPlan read(WireReader in) {
    return new PoolPlan(
        in.unsigned(),
        in.list(Pool::read),
        in.list(Band::read),
        in.list(Window::read),
        in.list(SourceSet::read));
  }
}
