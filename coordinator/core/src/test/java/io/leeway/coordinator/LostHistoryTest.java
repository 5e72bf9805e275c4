package io.leeway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.Timetable;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The catalog has gone on at a loss, and a coordinator that cannot reach it has not heard. */
class LostHistoryTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final HistoryId BEFORE_LOSS = new HistoryId(7, 0);
  private static final HistoryId AFTER_LOSS = new HistoryId(7, 1);

  private final CoordinatorFixture rig = new CoordinatorFixture();

  @Test
  void aPartialCountsOnlyIfItsSenderHasShownTheSameHistory() {
    Query query = Query.parse("topk(1, load) within 1");
    rig.submit(new Command.Enrol("y", List.of(new Member("s", new TreeMap<>()))));
    rig.submit(new Command.PutQuery("top", query));
    rig.coordinator.logListener().onHistory(AFTER_LOSS);

    assertThat(missingAfterAPartialFrom(HistoryId.UNKNOWN, query)).isOne();
    assertThat(missingAfterAPartialFrom(BEFORE_LOSS, query)).isOne();
    assertThat(missingAfterAPartialFrom(AFTER_LOSS, query)).isZero();
  }

  @Test
  void theLogIsToldWhenAPeerHasReadALaterHistory() {
    rig.coordinator.logListener().onHistory(BEFORE_LOSS);
    rig.peersHistory = BEFORE_LOSS;
    rig.run(BEAT_US);
    assertThat(rig.laterHistories).isEmpty();

    rig.peersHistory = AFTER_LOSS;
    rig.run(BEAT_US);

    assertThat(rig.laterHistories).containsOnly(AFTER_LOSS);
  }

  /** The partial names this coordinator's own roster version, and speaks for the one source. */
  private int missingAfterAPartialFrom(HistoryId history, Query query) {
    rig.peersHistory = history;
    rig.run(3 * BEAT_US);
    long beatUs = Timetable.DEFAULT.beatAfter(rig.wallUs());
    rig.run(beatUs - rig.wallUs());
    Roster roster = rig.coordinator.coordinatorApi().catalog().rosters().latest();
    List<Partial.Covered> zones =
        roster.zones().stream()
            .filter(zone -> zone.name().equals("y"))
            .map(zone -> new Partial.Covered(zone.number(), new BitSet(), List.of()))
            .toList();
    TermSummary summary =
        new TermSummary(1, Combination.SUM, KeyedSummary.EMPTY, Double.NaN, true, List.of());
    Summaries summaries = new Summaries().add(query.expression().terms().get(0).key(), summary);
    rig.answers.clear();

    rig.coordinator.onFrame(
        rig.fromPeer, new Partial(beatUs, roster.version(), true, zones, summaries));
    rig.run(BEAT_US);

    Answer answer =
        rig.answers.stream().filter(one -> one.query().equals("top")).findFirst().orElseThrow();
    return answer.result().coverage().missing().count();
  }
}
