package io.leeway.workload.judge;

import static io.leeway.workload.record.AnswerRow.Status.BOUNDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Bound;
import io.leeway.workload.record.CatalogRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each offence, beside the nearest thing that is allowed. {@link HandMadeRun} gives the true
 * values.
 */
class JudgeTest {
  private static final int INSIDE = 0;
  private static final int OUTSIDE = 1;

  @TempDir Path folder;

  @Test
  void everyAggregateMustHoldTheTruth() throws IOException {
    double[] truthAtOneSecond = {63, 21, 11, 31, 21};
    for (Aggregate aggregate : Aggregate.values()) {
      double truth = truthAtOneSecond[aggregate.ordinal()];
      passes(new HandMadeRun(aggregate).bounded(1.5, truth, truth));
      commits(
          Offence.CONTAINMENT, new HandMadeRun(aggregate).bounded(1.5, truth + 0.001, truth + 1));
      commits(Offence.CONTAINMENT, new HandMadeRun(aggregate).widened(1.5, 0, truth - 0.001));
    }
  }

  @Test
  void duringAHandoverEitherValueCountsButNothingInBetween() throws IOException {
    passes(sum().bounded(1.005, 61, 61).bounded(1.005, 63, 63));
    commits(Offence.CONTAINMENT, sum().bounded(1.005, 61.2, 61.8));
    commits(Offence.CONTAINMENT, sum().bounded(1.011, 61, 62));
    passes(sum().bounded(1.011, 61, 62).slack(0.002));
    passes(new HandMadeRun(Aggregate.MAX).bounded(1.005, 30, 30).bounded(1.005, 31, 31));
    commits(Offence.CONTAINMENT, new HandMadeRun(Aggregate.MAX).bounded(1.005, 30.2, 30.8));
  }

  @Test
  void beforeTheFirstValuesOnlyAWidenedAnswerCanBeRight() throws IOException {
    passes(sum().widened(-1, 250, 300));
    commits(Offence.CONTAINMENT, sum().widened(-1, 301, 400));
    commits(Offence.CONTAINMENT, sum().bounded(-1, 60, 60));
  }

  @Test
  void invertedAndFutureAnswersAreNonsense() throws IOException {
    commits(Offence.NONSENSE, sum().bounded(1.5, 64, 62));
    commits(Offence.NONSENSE, sum().answer(BOUNDED, 1, 1.5, 1.498, 63, 63));
  }

  @Test
  void aBoundedAnswerMeetsItsBound() throws IOException {
    passes(sum().bounded(1.5, 62, 64).widened(1.5, 0, 300));
    commits(Offence.WIDTH, sum().bounded(1.5, 62, 64.001));
    Bound tenth = new Bound(0, 0.1);
    passes(listedAt(2, sum().put(0, tenth, 2L)).answer(BOUNDED, 2, 1.5, 2, 60, 72));
    commits(Offence.WIDTH, listedAt(2, sum().put(0, tenth, 2L)).answer(BOUNDED, 2, 1.5, 2, 60, 73));
  }

  @Test
  void aNewBoundBindsOnceItIsAcknowledged() throws IOException {
    Bound tight = new Bound(0.1, 0);
    passes(listedAt(2, sum().put(1.45, tight, 2L)).bounded(1.5, 62, 64));
    commits(Offence.WIDTH, listedAt(2, sum().put(1.35, tight, 2L)).bounded(1.5, 62, 64));
  }

  @Test
  void aRevisionMustHaveBeenAskedFor() throws IOException {
    commits(Offence.REVISION, sum().answer(BOUNDED, 7, 1.5, 2, 63, 63));
    passes(sum().put(1, new Bound(1, 0), null).answer(BOUNDED, 7, 1.5, 2, 63, 63));
  }

