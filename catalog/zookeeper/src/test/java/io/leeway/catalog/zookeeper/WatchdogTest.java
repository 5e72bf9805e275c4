package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.zookeeper.MemberStatus.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchdogTest {
  /**
   * Each member leads, follows, elects, copies or is absent, and its history reaches as far as the
   * digit. The first is watched, and nothing changes.
   */
  @ParameterizedTest
  @CsvSource({
    "F1 E1 -, true",
    "L1 E1 E1, true",
    "F1 L2 F2, true",
    "E1 L1 F1, true",
    "F1 L1 F1, false",
    "F1 L1 -, false",
    "L1, false",
    "C1 L2 F2, false",
    "E1 F1 -, false",
    "E1 - -, false",
    "F1 - -, false"
  })
  void stopsOnlyAMemberThatHasHung(String members, boolean isStopped) {
    String[] words = members.split(" ", -1);
    Map<Integer, MemberStatus> statuses = new HashMap<>();
    for (int i = 0; i < words.length; i++) {
      if (!words[i].equals("-")) {
        statuses.put(i + 1, status(words[i].charAt(0), Long.parseLong(words[i].substring(1))));
      }
    }
    AtomicInteger surveys = new AtomicInteger();
    Watchdog.Surveyor surveyor =
        () -> {
          if (surveys.incrementAndGet() == 100) {
            throw new InterruptedException();
          }
          return new StatusSurvey(words.length, statuses);
        };
    List<String> reasons = new ArrayList<>();

    new Watchdog(1, () -> 1, surveyor).watch(0, reasons::add);

    assertThat(reasons).hasSize(isStopped ? 1 : 0);
  }

  private static MemberStatus status(char role, long zxid) {
    Stage stage = role == 'L' || role == 'F' ? Stage.SERVING : Stage.CAUGHT_UP;
    return new MemberStatus(
        zxid,
        1,
        0,
        1,
        stage,
        role == 'L',
        Losses.NONE,
        role == 'C',
        false,
        MemberRun.UNKNOWN,
        Ancestry.UNKNOWN,
        Map.of());
  }
}
