package io.leeway.core.answer;

import io.leeway.core.metric.Interval;
import io.leeway.core.reduction.Gist;
import io.leeway.core.reduction.Gist.Total;
import io.leeway.core.reduction.Reduction;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * What the evidence for one instant says of a term, over some or all of its zones. It speaks only
 * of members that vouched for the instant; whoever is not counted here is missing.
 *
 * @param reporting how many members have a known value
 * @param gist their reduction; meaningless if there are none
 * @param absence the members that are known not to be coming
 */
public record Summary(int reporting, Gist gist, Absence absence) {
  public static final Summary NOTHING = ofAbsent(Absence.NONE);

  public static Summary ofAbsent(Absence absence) {
    return new Summary(0, new Total(Interval.ZERO), absence);
  }

  /** The result over the members that reported. */
  public Interval value() {
    return gist.value();
  }

  /** The summary of both, which must cover different members. */
  public Summary with(Summary other, Reduction reduction) {
    Absence absent = absence.plus(other.absence);
    if (reporting == 0 || other.reporting == 0) {
      Summary only = reporting == 0 ? other : this;
      return new Summary(only.reporting, only.gist, absent);
    }
    return new Summary(reporting + other.reporting, reduction.merge(gist, other.gist), absent);
  }

  public void write(WireWriter out) {
    Gist.WIRE.write(gist, out.unsigned(reporting));
    absence.write(out);
  }

  public static Summary read(WireReader in) {
    return new Summary(in.index(), Gist.WIRE.read(in), Absence.read(in));
  }
}
