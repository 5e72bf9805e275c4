package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A query of gauges is read as one of series if no enrolled agent had the gauge when it was put.
 * Its intervals must still hold the true value. Every selected server is a member, even before the
 * roster says that it has the gauge. A server with no value then has no series, or is missing and
 * may have none.
 */
final class GaugesAsSeries {
  private final Truth truth;

  GaugesAsSeries(Truth truth) {
    this.truth = truth;
  }

  void check(Answer answer, Query asSeries, List<Roster> rosters) {
    if (!asSeries.expression().metrics().stream().allMatch(name -> isGauge(name, rosters))) {
      return;
    }
    Query query = asSeries.withSchema(Schema.GAUGES);
    if (!TrueValue.isModelled(query)) {
      return;
    }
    check(answer, answer.result(), TrueValue.ofGroup(query, Map.of()), rosters);
    for (Answer.Group group : answer.groups()) {
      check(answer, group.result(), TrueValue.ofGroup(query, group.labels()), rosters);
    }
  }

  private void check(Answer answer, Result result, Query query, List<Roster> rosters) {
    Range range = result.range();
    if (range == null || range.equals(Range.ALL)) {
      return;
    }
    List<MemberValues> moments = truth.momentsOfSelected(query, answer.timestampUs(), rosters);
    if (moments.stream().noneMatch(moment -> holds(range, moment.known(), result))) {
      throw new Violation(
          this,
          "the true value is outside %s\n  answer: %s\n  truth: %s"
              .formatted(range, answer, moments));
    }
  }

  private static boolean isGauge(String metric, List<Roster> rosters) {
    return rosters.stream()
        .filter(roster -> roster.metricIndex(metric) >= 0)
        .flatMap(roster -> roster.zones().stream())
        .flatMap(zone -> zone.members().stream())
        .anyMatch(member -> member.metrics().names().contains(metric));
  }

  private static boolean holds(Range range, MemberValues values, Result result) {
    return assuming(values, result).anyMatch(assumed -> assumed.isAtLeast(range.lo()))
        && assuming(values, result).anyMatch(assumed -> assumed.isAtMost(range.hi()));
  }

  private static Stream<MemberValues> assuming(MemberValues values, Result result) {
    List<String> named = result.missingSources();
    return values.assumingRangeOf(
        source -> named.size() < result.missing() || named.contains(source));
  }
}