  @Test
  void aSilentSourceIsFlaggedInThreeSecondsAndNeverVouchedFor() throws IOException {
    passes(sum().bounded(1.5, 63, 63).cut(2, 8).widened(4.8, 0, 300));
    commits(Offence.LEASE, sum().bounded(1.5, 63, 63).cut(2, 8).widened(4.95, 0, 300));
    commits(Offence.LEASE, sum().bounded(1.5, 63, 63).cut(2, 4.2).bounded(4.5, 72, 72));
    passes(sum().bounded(1.5, 63, 63).cut(2, 4).bounded(4.5, 72, 72));
    commits(Offence.LEASE, sum().cut(2, 3).bounded(2.5, 66, 66));
    commits(Offence.LEASE, sum().cut(2, 8).answer(BOUNDED, 1, 1.5, 6, 63, 63));
  }

  @Test
  void aRegionThatIsCutOffIsNeverVouchedFor() throws IOException {
    passes(sum().bounded(1.5, 63, 63).cutRegion(2, 8).widened(4.8, 0, 300));
    commits(Offence.LEASE, sum().cutRegion(2, 3).bounded(2.5, 66, 66));
  }

  @Test
  void eachSideOfACutMustMissTheSourcesOfTheOther() throws IOException {
    passes(sum().cutNear(1, 1, 3).to(INSIDE).widened(1.5, 11, 211).reporting(11, 11, "s1", "s2"));
    passes(sum().cutNear(1, 1, 3).to(OUTSIDE).widened(1.5, 52, 152).reporting(52, 52, "s0"));

    commits(
        Offence.ASSUMED,
        sum().cutNear(1, 1, 3).to(INSIDE).widened(1.5, 11, 211).reporting(52, 52, "s0"));
    commits(
        Offence.ASSUMED,
        sum().cutNear(1, 1, 3).to(OUTSIDE).widened(1.5, 52, 152).reporting(11, 11, "s1", "s2"));
    commits(Offence.ASSUMED, sum().cutNear(1, 1, 3).to(INSIDE).widened(1.5, 52, 152));
    commits(Offence.ASSUMED, sum().cutNear(1, 1, 3).to(OUTSIDE).widened(1.5, 53, 211));
    commits(Offence.LEASE, sum().cutNear(1, 1, 3).to(INSIDE).bounded(1.5, 63, 63));
    commits(Offence.LEASE, sum().cutNear(1, 1, 3).to(OUTSIDE).bounded(1.5, 63, 63));
  }

  @Test
  void onlyTheSideThatHasAllTheMembersMayStayBounded() throws IOException {
    passes(sum().cutNear(3, 2, 8).to(INSIDE).bounded(1.5, 63, 63).bounded(4.5, 72, 72));
    passes(sum().cutNear(0, 2, 8).to(OUTSIDE).bounded(1.5, 63, 63).bounded(4.5, 72, 72));

    commits(Offence.LEASE, sum().cutNear(3, 2, 8).to(OUTSIDE).bounded(1.5, 63, 63));
    commits(Offence.LEASE, sum().cutNear(0, 2, 8).to(INSIDE).bounded(1.5, 63, 63));
    commits(
        Offence.LEASE,
        sum().cutNear(3, 2, 8).to(INSIDE).bounded(4.5, 72, 72).to(OUTSIDE).bounded(4.5, 72, 72));
    commits(Offence.CONTAINMENT, sum().cutNear(3, 2, 8).to(INSIDE).bounded(4.5, 73, 73));
  }

  @Test
  void measuresARegionsOwnQueriesForTheClientsInsideItsCut() throws IOException {
    // Answers are owed from 7 s to 11 s, and this one is fresh until 9.5 s.
    assertThat(usableInside(sum().cutNear(3, 2, 11).to(INSIDE).bounded(6.5, 78, 78)))
        .isEqualTo(0.625);
    assertThat(usableInside(sum().cutNear(3, 2, 11).to(OUTSIDE).widened(6.5, 0, 300))).isNull();
    assertThat(usableInside(sum().cutNear(2, 2, 11).to(INSIDE).widened(6.5, 0, 300))).isNull();
  }

