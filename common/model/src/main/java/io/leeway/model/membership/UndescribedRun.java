package io.leeway.model.membership;

import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * A run that a relay has heard and its roster does not describe. It is a missing member of the
 * queries that select it.
 *
 * @param above the metrics in which it was last heard above its range
 * @param below the metrics in which it was last heard below its range
 */
public record UndescribedRun(Member member, RunState state, BitSet above, BitSet below) {
  /** Creates one that has not been heard outside any range. */
  public UndescribedRun(Member member, RunState state) {
    this(member, state, new BitSet(), new BitSet());
  }

  /**
   * Returns where its value is taken to be: in its range, but for a side on which it was outside.
   */
  public Range assumedRange(Metric metric, int index) {
    Range own = member.assumedRange(metric);
    return new Range(
        below.get(index) ? Range.ALL.lo() : own.lo(), above.get(index) ? Range.ALL.hi() : own.hi());
  }

  UndescribedRun describedAs(Member other) {
    return new UndescribedRun(other, state, above, below);
  }

  void write(WireWriter out) {
    member.write(out);
    out.choice(state).bits(above).bits(below);
  }

  static UndescribedRun read(WireReader in) {
    UndescribedRun run =
        new UndescribedRun(Member.read(in), in.choice(RunState.values()), in.bits(), in.bits());
    WireReader.require(
        Math.max(run.above.length(), run.below.length()) <= Roster.MAX_METRICS,
        "an unknown metric");
    return run;
  }
}
