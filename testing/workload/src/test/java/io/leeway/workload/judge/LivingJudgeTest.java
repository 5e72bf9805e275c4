package io.leeway.workload.judge;

import static io.leeway.workload.judge.HandMadeLivingRun.ofPool;
import static io.leeway.workload.judge.HandMadeLivingRun.part;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import io.leeway.workload.Selector;
import io.leeway.workload.files.Json;
import io.leeway.workload.judge.HandMadeLivingRun.Input;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.Ends;
import io.leeway.workload.record.Headcount;
import io.leeway.workload.series.Customers;
import io.leeway.workload.series.SeriesQuestion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each forged answer stands beside the nearest that is allowed. {@link HandMadeLivingRun} tells
 * what the fleet did.
 */
class LivingJudgeTest {
  private static final String ORIGINALS = "steady leaver crasher mover";

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void aNewServerIsCountedOrMissingOnceItsRelayHasHeardIt(Input input) throws IOException {

    passes(ofPool("a", input).answer(3.05, ORIGINALS, ""));
    passes(ofPool("a", input).answer(3.5, ORIGINALS, "newcomer"));
    commits(Offence.MEMBERS, ofPool("a", input).answer(3.5, ORIGINALS, ""));
    passes(ofPool("a", input).answer(6.5, ORIGINALS + " newcomer", ""));
    commits(Offence.MEMBERS, ofPool("a", input).answer(6.5, ORIGINALS, ""));
    commits(Offence.MEMBERS, ofPool("a", input).answer(2.5, ORIGINALS + " newcomer", ""));
  }

  @ParameterizedTest
  @EnumSource
  void whileItsSiteIsUnheardANewServerMayBeLeftOutUntilItIsReady(Input input) throws IOException {

    passes(ofPool("a", input).answer(5.5, "leaver crasher mover", "steady"));
    commits(Offence.MEMBERS, ofPool("a", input).answer(6.5, "leaver crasher mover", "steady"));
  }

  @ParameterizedTest
  @EnumSource
  void aNewServerMayBeLeftOutOnlyIfItsZoneIsNamedAsUnheard(Input input) throws IOException {
    passes(ofPool("a", input).answer(5.5, ofFour(List.of("steady"), 2)));
    commits(Offence.MEMBERS, ofPool("a", input).answer(5.5, ofFour(List.of(), 2)));
    commits(Offence.MEMBERS, ofPool("a", input).answer(5.5, ofFour(List.of("elsewhere"), 2)));
    commits(Offence.MEMBERS, ofPool("a", input).answer(5.5, ofFour(List.of("steady"), 1)));
    commits(Offence.MEMBERS, ofPool("a", input).answer(6.5, ofFour(List.of("steady"), 2)));
  }

  /** Returns an open answer with four members, of whose missing it names only the crasher. */
  private static AnswerDetails ofFour(List<String> unheardSites, int missing) {
    Headcount count =
        new Headcount(
            4,
            missing,
            List.of("crasher"),
            null,
            /* actOn= */ false,
            /* unconfirmed= */ false,
            unheardSites);
    return new AnswerDetails(
        Map.of(),
        AnswerRow.Status.WIDENED,
        null,
        null,
        count,
        null,
        "zone_silent",
        null,
        null,
        List.of(),
        List.of());
  }

  @ParameterizedTest
  @EnumSource
  void aServerMayBeLeftOutFromItsGoodbyeAndIsNotCountedOnceItHasStopped(Input input)
      throws IOException {

    String others = "steady newcomer crasher mover";

    commits(Offence.MEMBERS, ofPool("a", input).answer(9.5, others, ""));
    passes(ofPool("a", input).answer(10.5, others, ""));
    passes(ofPool("a", input).answer(12.5, others + " leaver", ""));
    commits(Offence.MEMBERS, ofPool("a", input).answer(13.5, others + " leaver", ""));
    passes(ofPool("a", input).answer(13.5, others, "leaver"));
    commits(Offence.REPORTED, ofPool("a", input).answer(18.5, others, "leaver"));
  }

