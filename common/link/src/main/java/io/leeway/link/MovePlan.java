package io.leeway.link;

import io.leeway.link.evidence.SourceSet;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The groups that a relay is to follow between beats, for estimates. A session starts with none.
 *
 * @param noiseMultiple no source's deadband is narrower than so many times its noise
 * @param budget the messages a second that the zone's share of the cluster's budget comes to
 */
public record MovePlan(float noiseMultiple, float budget, List<Group> groups) implements Frame {

  /** What is followed of a group. */
  public enum Kind {
    SUM,
    MAX,
    MIN;

    /** Turns signs so that a min is treated as a max. */
    public double oriented(double value) {
      return this == MIN ? -value : value;
    }
  }

  /**
   * The members that one or more queries have in the zone.
   *
   * @param bound the plus or minus of the strictest of those queries, in the metric's unit
   * @param level of a sum, the size of that query's whole total. Of a max, a value that the query
   *     has not lately been under; likewise for a min, with signs turned
   * @param floor a max need not be followed under this, since members in other zones are above it
   */
  public record Group(
      Kind kind, SourceSet members, float bound, float noticeBound, float level, float floor) {
    void write(WireWriter out) {
      members.write(out.choice(kind));
      out.float32(bound).float32(noticeBound).float32(level).float32(floor);
    }

    static Group read(WireReader in) {
      return new Group(
          in.choice(Kind.values()),
          SourceSet.read(in),
          in.float32(),
          in.float32(),
          in.float32(),
          in.float32());
    }
  }

  @Override
  public void write(WireWriter out) {
    out.float32(noiseMultiple).float32(budget).list(groups, Group::write);
  }

  static MovePlan read(WireReader in) {
    return new MovePlan(in.float32(), in.float32(), in.list(Group::read));
  }
}
