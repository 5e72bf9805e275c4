package io.leeway.coordinator.answer;

import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.PartialAggregate;
import io.leeway.model.reduction.PartialAggregate.Total;
import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * What the evidence for one instant says of a term, over some or all of its zones. It speaks only
 * of members that vouched for the instant; whoever is not counted here is missing.
 *
 * @param reporting how many members have a known value
 * @param partial their reduction; meaningless if there are none
 * @param missingMembers the members that are known not to be coming
 */
public record TermSummary(int reporting, PartialAggregate partial, MissingMembers missingMembers) {
  public static final TermSummary NOTHING = ofAbsent(MissingMembers.NONE);

  public static TermSummary ofAbsent(MissingMembers missingMembers) {
    return new TermSummary(0, new Total(Interval.ZERO), missingMembers);
  }

  /** The result over the members that reported. */
  public Interval value() {
    return partial.value();
  }

  /** The summary of both, which must cover different members. */
  public TermSummary with(TermSummary other, Reduction reduction) {
    MissingMembers absent = missingMembers.plus(other.missingMembers);
    if (reporting == 0 || other.reporting == 0) {
      TermSummary only = reporting == 0 ? other : this;
      return new TermSummary(only.reporting, only.partial, absent);
    }
    return new TermSummary(
        reporting + other.reporting, reduction.merge(partial, other.partial), absent);
  }

  public void write(WireWriter out) {
    PartialAggregate.WIRE.write(partial, out.unsigned(reporting));
    missingMembers.write(out);
  }

  public static TermSummary read(WireReader in) {
    return new TermSummary(in.index(), PartialAggregate.WIRE.read(in), MissingMembers.read(in));
  }
}
