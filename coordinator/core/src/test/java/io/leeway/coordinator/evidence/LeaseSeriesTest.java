package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LeaseSeriesTest {
  /** A coordinator that gives up on a term gives its reason for all members, dead ones too. */
  @ParameterizedTest
  @EnumSource(names = {"OVER_LIMIT", "INTERNAL_ERROR"})
  void aServerThatWasNeverLookedAtIsNotUp(Reason reason) {
    Roster roster = Roster.EMPTY.withZone(1, 0, "a", List.of(new Member("s", new TreeMap<>())));
    Slice all = new Slice(roster.zones().get(0), Positions.only(0));
    Term term = Query.parse("sum(leeway_source_up) within 0.1").expression().terms().get(0);
    List<Absence> givenUp = List.of(new Absence(0, all.positions(), reason, false));

    TermSummary summary = LeaseSeries.of(term, List.of(all), TermSummary.ofAbsent(givenUp));

    assertThat(summary.reporting()).isZero();
    assertThat(summary.absences()).isEqualTo(givenUp);
  }
}
