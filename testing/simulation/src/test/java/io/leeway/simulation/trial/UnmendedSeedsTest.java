package io.leeway.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Seeds whose values or bounds fail a check. One that starts to pass may only have a new run, since
 * any change of the code can give it one.
 */
class UnmendedSeedsTest {
  @Test
  void aMedianIsBoundedAgain() {
    assertPasses(4_111_032, ClusterSize.SMALL, Inputs.GAUGES_AND_SERIES);
  }

  @Test
  void aReadBetweenBeatsIsBounded() {
    assertPasses(4_002_625, ClusterSize.LARGE, Inputs.GAUGES);
  }

  @Test
  void aFormulaAllowsForADeadTwin() {
    assertPasses(4_060_293, ClusterSize.SMALL, Inputs.GAUGES_AND_SERIES);
  }

  @Test
  void aRatioListsEveryGroup() {
    assertPasses(4_131_006, ClusterSize.SMALL, Inputs.GAUGES, Hardship.RULES);
  }

  @Test
  void aSilentServerIsAssumedWithinItsLimit() {
    assertPasses(6_104_029, ClusterSize.SMALL, Inputs.GAUGES, Hardship.RULES);
  }

  @Test
  void aDeadServerIsPaged() {
    assertPasses(4, ClusterSize.SMALL, Inputs.GAUGES, Hardship.RULES);
  }

  @Test
  void aSlipOfTheClockEmptiesAWindowOnlyOnce() {
    assertPasses(2, ClusterSize.SMALL, Inputs.GAUGES, Hardship.RULES);
  }

  @Test
  void aRatioWithoutANumeratorIsUndecided() {
    assertPasses(
        5_044,
        ClusterSize.SMALL,
        Inputs.GAUGES_AND_SERIES,
        Hardship.RULES,
        Hardship.WRONG_CLOCKS,
        Hardship.FROZEN_CLOCKS,
        Hardship.FROZEN_RELAYS,
        Hardship.ALERTS_AND_RATIOS);
  }

  @Test
  void aLateAnswerHasARelabelledServer() {
    assertPasses(4_100_315, ClusterSize.SMALL, Inputs.GAUGES_AND_SERIES);
  }

  @Test
  @ExpectedToFail("Bug 4101: a seat outlasts its retired server, and two checks misread a cut")
  void aFleetWithSeriesRecoversFromCuts() {
    for (long seed : new long[] {4_303, 4_302, 4_313}) {
      assertPasses(seed, ClusterSize.SMALL, Inputs.GAUGES_AND_SERIES, Hardship.CUT_REGIONS);
    }
  }

  private static void assertPasses(long seed, ClusterSize size, Inputs inputs, Hardship... others) {
    assertThat(Trial.run(seed, size, inputs, EnumSet.of(Hardship.CHURN, others), null).failures())
        .isEmpty();
  }
}
