package io.leeway.coordinator.answer;

import static io.leeway.coordinator.answer.AlertState.CLEAR;
import static io.leeway.coordinator.answer.AlertState.FIRING;
import static io.leeway.coordinator.answer.AlertState.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Drives an {@link AlertDecider} through the orders in which instants can be evaluated. */
class WitnessHistoryTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();

  private final AlertDecider decider = new AlertDecider();
  private Query query = Query.parse("sum(balance) > 5 tolerate 2 missing");

  @Test
  void firingWithoutAWitnessDoesNotReleaseIt() {
    holds(1, "b");
    holds(2, "a", "b");

    assertThat(fails(3, "a")).isEqualTo(UNKNOWN);
    assertThat(fails(4, "b")).isEqualTo(CLEAR);
  }

  @Test
  void holdingBetweenBeatsReleasesNoWitness() {
    holds(1);
    holds(1.5, "a");

    assertThat(fails(2, "a")).isEqualTo(UNKNOWN);
  }

  @Test
  void holdingWithoutFiringAgainReleasesNoWitness() {
    query = Query.parse("sum(balance) > 5 for " + BEAT_US / 1000 + "ms tolerate 2 missing");
    holds(1);
    assertThat(holds(2)).isEqualTo(FIRING);
    isUndecided(3);
    assertThat(holds(4, "a")).isEqualTo(UNKNOWN);

    assertThat(fails(5, "a")).isEqualTo(UNKNOWN);
  }

  @Test
  void aDraftThatIsOverturnedReleasesNoWitness() {
    holds(1);
    holds(2, "a", "b");

    assertThat(fails(2, "a")).isEqualTo(UNKNOWN);
  }

  @Test
  void aDraftThatIsOverturnedAfterTheNextBeatReleasesNoWitness() {
    holds(1);
    holds(2, "a", "b");
    holds(3, "a", "b");
    isUndecided(2, "a");
    isUndecided(3, "a");

    assertThat(fails(4, "a")).isEqualTo(UNKNOWN);
  }

  @Test
  void aBeatThatIsEvaluatedAfterTheNextReleasesNoWitness() {
    holds(1);
    isUndecided(3, "a");
    holds(2, "a");

    assertThat(fails(4, "a")).isEqualTo(UNKNOWN);
  }

  @Test
  void aLateReportMakesAWitnessAlthoughTheNextBeatHasFailedWithoutIt() {
    holds(1, "a");
    fails(2, "a");
    holds(1);

    assertThat(fails(2, "a")).isEqualTo(UNKNOWN);
    assertThat(fails(3)).isEqualTo(CLEAR);
  }

  @Test
  void aFailureThatIsOverturnedEndsNoWait() {
    holds(1, "b");
    fails(2, "b");
    isUndecided(2);

    assertThat(fails(3, "a")).isEqualTo(UNKNOWN);
  }

  @Test
  void anAlertThatFiredIsNotGivenUpAsIfItWerePending() {
    query = Query.parse("sum(balance) > 5 for " + BEAT_US / 1000 + "ms tolerate 2 missing");
    holds(1, "b");
    assertThat(holds(2, "b")).isEqualTo(FIRING);
    fails(3, "b");
    isUndecided(3);
    fails(4, "a");

    assertThat(fails(5, "a")).isEqualTo(UNKNOWN);
  }

  @Test
  void anAlertThatFiredKeepsItsWitnessesIfTheBeatIsThenUndecided() {
    holds(1, "b");
    isUndecided(1);

    assertThat(fails(2, "a")).isEqualTo(UNKNOWN);
  }

  @Test
  void witnessesOutlastTheInstantsThatAreKept() {
    holds(1);
    for (int beat = 2; beat < 30; beat++) {
      assertThat(fails(beat, "a")).isEqualTo(UNKNOWN);
    }
    fails(2);

    assertThat(fails(30, "a")).isEqualTo(UNKNOWN);
  }

  private AlertState holds(double beat, String... missing) {
    return decide(beat, Truth.TRUE, missing);
  }

  private AlertState fails(double beat, String... missing) {
    return decide(beat, Truth.FALSE, missing);
  }

  private void isUndecided(double beat, String... missing) {
    decide(beat, Truth.UNKNOWN, missing);
  }

  private AlertState decide(double beat, Truth overReported, String... missing) {
    List<MissingMembers.Part> parts = Stream.of(missing).map(WitnessHistoryTest::silent).toList();
    Coverage coverage = new Coverage(3, new MissingMembers(parts.size(), parts), true, 0);
    Truth overAll = parts.isEmpty() ? overReported : Truth.UNKNOWN;
    Value value =
        new Value(
            Labels.NONE,
            Result.unavailable(Reason.SOURCE_SILENT, coverage),
            Condition.of(overAll, overReported, coverage));
    return decider.decide(query, value, (long) (beat * BEAT_US), Timetable.DEFAULT).state();
  }

  private static MissingMembers.Part silent(String server) {
    Member member = new Member(server, new TreeMap<>());
    Zone zone = Roster.EMPTY.withZone(1, 0, "ams", List.of(member)).zones().get(0);
    Assumption assumed = new Assumption("balance", any -> Range.ALL);
    return new MissingMembers.Part(zone, Positions.only(0), Reason.SOURCE_SILENT, assumed);
  }
}
