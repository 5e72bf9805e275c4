package io.leeway.coordinator.cluster;

import static io.leeway.coordinator.frame.LoadReport.NO_SHEDDING;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.frame.LoadReport;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Bug 4301. */
class SlowOwnersTest {
  private static final LoadReport AT_EASE = new LoadReport(70, 900);
  private static final LoadReport STARVED = new LoadReport(15, 300);

  private final SlowOwners owners = new SlowOwners("self");

  @Test
  void aPeerLosesZonesOnlyAfterHoldingTheClusterBackForBeatsInARow() {
    for (int burst = 0; burst < 3; burst++) {
      run(8, AT_EASE, STARVED);
      assertThat(owners.isHoldingBack("peer")).isFalse();
      run(1, AT_EASE, new LoadReport(60, 800));
    }

    run(9, AT_EASE, STARVED);

    assertThat(owners.isHoldingBack("peer")).isTrue();
    assertThat(owners.isToBeRelieved()).isFalse();
  }

  @Test
  void noZoneMovesIfAllAreBusyOrNothingIsShed() {
    run(20, new LoadReport(40, 400), STARVED);
    assertThat(owners.isHoldingBack("peer")).isFalse();

    run(20, LoadReport.IDLE, new LoadReport(5, NO_SHEDDING));
    assertThat(owners.isHoldingBack("peer")).isFalse();
  }

  @Test
  void aSlowCoordinatorMakesRoomFirstAndTakesNoZoneBack() {
    run(6, STARVED, AT_EASE);
    assertThat(owners.isToBeRelieved()).isTrue();
    assertThat(owners.lacksTimeForAZoneOf("peer")).isTrue();

    run(1, STARVED, STARVED);
    assertThat(owners.lacksTimeForAZoneOf("peer")).isFalse();
  }

  private void run(int beats, LoadReport own, LoadReport peers) {
    for (int beat = 0; beat < beats; beat++) {
      owners.onBeat(Map.of("self", own, "peer", peers));
    }
  }
}
