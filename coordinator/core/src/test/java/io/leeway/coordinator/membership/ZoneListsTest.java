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
