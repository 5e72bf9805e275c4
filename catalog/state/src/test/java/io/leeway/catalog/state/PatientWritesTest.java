package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatientWritesTest {
  private static final Command ANY = new Command.Enrol("z", List.of());

  private final ManualClock clock = new ManualClock();
  private final LoneReplica lone = new LoneReplica(clock);
  private final List<Long> waitsUs = new ArrayList<>();
  private int entries;
  private long nowUs;

  @Test
  void aStreamOfThemSharesFewEntriesAndNoneWaitsLong() {
    writeEvery10Ms(1_000);

    assertThat(entries).isLessThanOrEqualTo(60);
    assertThat(waitsUs).hasSizeGreaterThan(970).allMatch(waitUs -> waitUs <= 260_000);
  }

  @Test
  void anyOtherWriteGoesAtOnceAndTakesThemAlong() {
    writeEvery10Ms(110);

    lone.replica.propose(ANY);
    commit();

    assertThat(lone.commandsApplied).isEqualTo(111);
  }

  @Test
  void aLargeClusterSharesTheEntriesOutAndStillMakesEachBeat() {
    List<Command> announcements =
        IntStream.range(0, 16)
            .<Command>mapToObj(n -> new Command.Announce("c" + n, "a:" + n, "h:" + n))
            .toList();
    lone.replica.onEntry(0, LogEntry.encode(0, announcements));
    long noticeUs = CatalogTimes.ROSTER_NOTICE_US;
    List<Long> lostUs = new ArrayList<>();

    for (long stampUs = 0; stampUs < 36_000_000; stampUs += 10_000) {
      long beatUs = Timetable.DEFAULT.beatAfter(stampUs + noticeUs + CatalogTimes.LAST_CALL_US);
      lone.replica.submitPatiently(
          ANY, outcome -> lostUs.add(Timetable.DEFAULT.beatAfter(nowUs + noticeUs) - beatUs));
      nowUs = stampUs;
      commit();
      clock.pass(10_000);
    }

    assertThat(entries).isLessThanOrEqualTo(5 + 36 + 20);
    assertThat(lostUs).hasSizeGreaterThan(3_400).allMatch(lost -> lost <= 0);
  }

  private void writeEvery10Ms(int count) {
    for (int left = count; left > 0; left--) {
      long sentAtUs = clock.monotonicUs();
      lone.replica.submitPatiently(ANY, outcome -> waitsUs.add(clock.monotonicUs() - sentAtUs));
      commit();
      clock.pass(10_000);
    }
  }

  private void commit() {
    lone.replica.poll(nowUs);
    while (entries < lone.appended.size()) {
      lone.replica.onEntry(entries + 1, lone.appended.get(entries++));
    }
  }
}
