package io.leeway.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.Timetable;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneListsTest {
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

  @Test
  void whileAWholeFleetEnrolsANewPeerIsToldEveryCountButFewNames() {
    List<UndescribedRun> runs =
        IntStream.range(0, 250)
            .mapToObj(
                number ->
                    new UndescribedRun(new Member("s" + number, new TreeMap<>()), RunState.JOINING))
            .toList();
    ZoneLists lists = new ZoneLists();
    for (int zone = 0; zone < 400; zone++) {
      lists.learn(zone, 0, UndescribedRuns.of(runs), Timetable.DEFAULT);
    }

    Collection<UndescribedRuns> told = lists.toHandOn(0).values();

    assertThat(told).hasSize(400).allMatch(list -> list.named().size() + list.unnamed() == 250);
    assertThat(told.stream().mapToInt(list -> list.named().size()).sum()).isLessThan(3_000);
  }
}