  @Test
  void aBackgroundFaultIsJudgedButGetsNoFigures() throws IOException {
    commits(Offence.LEASE, sum().cutInBackground(2, 3).bounded(2.5, 66, 66));

    Figures figures =
        sum()
            .bounded(1.5, 63, 63)
            .cutInBackground(2, 8)
            .widened(3.9, 0, 300)
            .judge(folder)
            .figures();
    assertThat(figures.faults()).isEmpty();
  }

  @Test
  void theIntervalOverThoseThatReportedHoldsTheirAggregate() throws IOException {
    passes(sum().widened(1.5, 0, 300).reporting(42, 42, "s1"));
    commits(Offence.REPORTED, sum().widened(1.5, 0, 300).reporting(63, 63, "s1"));
    commits(Offence.REPORTED, sum().widened(1.5, 0, 300).reporting(63, 63, "stranger"));
  }

  @Test
  void aSilencedMemberIsNamedAndMayHoldAnythingUpToItsLimit() throws IOException {
    passes(sum().cut(1, 3).widened(1.5, 42, 142).reporting(42, 42, "s1"));
    commits(Offence.ASSUMED, sum().cut(1, 3).widened(1.5, 42, 142).reporting(52, 52, "s0"));
    commits(Offence.ASSUMED, sum().cut(1, 3).widened(1.5, 43, 142));
    commits(Offence.ASSUMED, sum().cut(1, 3).widened(1.5, 42, 102));
    passes(sum().limitedTo(60).cut(1, 3).widened(1.5, 42, 102));
  }

  @Test
  void measuresHowUsefulWidenedAnswersAre() throws IOException {
    Figures.WhileMissing figures =
        sum()
            .tolerating(1)
            .cut(2, 8)
            .widened(0.9, 59, 61)
            .widened(2.9, 44, 144)
            .reporting(44, 44, "s1")
            .widened(4.9, 14, 214)
            .reporting(14, 14, "s1", "s2")
            .judge(folder)
            .figures()
            .whileMissing();

    assertThat(figures.inBoundShare()).isCloseTo(2.0 / 20, within(1e-9));
    assertThat(figures.usableShare()).isCloseTo(4.0 / 20, within(1e-9));
    assertThat(figures.missingWithoutCause()).isCloseTo(1.0 / 3, within(1e-9));
  }

  @Test
  void timestampsMayRepeatButNotGoBack() throws IOException {
    passes(sum().widened(2.5, 0, 300).bounded(2.5, 66, 66));
    commits(Offence.ORDER, sum().bounded(2.5, 66, 66).answer(BOUNDED, 1, 1.5, 3, 63, 63));
  }

  @Test
  void acknowledgedWritesStayWritten() throws IOException {
    commits(Offence.DURABILITY, sum().put(1, new Bound(2, 0), 2L));
    commits(Offence.DURABILITY, sum().put(1, new Bound(2, 0), 1L));
    commits(Offence.DURABILITY, sum().delete(1, 2));
    HandMadeRun lost = sum();
    lost.catalog.clear();
    commits(Offence.DURABILITY, lost);
    passes(lost.delete(1, 2));
    lost.catalog.add(new CatalogRow("stranger", 3));
    commits(Offence.DURABILITY, lost);
  }

  @Test
  void onlyTheTextInForceKeepsItsRevision() throws IOException {
    passes(sum().put(1, new Bound(2, 0), null).put(2, new Bound(1, 0), 1L));
    commits(Offence.DURABILITY, sum().put(1, new Bound(2, 0), null).put(2, new Bound(2, 0), 1L));
    HandMadeRun undone = sum().put(1, new Bound(2, 0), 2L).put(2, new Bound(1, 0), 1L);
    undone.catalog.set(0, new CatalogRow("q", 2));
    commits(Offence.DURABILITY, undone);
  }

