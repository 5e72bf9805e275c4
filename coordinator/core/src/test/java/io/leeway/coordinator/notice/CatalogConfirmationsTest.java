package io.leeway.coordinator.notice;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.LoneReplica;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.ClockError;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.WallClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogConfirmationsTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();

  private final ManualClock clock = new ManualClock(10 * BEAT_US + 10_000);
  private final LoneReplica lone = new LoneReplica(clock);
  private final CatalogConfirmations confirmations =
      new CatalogConfirmations(
          lone.replica, new WallClock(clock, ClockError.declared(Duration.ofMillis(1))));
  private final List<Long> noticed = new ArrayList<>();

  @Test
  void theSpikesOfOneBeatShareAConfirmation() {
    for (int count = 0; count < 5; count++) {
      spike();
      clock.pass(CatalogTimes.CONFIRMATION_GAP_US);
    }
    assertThat(noticed).isEmpty();

    lone.replica.onCurrent(1);

    assertThat(lone.confirmationsAsked).isOne();
    assertThat(noticed).hasSize(5);
  }

  @Test
  void aSpikeDoesNotRelyOnAConfirmationFromBeforeItsBeat() {
    clock.pass(BEAT_US - 60_000);
    long earlierUs = spike();
    clock.pass(100_000);
    spike();

    lone.replica.onCurrent(1);

    assertThat(noticed).containsExactly(earlierUs);
  }

  private long spike() {
    long atUs = clock.trueUs;
    confirmations.onceRosterIsKnown(atUs, () -> noticed.add(atUs));
    lone.replica.poll(atUs);
    return atUs;
  }
}
