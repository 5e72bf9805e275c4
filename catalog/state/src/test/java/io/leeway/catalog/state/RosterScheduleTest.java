package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.TimeChange.RescheduleRoster;
import io.leeway.catalog.state.TimeChange.SettleRoster;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RosterScheduleTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final long NOW_US = 1_000 * BEAT_US;
  private static final long NEXT_BEAT_US = NOW_US + BEAT_US;

  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private Catalog catalog = new Catalog(scanner);

  @Test
  void aChangeThatWasSeenInTimeKeepsItsBeatThroughASnapshot() {
    announce();
    enrol("a", NOW_US);
    restart();
    assertThat(catalog.rosters().isSettledAt(NEXT_BEAT_US - 1)).isTrue();
    assertThat(catalog.rosters().isSettledAt(NEXT_BEAT_US)).isFalse();

    settle(NEXT_BEAT_US - 1);
    restart();

    assertThat(sourcesAt(NEXT_BEAT_US - 1)).isZero();
    assertThat(sourcesAt(NEXT_BEAT_US)).isOne();
  }

  @Test
  void onlyTheChangeThatWasSeenLateIsPostponed() {
    announce();
    Outcome timely = enrol("a", NOW_US);
    Outcome late = enrol("b", NOW_US);
    apply(new SettleRoster(timely.revision(), NOW_US), NOW_US);
    settle(NEXT_BEAT_US);
    restart();

    assertThat(sourcesAt(NEXT_BEAT_US)).isOne();
    assertThat(sourcesAt(NEXT_BEAT_US + BEAT_US)).isEqualTo(2);
    assertThat(timely.settledBy(catalog.rosters()).effectiveUs()).isEqualTo(NEXT_BEAT_US);
    assertThat(late.settledBy(catalog.rosters()).effectiveUs()).isEqualTo(NEXT_BEAT_US + BEAT_US);
  }

  @Test
  void aReschedulingThatComesLateLeavesThePastAlone() {
    announce();
    long farUs = enrol("a", NOW_US + 5 * BEAT_US).effectiveUs();
    settle(NOW_US);

    apply(new RescheduleRoster(farUs, List.of()), NOW_US);
    settle(farUs + BEAT_US);

    assertThat(sourcesAt(farUs - 1)).isZero();
    assertThat(sourcesAt(farUs)).isOne();
  }

  private void announce() {
    apply(new Announce("c", "c:1", "c:2"), NOW_US);
  }

  private Outcome enrol(String id, long stampUs) {
    return apply(new Enrol("z", List.of(new Member(id, new TreeMap<>()))), stampUs);
  }

  private void settle(long seenUs) {
    apply(new SettleRoster(catalog.revision(), seenUs), seenUs);
  }

  private Outcome apply(Command command, long stampUs) {
    return catalog.apply(new Request("", command), stampUs);
  }

  private void restart() {
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);
  }

  private int sourcesAt(long instantUs) {
    assertThat(catalog.rosters().isSettledAt(instantUs)).isTrue();
    return requireNonNull(catalog.rosters().at(instantUs)).sources();
  }
}
