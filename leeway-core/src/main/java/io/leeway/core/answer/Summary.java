package io.leeway.core.answer;

import io.leeway.core.metric.Interval;
import io.leeway.core.query.Reduction;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * What the evidence for one instant says of a term, over some or all of its zones. It speaks only
 * of members that vouched for the instant; whoever is not counted here is missing.
 *
 * @param reporting how many members have a known value
 * @param value their reduction; meaningless if there are none
 * @param peak for a max or a min, the furthest that one of them is known to have gone
 * @param absence the members that are known not to be coming
 */
public record Summary(int reporting, Interval value, long peak, Absence absence) {
  public static final Summary NOTHING = new Summary(0, Interval.ZERO, 0, Absence.NONE);

  /** The summary of both, which must cover different members. */
  public Summary with(Summary other, Reduction reduction) {
    Absence absent = absence.plus(other.absence);
    if (reporting == 0 || other.reporting == 0) {
      Summary only = reporting == 0 ? other : this;
      return new Summary(only.reporting, only.value, only.peak, absent);
    }
    return new Summary(
        reporting + other.reporting,
        reduction.apply(value, other.value),
        reduction.apply(peak, other.peak),
        absent);
  }

  public void write(WireWriter out) {
    value.write(out.unsigned(reporting));
    absence.write(out.signed(peak));
  }

  public static Summary read(WireReader in) {
    return new Summary(in.index(), Interval.read(in), in.signed(), Absence.read(in));
  }
}
