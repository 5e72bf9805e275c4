package io.leeway.coordinator.round;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.frame.ListOfRuns;
import io.leeway.coordinator.membership.ZoneLists;
import io.leeway.link.EncodedFrame;
import io.leeway.link.Frame;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandedOnListsTest {
  private final ZoneLists lists = new ZoneLists();
  private final HandedOnLists handedOn = new HandedOnLists(0);

  @Test
  void whileAWholeFleetEnrolsANewPeerIsToldEveryCountButFewNames() {
    waitIn(400, 250);

    assertThat(told()).hasSize(400).allMatch(list -> list.named().size() + list.unnamed() == 250);
    assertThat(told().stream().mapToInt(list -> list.named().size()).sum()).isLessThan(3_000);
  }

  /** Bug 1510. */
  @Test
  void theNamesDoNotGrowWithTheZones() {
    waitIn(4_300, 250);

    assertThat(told()).hasSize(4_300).allMatch(list -> list.named().size() + list.unnamed() == 250);
    assertThat(told().stream().mapToInt(list -> list.named().size()).sum()).isEqualTo(3_000);
  }

  @Test
  void aListIsEncodedAgainOnlyIfItHasChanged() {
    waitIn(2, 3);
    List<Frame> first = handedOn.frames(lists, zone -> true);
    waitIn(1, 4);

    assertThat(handedOn.frames(lists, zone -> true).get(1)).isSameAs(first.get(1));
    assertThat(told().get(0).named()).hasSize(4);
  }

  private void waitIn(int zones, int servers) {
    List<UndescribedRun> runs =
        IntStream.range(0, servers)
            .mapToObj(
                n -> new UndescribedRun(new Member("s" + n, new TreeMap<>()), RunState.JOINING))
            .toList();
    for (int zone = 0; zone < zones; zone++) {
      lists.learn(zone, 0, UndescribedRuns.of(runs), Timetable.DEFAULT);
    }
  }

  private List<UndescribedRuns> told() {
    return handedOn.frames(lists, zone -> true).stream()
        .map(frame -> ((ListOfRuns) EncodedFrame.plain(frame)).runs())
        .toList();
  }
}
