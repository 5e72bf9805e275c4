package io.leeway.model.membership;

import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A run that a relay has heard and its roster does not describe. It is a missing member of the
 * queries that select it.
 *
 * @param heardIn by gauge, the range with which its last value was compared, opened on a side where
 *     it was outside. A list can outlast the declaration under which it was made
 * @param listedUs the last instant for which its relay listed it, if it is taken over from an
 *     earlier list, and otherwise {@link #NOW}
 */
public record UndescribedRun(
    Member member, RunState state, SortedMap<String, Range> heardIn, long listedUs) {
  public static final long NOW = Long.MAX_VALUE;

  /** Creates one of which no value has been heard. */
  public UndescribedRun(Member member, RunState state) {
    this(member, state, new TreeMap<>(), NOW);
  }

  /** Notes how its last value of a metric compared with its range. */
  public void noteCompared(Metric metric, boolean isBelow, boolean isAbove) {
    Range own = member.assumedRange(metric);
    heardIn.put(
        metric.name(),
        new Range(isBelow ? Range.ALL.lo() : own.lo(), isAbove ? Range.ALL.hi() : own.hi()));
  }

  /** Returns where its value is taken to be: in its range, or wherever it was last heard. */
  public Range assumedRange(Metric metric) {
    Range own = member.assumedRange(metric);
    return own.hull(heardIn.getOrDefault(metric.name(), own));
  }

  /** Returns whether its last value of any gauge was outside its range. */
  public boolean wasHeardOutside() {
    return heardIn.values().stream().anyMatch(range -> Double.isInfinite(range.width()));
  }

  UndescribedRun describedAs(Member other) {
    return new UndescribedRun(other, state, heardIn, listedUs);
  }

  UndescribedRun listedAt(long instantUs) {
    return new UndescribedRun(member, state, heardIn, instantUs);
  }

  void write(WireWriter out) {
    member.write(out);
    out.choice(state)
        .optional(listedUs == NOW ? null : listedUs, (atUs, to) -> to.signed(atUs))
        .list(heardIn.entrySet(), (one, to) -> to.text(one.getKey()).range(one.getValue()));
  }

  static UndescribedRun read(WireReader in) {
    UndescribedRun run =
        new UndescribedRun(
            Member.read(in),
            in.choice(RunState.values()),
            new TreeMap<>(),
            Objects.requireNonNullElse(in.optional(WireReader::signed), NOW));
    int gauges = in.length();
    WireReader.require(gauges <= Roster.MAX_METRICS, "an unknown metric");
    for (int left = gauges; left > 0; left--) {
      String name = in.text();
      WireReader.require(name.length() <= Names.MAX_LENGTH, "an unknown metric");
      run.heardIn.put(name, in.range());
    }
    return run;
  }
}
