package io.leeway.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A cluster of few queries, which never has time to spare. */
class PutPacerTest {
  private final PutPacer pacer =
      new PutPacer(
          new QueryBudget(
              new Capacity(512L << 20, 1), new RosterScanner(Progress.IGNORED), Progress.IGNORED));

  @Test
  void itIsPacedOnlyForAWhileAfterItHasShed() {
    pacer.setTime(puts -> 1);
    assertThat(admittedOfAHundred("team")).isEqualTo(100);

    pacer.onBeat(Set.of("team"), Set.of());
    assertThat(admittedOfAHundred("team")).isZero();

    pacer.onBeat(Set.of(), Set.of());
    assertThat(admittedOfAHundred("team")).isEqualTo(8);
    assertThat(admittedOfAHundred("other")).isEqualTo(32);

    for (int beat = 0; beat < 60; beat++) {
      pacer.onBeat(Set.of(), Set.of());
    }
    assertThat(admittedOfAHundred("team")).isEqualTo(100);
  }

  /** Bug 7040. The time that seems to be spare was measured while queries were shed. */
  @Test
  void putsThatPiledUpDuringSheddingComeInSlowlyAtFirst() {
    pacer.setTime(puts -> 0);
    for (int beat = 0; beat < 20; beat++) {
      pacer.onBeat(Set.of("team"), Set.of());
    }

    pacer.onBeat(Set.of(), Set.of());
    assertThat(admittedOfAHundred("team")).isEqualTo(8);
    pacer.onBeat(Set.of(), Set.of());
    assertThat(admittedOfAHundred("team")).isEqualTo(4);
    pacer.onBeat(Set.of(), Set.of());
    assertThat(admittedOfAHundred("team")).isEqualTo(100);
  }

  /** Bug 6952. */
  @Test
  void inALargeClusterFewPutsGoUnpaced() {
    pacer.setTime(puts -> 1);
    pacer.setSize(16, 1_000_000);
    int onTheirWay = 0;
    while (onTheirWay < 100 && pacer.refusalOf("team", false) == null) {
      pacer.onAdmitted("team");
      onTheirWay++;
    }
    assertThat(onTheirWay).isEqualTo(8);

    pacer.onBeat(Set.of(), Set.of());

    assertThat(admittedOfAHundred("team")).isEqualTo(1);
  }

  private int admittedOfAHundred(String owner) {
    int admitted = 0;
    while (admitted < 100 && pacer.refusalOf(owner, false) == null) {
      pacer.onAdmitted(owner).run();
      admitted++;
    }
    return admitted;
  }
}
