package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrafficCeilingTest {
  private static final long BEAT_US = 1_800_000;
  private static final int GROUPS = 120;

  private final TrafficCeiling ceiling = new TrafficCeiling(0);
  private long nowUs;
  private int sent;
  private int probes;
  private int moves;

  @Test
  void noDemandTakesAZoneOverItsCeiling() {
    run(200, GROUPS, 30, 500);

    assertThat(sent / 200.0).isBetween(1.45 * GROUPS, 1.55 * GROUPS);
    assertThat(moves).isLessThan(GROUPS);
  }

  @Test
  void anOrdinaryZoneIsNeverHeldBack() {
    run(200, GROUPS / 2, 2, 15);

    assertThat(probes).isEqualTo(400);
    assertThat(moves).isEqualTo(3_000);
  }

  @Test
  void aZoneSoonRecoversFromAnyExcess() {
    run(200, 3 * GROUPS, 30, 500);

    run(5, GROUPS / 4, 0, 0);

    assertThat(ceiling.allowsProbes()).isTrue();
    assertThat(ceiling.allowsMoves()).isTrue();
  }

  /** At each beat the zone sends a digest, and tries probes of nine groups and single moves. */
  private void run(int beats, int inDigest, int probesWanted, int movesWanted) {
    for (int beat = 0; beat < beats; beat++) {
      nowUs += BEAT_US;
      ceiling.advance(200, GROUPS, BEAT_US, nowUs);
      send(inDigest);
      for (int tried = 0; tried < probesWanted && ceiling.allowsProbes(); tried++, probes++) {
        send(9);
      }
      for (int tried = 0; tried < movesWanted && ceiling.allowsMoves(); tried++, moves++) {
        send(1);
      }
    }
  }

  private void send(int reports) {
    ceiling.onSent(reports);
    sent += 1 + reports;
  }
}
