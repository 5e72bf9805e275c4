package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatientWritesTest {
  private static final Command ANY = new Command.Enrol("z", List.of());

  private final ManualClock clock = new ManualClock();
  private final LoneReplica lone = new LoneReplica(clock);
  private final List<Long> waitsUs = new ArrayList<>();
  private int entries;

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

  private void writeEvery10Ms(int count) {
    for (int left = count; left > 0; left--) {
      long sentAtUs = clock.monotonicUs();
      lone.replica.submitPatiently(ANY, outcome -> waitsUs.add(clock.monotonicUs() - sentAtUs));
      commit();
      clock.pass(10_000);
    }
  }

  private void commit() {
    lone.replica.poll(0);
    while (entries < lone.appended.size()) {
      lone.replica.onEntry(entries + 1, lone.appended.get(entries++));
    }
  }
}