  @ParameterizedTest
  @EnumSource
  void aServerThatCrashedIsMissingUntilItsRetirementIsAskedFor(Input input) throws IOException {

    String others = "steady newcomer mover";

    passes(ofPool("a", input).answer(29.5, others, "crasher"));
    commits(Offence.MEMBERS, ofPool("a", input).answer(29.5, others, ""));
    commits(Offence.MEMBERS, ofPool("a", input).answer(20.5, others + " crasher", ""));
    commits(Offence.MEMBERS, ofPool("a", input).answer(29.5, "steady mover", "newcomer"));
    passes(ofPool("a", input).answer(30.5, others, ""));
  }

  @ParameterizedTest
  @EnumSource
  void aCrashIsFlaggedWithinThreeSeconds(Input input) throws IOException {

    HandMadeLivingRun run = ofPool("a", input).answer(19.5, "steady newcomer crasher mover", "");

    assertThat(run.judge(folder).offences()).containsOnlyKeys(Offence.LEASE);
    assertThat(run.answer(22.5, "steady newcomer mover", "crasher").judge(folder).offences())
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aValueCountsOnlyUnderTheLabelsThatItsServerHadThen(Input input) throws IOException {

    passes(ofPool("a", input).answer(40.5, "steady newcomer", "mover"));
    commits(Offence.MEMBERS, ofPool("a", input).answer(40.5, "steady newcomer mover", ""));
    commits(Offence.MEMBERS, ofPool("a", input).answer(39.5, "steady newcomer", ""));
    commits(Offence.MEMBERS, ofPool("b", input).answer(39.5, "other mover", ""));
    commits(Offence.MEMBERS, ofPool("b", input).answer(40.5, "other", ""));
    passes(ofPool("b", input).answer(40.5, "other", "mover"));
    passes(ofPool("b", input).answer(44.5, "other mover", ""));
  }

  @ParameterizedTest
  @EnumSource
  void aServerNeverCountsTwice(Input input) throws IOException {

    commits(Offence.MEMBERS, ofPool("b", input).answer(44.5, "other mover mover", ""));
    commits(Offence.MEMBERS, ofPool("a", input).answer(6.5, ORIGINALS + " newcomer", "newcomer"));
    commits(Offence.REPORTED, ofPool("a", input).answer(3.5, ORIGINALS, "newcomer newcomer"));
  }

  @ParameterizedTest
  @EnumSource
  void aValueOverTheWrongServersIsNoticedAlthoughTheHeadcountIsRight(Input input)
      throws IOException {

    for (String wrong : List.of("steady", "steady newcomer newcomer", "steady mover")) {
      double value = ofPool("a", input).valueOf(44.5, wrong);

      commits(
          Offence.CONTAINMENT,
          ofPool("a", input).answer(44.5, part(Map.of(), value, 2, 0, List.of())));
      commits(
          Offence.REPORTED,
          ofPool("a", input).answer(44.5, part(Map.of(), value, 2, 1, List.of("mover"))));
    }
  }

  @ParameterizedTest
  @EnumSource
  void anAnswerThatDoesNotNameAllItsMissingIsStillChecked(Input input) throws IOException {

    double ofFour = ofPool("a", input).valueOf(6.5, ORIGINALS);
    double ofFive = ofPool("a", input).valueOf(6.5, ORIGINALS + " newcomer");

    passes(ofPool("a", input).answer(6.5, part(Map.of(), ofFour, 4, 1, List.of())));
    commits(
        Offence.MEMBERS, ofPool("a", input).answer(6.5, part(Map.of(), ofFour, 3, 1, List.of())));
    commits(
        Offence.REPORTED,
        ofPool("a", input).answer(6.5, part(Map.of(), 1.5 * ofFive, 4, 1, List.of())));
    commits(
        Offence.REPORTED,
        ofPool("a", input).answer(6.5, part(Map.of(), ofFive / 10, 4, 1, List.of())));
  }

  @ParameterizedTest
  @EnumSource
  void aRefusedQueryIsUnusableAndTheWorstTenSecondsAreFound(Input input) throws IOException {

    HandMadeLivingRun run = ofPool("b", input);
    for (double stampS = 2.9; stampS < 60; stampS++) {
      run.answer(
          stampS, stampS < 44 ? "other" : "other mover", stampS > 40 && stampS < 44 ? "mover" : "");
    }

    Figures.WhileMissing alone = run.judge(folder).figures().whileMissing();
    Figures.WhileMissing both = run.withRefusedQuery().judge(folder).figures().whileMissing();

    assertThat(alone.usableShare()).isCloseTo(57.0 / 60, within(1e-9));
    assertThat(alone.usableShareWorst10s()).isCloseTo(0.7, within(1e-9));
    assertThat(both.usableShare()).isCloseTo(57.0 / 120, within(1e-9));
    assertThat(both.usableShareByKind())
        .containsExactly(Map.entry(input == Input.GAUGES ? "sum" : "BitsDifference", 57.0 / 120));
    assertThat(Json.text(both)).contains("\"usable_share_by_kind\"", "\"usable_share_worst_10s\"");
  }

  @Test
  void aRelabelledServerIsInOneGroupAtATime() throws IOException {
    passes(byPool(44.5, group("a", "steady newcomer"), group("b", "other mover")));
    commits(
        Offence.MEMBERS, byPool(44.5, group("a", "steady newcomer mover"), group("b", "other")));
    commits(
        Offence.MEMBERS,
        byPool(44.5, group("a", "steady newcomer mover"), group("b", "other mover")));
    commits(Offence.MEMBERS, byPool(44.5, group("a", "steady newcomer"), group("b", "other")));
    commits(Offence.GROUPS, byPool(44.5, group("a", "steady", "newcomer")));
  }

  @Test
  void aGroupMayNameTheUnheardSiteThatItsWholeAnswerHasNoRoomFor() throws IOException {
    passes(withoutTheNewcomer("leaver crasher mover", "steady"));
    commits(Offence.MEMBERS, withoutTheNewcomer("steady leaver mover", "crasher"));
  }

  /** Returns a run whose answer names its one missing member only in that member's group. */
  private static HandMadeLivingRun withoutTheNewcomer(String counted, String missing) {
    HandMadeLivingRun run =
        new HandMadeLivingRun(
            HandMadeLivingRun.bits(Selector.of("pool", List.of("a")), List.of("pool")));
    AnswerDetails group =
        part(Map.of("pool", "a"), run.valueOf(5.5, counted), 3, 1, List.of(missing));
    Headcount whole = new Headcount(4, 1, List.of(), null, /* actOn= */ false);
    return run.answer(
        5.5,
        new AnswerDetails(
            Map.of(),
            AnswerRow.Status.WIDENED,
            null,
            null,
            whole,
            null,
            null,
            null,
            null,
            List.of(),
            List.of(group)));
  }

  @Test
  void anAnswerIsUsableOnlyIfEveryGroupIs() throws IOException {
    AnswerDetails tolerated = group("a", "steady", "newcomer");

    Figures.WhileMissing whole = figuresOf(byPool(44.5, tolerated, group("b", "other mover")));
    Figures.WhileMissing lacking =
        figuresOf(byPool(44.5, tolerated, group("b", "", "other", "mover")));
    Figures.WhileMissing empty = figuresOf(byPool(44.5, tolerated, group("b", "", "other")));

    assertThat(whole.usableShare()).isCloseTo(2.9 / 60, within(1e-9));
    assertThat(lacking.usableShareWhereReported()).isZero();
    assertThat(empty.usableShare()).isZero();
    assertThat(empty.usableShareWhereReported()).isEqualTo(whole.usableShare());
  }

  @Test
  void aCustomersAlertIsJudgedOverThoseThatReportedAndIsUsableOnceDecided() throws IOException {
    passes(alert("customer-0", "firing"));
    commits(Offence.ALERT, alert("customer-0", "clear"));
    commits(Offence.ALERT, alert(Customers.UNKNOWN, "firing"));
    assertThat(figuresOf(alert("customer-0", "firing")).usableShare()).isPositive();
    assertThat(figuresOf(alert("customer-0", "unknown")).usableShare()).isZero();
  }

  @Test
  void aMeanMayAllowForARelabelledServerThatItDoesNotYetCallAMember() throws IOException {
    Expression mean = new Expression(Aggregate.AVG, 0, "m", Selector.of("pool", List.of("b")));
    AnswerDetails withTheMover =
        widened(16.0, 30.0, new Headcount(1, 0, List.of(), new Ends(32.0, 32.0), true), null);

    passes(new HandMadeLivingRun(mean).answer(40.5, withTheMover));
    commits(Offence.CONTAINMENT, new HandMadeLivingRun(mean).answer(35.5, withTheMover));
    commits(Offence.MEMBERS, new HandMadeLivingRun(mean).answer(44.5, withTheMover));
  }

  @Test
  void onlyAnOpenAnswerThatSaysSoMayGoByAnOldListOfMembers() throws IOException {
    Ends ofTheOriginals = new Ends(29.0, 29.0);
    Headcount unconfirmed = new Headcount(4, 0, List.of(), ofTheOriginals, false, true);
    Headcount current = new Headcount(4, 0, List.of(), ofTheOriginals, false);

    passes(ofPool("a", Input.GAUGES).answer(6.5, widened(null, null, unconfirmed, null)));
    commits(
        Offence.MEMBERS,
        ofPool("a", Input.GAUGES).answer(6.5, widened(29.0, 31.0, unconfirmed, null)));
    commits(
        Offence.MEMBERS, ofPool("a", Input.GAUGES).answer(6.5, widened(null, null, current, null)));
  }

  @Test
  void aBeatAtWhichTooManyAreMissingPausesAnAlertsWait() throws IOException {
    passes(firingAfterABeatThatMisses("steady", "other"));
    commits(Offence.ALERT, firingAfterABeatThatMisses("other"));
  }

  @Test
  void aLaterFiringMayCountWhatAMissingMemberReadButThatOfTheSameBeatMayNot() throws IOException {
    passes(withoutTheLeaderAtFirst("unknown"));
    commits(Offence.ALERT, withoutTheLeaderAtFirst("firing"));
  }

  @Test
  void aLaterFiringMayCountNeitherADeadMemberNorMoreThanALivingOneRead() throws IOException {
    HandMadeLivingRun any = HandMadeLivingRun.ofPool("a", Input.SERIES);
    String living = "steady newcomer mover other";
    double whole = any.rateOf("customer-0", 34.2, living);
    passes(firingAfterABeatWithout("other", 4, 34.2, whole * 0.999));
    commits(Offence.ALERT, firingAfterABeatWithout("other", 4, 34.2, whole * 1.0001));

    double withoutTheDead = any.rateOf("customer-0", 23.4, living);
    assertThat(any.rateOf("customer-0", 23.4, "crasher")).isGreaterThan(withoutTheDead * 0.001);
    passes(firingAfterABeatWithout("crasher", 5, 23.4, withoutTheDead * 0.999));
    commits(Offence.ALERT, firingAfterABeatWithout("crasher", 5, 23.4, withoutTheDead * 1.001));
  }

  @Test
  void aServerOfTheFirstFleetMayCountReadingsFromBeforeItsLateAgent() throws IOException {
    HandMadeLivingRun late = ofPool("a", Input.SERIES).answer(2.5, ORIGINALS, "");
    late.agents.set(1, HandMadeLivingRun.leaverStartedAt(1.5));

    passes(late);
    commits(Offence.MEMBERS, ofPool("a", Input.SERIES).answer(4.2, ORIGINALS + " newcomer", ""));
  }

  @Test
  void aRecordMustAccountForEveryChange() {
    HandMadeLivingRun run = ofPool("a", Input.GAUGES);
    run.agents.removeIf(row -> row.run() == 1);

    assertThatThrownBy(() -> run.judge(folder)).hasMessageContaining("the changes of mover");
  }

  private static HandMadeLivingRun alert(String customer, String state) {
    Headcount headcount = new Headcount(5, 1, List.of("crasher"), null, false);
    return new HandMadeLivingRun(
            new SeriesQuestion.CustomerAlert(Selector.EVERYONE, customer, 2, 1, 0))
        .answer(25.2, widened(null, null, headcount, state));
  }

  /** The condition fails at the first beat, and holds at the second. */
  private static HandMadeLivingRun firingAfterABeatThatMisses(String... missing) {
    HandMadeLivingRun any = HandMadeLivingRun.ofPool("a", HandMadeLivingRun.Input.SERIES);
    double before = any.mostMemoryUsed(34.2, "steady newcomer mover other");
    double after = any.mostMemoryUsed(36, "steady newcomer mover other");
    assertThat(before).isLessThan(after);
    Headcount first = new Headcount(4, missing.length, List.of(missing), null, false);
    Headcount second = new Headcount(4, 0, List.of(), null, false);
    return new HandMadeLivingRun(
            new SeriesQuestion.MemoryAlert(Selector.EVERYONE, List.of(), (before + after) / 2, 1))
        .answer(34.2, widened(null, null, first, "unknown"))
        .answer(36, widened(null, null, second, "firing"));
  }

  /** The condition holds at the second beat, so that only the first can forbid the firing. */
  private static HandMadeLivingRun firingAfterABeatWithout(
      String missing, int members, double firstS, double threshold) {
    HandMadeLivingRun run =
        new HandMadeLivingRun(
            new SeriesQuestion.CustomerAlert(Selector.EVERYONE, "customer-0", 2, threshold, 1));
    double secondS = firstS + 1.8;
    assertThat(run.rateOf("customer-0", secondS, "steady newcomer mover other"))
        .isGreaterThan(threshold);
    List<String> dead = missing.equals("crasher") ? List.of(missing) : List.of();
    Headcount first = new Headcount(members, 1, List.of(missing), null, false);
    Headcount second = new Headcount(members, dead.size(), dead, null, false);
    return run.answer(firstS, widened(null, null, first, "unknown"))
        .answer(secondS, widened(null, null, second, "firing"));
  }

  /** The condition holds at both beats, but at the first only of the member that is missing. */
  private static HandMadeLivingRun withoutTheLeaderAtFirst(String stateThen) {
    HandMadeLivingRun any = HandMadeLivingRun.ofPool("a", HandMadeLivingRun.Input.SERIES);
    List<String> ids =
        Stream.of("steady", "newcomer", "mover", "other")
            .sorted(Comparator.comparingDouble(id -> -any.mostMemoryUsed(34.2, id)))
            .toList();
    double threshold =
        (any.mostMemoryUsed(34.2, ids.get(0)) + any.mostMemoryUsed(34.2, ids.get(1))) / 2;
    Headcount first = new Headcount(4, 1, ids.subList(0, 1), null, false);
    Headcount second = new Headcount(4, 0, List.of(), null, false);
    int forSeconds = stateThen.equals("firing") ? 0 : 1;
    return new HandMadeLivingRun(
            new SeriesQuestion.MemoryAlert(Selector.EVERYONE, List.of(), threshold, forSeconds))
        .answer(34.2, widened(null, null, first, stateThen))
        .answer(36, widened(null, null, second, "firing"));
  }

  private static AnswerDetails widened(
      @Nullable Double lo, @Nullable Double hi, Headcount headcount, @Nullable String alert) {
    return new AnswerDetails(
        Map.of(),
        AnswerRow.Status.WIDENED,
        lo,
        hi,
        headcount,
        null,
        null,
        alert,
        null,
        List.of(),
        List.of());
  }

  private static AnswerDetails group(String pool, String counted, String... missing) {
    return part(
        Map.of("pool", pool),
        ofPool(pool, Input.SERIES).valueOf(44.5, counted),
        counted.isEmpty() ? 0 : counted.split(" ").length,
        missing.length,
        List.of(missing));
  }

  private static HandMadeLivingRun byPool(double stampS, AnswerDetails... groups) {
    List<Attendance> said = Stream.of(groups).map(Attendance::of).toList();
    List<String> named = said.stream().flatMap(group -> group.named().stream()).toList();
    Headcount headcount =
        new Headcount(
            said.stream().mapToInt(Attendance::members).sum(), named.size(), named, null, false);
    AnswerRow.Status status = named.isEmpty() ? AnswerRow.Status.BOUNDED : AnswerRow.Status.WIDENED;
    return new HandMadeLivingRun(HandMadeLivingRun.bits(Selector.EVERYONE, List.of("pool")))
        .answer(
            stampS,
            new AnswerDetails(
                Map.of(),
                status,
                null,
                null,
                headcount,
                null,
                null,
                null,
                null,
                List.of(),
                List.of(groups)));
  }

  private Figures.WhileMissing figuresOf(HandMadeLivingRun run) throws IOException {
    return run.judge(folder).figures().whileMissing();
  }

  private void passes(HandMadeLivingRun run) throws IOException {
    assertThat(offencesOf(run)).isEmpty();
  }

  private void commits(Offence offence, HandMadeLivingRun run) throws IOException {
    assertThat(offencesOf(run))
        .isNotEmpty()
        .allMatch(example -> example.startsWith(offence.text()));
  }

  /**
   * A lone answer is never withdrawn, so the later crash is an offence that these tests pass over.
   */
  private List<String> offencesOf(HandMadeLivingRun run) throws IOException {
    return run.judge(folder).examples().stream()
        .filter(example -> !example.startsWith(Offence.LEASE.text()))
        .toList();
  }
}
