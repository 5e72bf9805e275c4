package io.leeway.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every promise holds in harsher trials too. {@link TrialTest} has those with frozen clocks. */
class HardshipTest {
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"FROZEN_CLOCKS", "TIES"})
  void everyPromiseHoldsAndTheClusterRecovers(Hardship hardship) throws InterruptedException {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    Inputs inputs = hardship == Hardship.DRIFTING_SERIES ? Inputs.GAUGES_AND_SERIES : Inputs.GAUGES;

    TrialResults findings =
        Campaign.run(
            1,
            seedsFor(hardship),
            ClusterSize.SMALL,
            inputs,
            Set.of(hardship),
            threads,
            trial -> {});

    assertThat(findings.failures())
        .as("replay one with ./leeway simulate --seed S --no-churn --hardship %s --trace", hardship)
        .isEmpty();
    assertThat(findings.checked().bounded()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyPromiseHoldsWithTies(long seed) {
    assertPassesWithTies(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1262, 1264})
  void aRelayThatWasToldATimeAheadCausesNoNoticeOfTheFuture(long seed) {
    Set<Hardship> hardships = Set.of(Hardship.WRONG_CLOCKS);

    assertThat(Trial.run(seed, ClusterSize.SMALL, Inputs.GAUGES, hardships, null).failures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {11_013, 11_046})
  void aRelayThatIsPausedTwiceMisplacesNoReportThatIsDatedAgain(long seed) {
    Set<Hardship> hardships = Set.of(Hardship.FROZEN_CLOCKS, Hardship.FROZEN_RELAYS);

    assertThat(Trial.run(seed, ClusterSize.SMALL, Inputs.GAUGES, hardships, null).failures())
        .isEmpty();
  }

  @Test
  void aRelayThatIsPausedAfterAnInstantMisplacesNoReportOfAnAgentThatLags() {
    Set<Hardship> hardships = Set.of(Hardship.FROZEN_CLOCKS, Hardship.FROZEN_RELAYS);

    assertThat(Trial.run(2_300_241, ClusterSize.SMALL, Inputs.GAUGES, hardships, null).failures())
        .isEmpty();
  }

  @Test
  void aMetricThatIsDeclaredAgainKeepsItsOwnUncheckedServers() {
    Set<Hardship> hardships =
        Set.of(Hardship.CHANGING_RANGES, Hardship.DELETED_METRICS, Hardship.MOVED_SERVERS);

    assertThat(Trial.run(3301045, ClusterSize.SMALL, Inputs.GAUGES, hardships, null).failures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {-4100694, -4100602})
  void aSpikeFromBeforeAHostStoodStillIsNoPeakOfALaterBeat(long seed) {
    Set<Hardship> hardships =
        Set.of(Hardship.FROZEN_CLOCKS, Hardship.TRENDS, Hardship.MOVED_SERVERS);

    assertThat(Trial.run(seed, ClusterSize.SMALL, Inputs.GAUGES, hardships, null).failures())
        .isEmpty();
  }

  @Test
  void theOffendersOfAnAlertThatAgentsJudgeShareItsMembers() {
    Set<Hardship> hardships =
        Set.of(Hardship.FROZEN_CLOCKS, Hardship.DELETED_METRICS, Hardship.LARGE_ZONES);

    assertThat(Trial.run(4002097, ClusterSize.SMALL, Inputs.GAUGES, hardships, null).failures())
        .isEmpty();
  }

  @Test
  void aTolerantRatioStaysUsableBetweenBeats() {
    Set<Hardship> hardships = Set.of(Hardship.WRONG_CLOCKS, Hardship.FROZEN_CLOCKS);

    assertThat(Trial.run(927037, ClusterSize.SMALL, Inputs.GAUGES, hardships, null).failures())
        .isEmpty();
  }

  private static void assertPassesWithTies(long seed) {
    TrialResults findings =
        Trial.run(seed, ClusterSize.SMALL, Inputs.GAUGES, Set.of(Hardship.TIES), null);

    assertThat(findings.failures()).isEmpty();
    assertThat(findings.checked().bounded()).isPositive();
  }

  private static int seedsFor(Hardship hardship) {
    return switch (hardship) {
      case WRONG_CLOCKS -> 30;
      case LARGE_ZONES, MANY_ZONES, MANY_GAUGES, LONG_FAULTS -> 1;
      default -> 4;
    };
  }
}
