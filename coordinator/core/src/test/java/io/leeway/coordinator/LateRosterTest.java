package io.leeway.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.LogEntry;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.link.evidence.Outliers;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.Timetable;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A coordinator reads a change of the roster only after a peer's partial that goes by it. */
class LateRosterTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final long TERM =
      Query.parse("sum(load) within 1%").expression().terms().get(0).key();

  private final CoordinatorFixture prompt = new CoordinatorFixture();
  private final CoordinatorFixture late = new CoordinatorFixture();

  @Test
  void theOutliersOfAPartialCountOnceThePartialDoes() {
    for (CoordinatorFixture rig : List.of(prompt, late)) {
      rig.submit(enrolling("s", "t"));
      rig.run(3 * BEAT_US);
    }
    prompt.submit(enrolling("u"));
    prompt.run(3 * BEAT_US);
    var rosters = prompt.coordinator.coordinatorApi().catalog().rosters();
    long beatUs = rosters.latestStartUs();
    late.run(beatUs - late.wallUs());

    late.coordinator.onFrame(late.fromPeer, withTheFirstSilentAbove(beatUs, rosters.latest()));
    late.catchUpWith(prompt);
    late.run(BEAT_US);

    assertThat(late.answers)
        .filteredOn(answer -> answer.timestampUs() == beatUs)
        .isNotEmpty()
        .allSatisfy(
            answer -> assertThat(requireNonNull(answer.result().range()).hi()).isInfinite());
  }

  @Test
  void aListReplacesTheLastOneOnceItsRosterIsSettled() {
    late.submit(enrolling("s"));
    late.run(3 * BEAT_US);
    long beatUs = Timetable.DEFAULT.beatAfter(late.wallUs()) + BEAT_US;
    late.run(beatUs - BEAT_US - late.wallUs());
    Member gone = new Member("gone", new TreeMap<>());
    list(beatUs - BEAT_US, List.of(new UndescribedRun(gone, RunState.JOINING)));
    late.run(beatUs - 50_000 - late.wallUs());
    late.append(LogEntry.encode(beatUs - BEAT_US, List.of(enrolling("t"))));
    late.run(1);

    assertThat(late.coordinator.coordinatorApi().catalog().rosters().isSettledAt(beatUs)).isFalse();
    list(beatUs, List.of());
    late.run(BEAT_US);

    assertThat(missingAt(beatUs - BEAT_US)).containsOnly("gone", "s");
    assertThat(missingAt(beatUs)).containsOnly("s", "t");
  }

  private void list(long beatUs, List<UndescribedRun> runs) {
    Roster roster = late.coordinator.coordinatorApi().catalog().rosters().latest();
    Partial.Covered zone =
        new Partial.Covered(
            roster.zones().size() - 1,
            new BitSet(),
            new BitSet(),
            List.of(),
            UndescribedRuns.of(runs));
    Positions all = Positions.of(roster.zones().get(zone.zone()).occupied());
    TermSummary silent =
        TermSummary.ofAbsent(List.of(new Absence(zone.zone(), all, Reason.SOURCE_SILENT, false)));
    late.coordinator.onFrame(
        late.fromPeer,
        new Partial(
            beatUs, roster.version(), true, List.of(zone), new Summaries().add(TERM, silent)));
  }

  private Stream<String> missingAt(long beatUs) {
    return late.answers.stream()
        .filter(answer -> answer.timestampUs() == beatUs)
        .flatMap(answer -> answer.missingSources().stream());
  }

  private static Command enrolling(String... ids) {
    return new Command.Enrol(
        "y", Stream.of(ids).map(id -> new Member(id, new TreeMap<>())).toList());
  }

  private static Partial withTheFirstSilentAbove(long beatUs, Roster roster) {
    int zone = roster.zones().size() - 1;
    Outliers outliers = Outliers.none(0);
    outliers.above().set(0);
    TermSummary summary =
        new TermSummary(
            2,
            Combination.SUM,
            KeyedSummary.of(new KeyedValue(Key.NONE, 10, 10, 2, 2)),
            Double.NaN,
            true,
            List.of(new Absence(zone, Positions.only(0), Reason.SOURCE_SILENT, false)));

    return new Partial(
        beatUs,
        roster.version(),
        true,
        List.of(new Partial.Covered(zone, outliers.all(), List.of(outliers))),
        new Summaries().add(TERM, summary));
  }
}