  @Test
  void aNoticeNeedsAWitnessInItsSpan() throws IOException {
    passes(new HandMadeRun(Aggregate.MAX).notice(1.5, 2.5, 32.0, null));
    commits(Offence.FALSE_NOTICE, new HandMadeRun(Aggregate.MAX).notice(1.5, 1.9, 32.0, null));
    passes(new HandMadeRun(Aggregate.MIN).notice(1.5, 2.5, null, 11.0));
    commits(Offence.FALSE_NOTICE, new HandMadeRun(Aggregate.MIN).notice(2.1, 2.5, null, 11.0));
  }

  @Test
  void measuresAvailabilityRecoveryAndTraffic() throws IOException {
    HandMadeRun story =
        sum().bounded(1.5, 63, 63).cut(2, 8).widened(3.9, 0, 300).bounded(8.9, 84, 84);

    Figures figures = story.judge(folder).figures();

    assertThat(figures.boundedShare()).isCloseTo((2.4 + 2.9) / 20, within(1e-9));
    assertThat(figures.boundedShareCalm()).isCloseTo(0.4 / 8, within(1e-9));
    assertThat(figures.age()).isEqualTo(new Figures.Seconds(0.1, 0.1, 0.1));
    assertThat(figures.faults().get(0).flaggedS()).isEqualTo(2);
    assertThat(figures.faults().get(0).recoveredS()).isEqualTo(1);
    assertThat(figures.traffic().sourceMessagesPercent()).isCloseTo(10, within(1e-9));
    assertThat(figures.traffic().peak().sourceMessagesPercent()).isCloseTo(105, within(1e-9));
  }

  @Test
  void aFaultHasSettledOnceAnswersAreUsableThoughNotBounded() throws IOException {
    HandMadeRun story =
        sum()
            .tolerating(1)
            .bounded(1.5, 63, 63)
            .cut(2, 8)
            .widened(3.9, 0, 300)
            .widened(12.9, 0, 300)
            .reporting(64, 64, "s1");

    Figures figures = story.judge(folder).figures();

    assertThat(figures.faults().get(0).recoveredS()).isNull();
    assertThat(figures.faults().get(0).settledS()).isEqualTo(5);
    assertThat(figures.whileMissing().usableShareCalm())
        .isCloseTo((0.4 + 1.9) / 8, within(1e-9))
        .isEqualTo(figures.whileMissing().usableShareCalmFleetWide());
  }

  @Test
  void theWitnessOfOneNoticeDoesNotExcuseAnother() throws IOException {
    commits(
        Offence.FALSE_NOTICE,
        new HandMadeRun(Aggregate.MAX).notice(1.5, 2.5, 32.0, null).notice(2.5, 2.9, 33.0, null));
  }

  @Test
  void aRightAnswerDoesNotExcuseAWrongOneWithTheSameMembers() throws IOException {
    commits(Offence.CONTAINMENT, sum().bounded(1.5, 63, 63).bounded(1.5, 64, 64));
  }

  private static HandMadeRun sum() {
    return new HandMadeRun(Aggregate.SUM);
  }

  private static HandMadeRun listedAt(long revision, HandMadeRun story) {
    story.catalog.set(0, new CatalogRow("q", revision));
    return story;
  }

  private @Nullable Double usableInside(HandMadeRun story) throws IOException {
    Figures figures = story.judge(Files.createTempDirectory(folder, "run")).figures();
    return figures.faults().get(0).usableShareInside();
  }

  private void passes(HandMadeRun story) throws IOException {
    assertThat(story.judge(Files.createTempDirectory(folder, "run")).examples()).isEmpty();
  }

  private void commits(Offence offence, HandMadeRun story) throws IOException {
    assertThat(story.judge(Files.createTempDirectory(folder, "run")).offences())
        .containsOnlyKeys(offence);
  }
}
