package io.leeway.coordinator.answer;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.PartialAggregate;
import io.leeway.model.reduction.PartialAggregate.Keyed;
import io.leeway.model.reduction.PartialAggregate.Total;
import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the evidence for one instant says of a term, over some or all of its zones. Whoever is not
 * counted as reporting is missing, whether listed as absent or not.
 *
 * @param reporting how many members have a known value
 * @param partial their reduction; meaningless if there are none
 * @param absences the other members in the same zones
 */
public record TermSummary(int reporting, PartialAggregate partial, List<Absence> absences) {
  public static final TermSummary NOTHING = ofAbsent(List.of());

  public static TermSummary ofAbsent(List<Absence> absences) {
    return new TermSummary(0, new Total(Interval.ZERO), absences);
  }

  /** The result over the members that reported. */
  public Interval value() {
    return partial.value();
  }

  /** How many members are known not to be coming. */
  public int givenUp() {
    int members = 0;
    for (Absence absence : absences) {
      members += absence.awaited() ? 0 : absence.sources().size();
    }
    return members;
  }

  /** The summary of a gauge over both, which must cover different members. */
  public TermSummary with(TermSummary other, Reduction reduction) {
    List<Absence> absent =
        other.absences.isEmpty()
            ? absences
            : Stream.concat(absences.stream(), other.absences.stream()).toList();
    if (reporting == 0 || other.reporting == 0) {
      TermSummary only = reporting == 0 ? other : this;
      return new TermSummary(only.reporting, only.partial, absent);
    }
    return new TermSummary(
        reporting + other.reporting, reduction.merge(partial, other.partial), absent);
  }

  /** The same of several summaries of a server expression, whose keys are combined in one pass. */
  public static TermSummary ofSeries(List<TermSummary> parts, Combination combination) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    Combiner combiner = new Combiner(combination);
    int reporting = 0;
    List<Absence> absences = new ArrayList<>();
    for (TermSummary part : parts) {
      absences.addAll(part.absences);
      if (part.reporting > 0) {
        reporting += part.reporting;
        combiner.add(((Keyed) part.partial).summary());
      }
    }
    return reporting == 0
        ? ofAbsent(absences)
        : new TermSummary(
            reporting, new Keyed(combination, combiner.summary(Listing.ALL)), absences);
  }

  public void write(WireWriter out) {
    PartialAggregate.WIRE.write(partial, out.unsigned(reporting));
    out.list(absences, Absence::write);
  }

  public static TermSummary read(WireReader in) {
    return new TermSummary(
        in.index(), PartialAggregate.WIRE.read(in), List.copyOf(in.list(Absence::read)));
  }
}
