package io.leeway.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ZoneListsTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();

  @Test
  void anInstantThatWasAskedAboutGetsTheListsThatComeAfterwards() {
    UndescribedRuns one =
        UndescribedRuns.of(
            List.of(new UndescribedRun(new Member("s", new TreeMap<>()), RunState.JOINING)));
    ZoneLists lists = new ZoneLists();
    assertThat(lists.at(20)).isEmpty();

    lists.learn(1, 10, one, Timetable.DEFAULT);
    lists.learn(2, 20, one, Timetable.DEFAULT);
    lists.learn(3, 30, one, Timetable.DEFAULT);
    assertThat(lists.at(20)).containsOnlyKeys(1, 2);

    lists.learn(1, 20, UndescribedRuns.NONE, Timetable.DEFAULT);
    assertThat(lists.at(20)).containsOnlyKeys(2);

    lists.forget(2);
    assertThat(lists.at(20)).isEmpty();
  }

  /** Bug 3821. */
  @Test
  void aListThatComesVeryLateLeavesTheLaterOnesInForce() {
    ZoneLists lists = new ZoneLists();
    lists.learn(1, 10 * BEAT_US, listOf("new"), Timetable.DEFAULT);
    lists.add(1, 2 * BEAT_US, 2 * BEAT_US, listOf("old"), Timetable.DEFAULT);

    assertThat(lists.at(10 * BEAT_US)).containsEntry(1, listOf("new"));
    assertThat(lists.at(11 * BEAT_US)).containsEntry(1, listOf("new"));
  }

  /** Bug 3702. */
  @Test
  void aListThatIsHandedOnIsOldNewsBesideALaterWholeOne() {
    ZoneLists lists = new ZoneLists();
    lists.learn(1, 10 * BEAT_US, UndescribedRuns.NONE, Timetable.DEFAULT);
    lists.add(1, 12 * BEAT_US, 2 * BEAT_US, listOf("old"), Timetable.DEFAULT);
    assertThat(lists.at(12 * BEAT_US)).isEmpty();

    lists.add(1, 12 * BEAT_US, 11 * BEAT_US, listOf("new"), Timetable.DEFAULT);
    assertThat(lists.at(12 * BEAT_US)).containsOnlyKeys(1);
    assertThat(lists.givenUs(1)).isEqualTo(11 * BEAT_US);
  }

  @Test
  void aRunThatLaterListsOnlyTakeOverKeepsItsDate() {
    ZoneLists lists = new ZoneLists();
    lists.learn(1, BEAT_US, listOf("old"), Timetable.DEFAULT);
    for (int beat = 2; beat <= 20; beat++) {
      lists.learn(1, beat * BEAT_US, UndescribedRuns.NONE.asAddition(), Timetable.DEFAULT);
    }

    assertThat(lists.at(20 * BEAT_US).values().stream().flatMap(list -> list.named().stream()))
        .extracting(UndescribedRun::listedUs)
        .containsExactly(BEAT_US);
  }

  @Test
  void aListOfATimeThatHasNotComeIsForgotten() {
    ZoneLists lists = new ZoneLists();
    lists.learn(1, 100 * BEAT_US, listOf("ahead"), Timetable.DEFAULT);
    lists.learn(1, 10 * BEAT_US, UndescribedRuns.NONE, Timetable.DEFAULT);
    lists.forgetAfter(14 * BEAT_US);

    assertThat(lists.at(100 * BEAT_US)).isEmpty();
  }

  private static UndescribedRuns listOf(String id) {
    return UndescribedRuns.of(
        List.of(new UndescribedRun(new Member(id, new TreeMap<>()), RunState.JOINING)));
  }
}
