package io.leeway.relay.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment;
import io.leeway.link.OverheardRuns;
import io.leeway.link.RunClaims;
import io.leeway.link.RunRecords;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An active relay whose roster describes nobody hears the agents of one id. */
class HeardRunsTest {
  private static final long SECOND_US = 1_000_000;

  private final HeardRuns runs = new HeardRuns((id, fingerprint) -> false, id -> false, 0);
  private final List<RunClaim> claims = new ArrayList<>();
  private final RunReporter reporter =
      new RunReporter(runs, frame -> claims.addAll(((RunClaims) frame).claims()));
  private long nowUs = 100 * SECOND_US;

  HeardRunsTest() {
    runs.onAssignment(
        new Assignment(1, true, Timetable.DEFAULT, 0, List.of(), List.of()), true, 0, 0);
  }

  @Test
  void aServerIsListedFromItsFirstRequestForAKey() {
    runs.onKeyRequest(inPool("p", 0), RunState.AWAITING_KEY, nowUs);
    pass(1);
    assertThat(states()).containsExactly(RunState.AWAITING_KEY);
    long instantAtUs = nowUs++;

    greet(1, inPool("p", 7), false, 0);

    assertThat(runs.listAt(instantAtUs, instantAtUs, List.of(), nowUs).named())
        .extracting(UndescribedRun::state)
        .containsExactly(RunState.JOINING);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1640: requests with an expired token overflow a zone's list",
      withExceptions = AssertionError.class)
  void anExpiredTokenLeavesNoServerUnnamed() {
    for (int id = 0; id <= UndescribedRuns.MAX_NAMED; id++) {
      runs.onKeyRequest(new Member("made-up" + id, new TreeMap<>()), RunState.TOKEN_EXPIRED, nowUs);
    }

    assertThat(list().unnamed()).isZero();
  }

  @Test
  void madeUpIdsHideNoRealServerWhoseTokenHasExpired() {
    for (int id = 0; id < UndescribedRuns.MAX_NAMED; id++) {
      runs.onKeyRequest(new Member("made-up" + id, new TreeMap<>()), RunState.TOKEN_EXPIRED, nowUs);
    }
    runs.onKeyRequest(inPool("p", 0), RunState.TOKEN_EXPIRED, nowUs);

    assertThat(list().named().size() + list().unnamed()).isEqualTo(UndescribedRuns.MAX_NAMED + 1);
  }

  @Test
  void aSuccessorIsListedAtTheInstantsOfTheUnrecordedRunThatItEnds() {
    greet(1, inPool("p", 7), false, 0);
    pass(6);
    long instantAtUs = nowUs++;

    greet(2, inPool("p", 7), false, 0);
    pass(1);

    assertThat(runs.listAt(instantAtUs, instantAtUs, List.of(), nowUs).named()).hasSize(1);
  }

  @Test
  void aRestartIsListedAtTheInstantsOfARecordedRunThatNoRosterDescribesYet() {
    enrolFirstRun();
    long instantAtUs = nowUs++;

    greet(2, inPool("p", 7), false, 0);
    runs.onRecords(
        new RunRecords(false, List.of(new RunId("s", 2)), List.of(), List.of()), now(), nowUs);

    assertThat(runs.listAt(instantAtUs, instantAtUs, List.of(), nowUs).named()).hasSize(1);
  }

  @Test
  void aRefusedTokenStaysSoWhateverTheStandbyMadeOfItUntilItsAgentStops() {
    runs.onKeyRequest(inPool("p", 0), RunState.TOKEN_REFUSED, nowUs);
    runs.onOverheard(
        new OverheardRuns(
            List.of(
                new OverheardRuns.Overheard(
                    inPool("p", 0),
                    RunId.UNKNOWN,
                    RunState.AWAITING_KEY,
                    nowUs,
                    nowUs,
                    false,
                    RunId.UNKNOWN,
                    0))),
        now());

    pass(3);
    assertThat(states()).containsExactly(RunState.TOKEN_REFUSED);
    pass(2);
    assertThat(states()).isEmpty();
  }

  @Test
  void aSuccessorNamesTheRecordedRunOnlyAfterTwoLeasesOfItsSilence() {
    enrolFirstRun();

    greet(2, inPool("q", 7), false, 0);

    pass(3);
    assertThat(replacedBySecondRun()).containsOnly(2L);
    pass(2);
    assertThat(replacedBySecondRun()).endsWith(1L);
  }

  @Test
  void aRestartIsNoTwinAfterAChangeOfOwnerUnlessTheRecordedRunIsHeardAgain() {
    enrolFirstRun();
    greet(2, inPool("q", 7), false, 0);

    runs.onOwnerLost();
    runs.onAssignment(
        new Assignment(2, true, Timetable.DEFAULT, 0, List.of(), List.of()), false, nowUs, nowUs);
    assertThat(states()).containsOnly(RunState.JOINING);

    greet(1, inPool("p", 7), false, 0);
    assertThat(states()).containsOnly(RunState.TWIN);
  }

  @Test
  void aRestartThatBeganBeforeATakeoverIsNoTwinWhileItLives() {
    enrolFirstRun();
    runs.onAssignment(
        new Assignment(2, false, Timetable.DEFAULT, 0, List.of(), List.of()), false, nowUs, nowUs);
    greet(2, inPool("q", 7), false, 0);

    runs.onAssignment(
        new Assignment(3, true, Timetable.DEFAULT, 0, List.of(), List.of()), true, nowUs, nowUs);
    greet(2, inPool("q", 7), false, 0);

    assertThat(states()).containsOnly(RunState.JOINING);
  }

  @Test
  void aRelayThatHasStoodByLongEnoughToForgetRunsOnlyAddsToTheLastList() {
    long forgottenAtUs = SECOND_US + RunTimes.keptUs(Timetable.DEFAULT);
    runs.onAssignment(
        new Assignment(2, false, Timetable.DEFAULT, 0, List.of(), List.of()),
        false,
        SECOND_US,
        SECOND_US);
    nowUs = forgottenAtUs + SECOND_US;

    runs.onAssignment(
        new Assignment(3, true, Timetable.DEFAULT, 0, List.of(), List.of()), true, nowUs, nowUs);

    assertThat(list().extent()).isEqualTo(UndescribedRuns.Extent.SINCE_TAKEOVER);
  }

  @Test
  void aRunThatItsOwnProcessHasStoppedIsReplacedAtOnce() {
    enrolFirstRun();

    greet(2, inPool("q", 7), false, 1);

    pass(1);
    assertThat(replacedBySecondRun()).containsOnly(1L);
  }

  @Test
  void anotherKeyCannotSayGoodbyeForARunAndIsListedUnderItsOwnLabels() {
    enrolFirstRun();

    greet(1, inPool("p", 8), true, 0);
    greet(2, inPool("q", 8), false, 0);
    pass(1);

    assertThat(claims).noneMatch(RunClaim::leaving);
    assertThat(list().named()).extracting(UndescribedRun::member).contains(inPool("q", 8));
  }

  @Test
  void aRetiredRunClaimsAgainOnlyIfItIsHeardAfterwards() {
    enrolFirstRun();

    runs.onRecords(new RunRecords(true, List.of(), List.of(), List.of()), now(), nowUs);
    pass(2);
    assertThat(claims).isEmpty();
    assertThat(states()).isEmpty();
    greet(1, inPool("p", 7), false, 0);
    pass(1);

    assertThat(claims).extracting(RunClaim::number).containsOnly(1L);
  }

  /** Bug 3702. The end of its record waits until the retirement may be acknowledged. */
  @Test
  void aDeadRunIsNotListedOnceItsServerIsRetiredThoughItsRecordIsStillKnown() {
    enrolFirstRun();
    pass(5);
    assertThat(states()).isNotEmpty();

    RunRecords.Ending ending = new RunRecords.Ending(RunId.anyOf("s"), now().time().latestUs());
    runs.onRecords(new RunRecords(false, List.of(), List.of(ending), List.of()), now(), nowUs);
    pass(10);
    assertThat(states()).isEmpty();

    greet(1, inPool("p", 7), false, 0);
    assertThat(states()).isNotEmpty();
  }

  @Test
  void moreTwinsThanAreToldApartAreStillCounted() {
    IntStream.rangeClosed(1, 64)
        .forEach(number -> greet(number, inPool("p" + number, 7), false, 0));
    assertThat(list().unnamed()).isZero();

    greet(65, inPool("last", 7), false, 0);

    assertThat(list().unnamed()).isOne();
  }

  @Test
  void aSuccessorIsNotFirstThoughItsRecordSeemedGoneWhileItWasUnsettled() {
    greet(1, inPool("p", 7), false, 0);
    greet(2, inPool("q", 7), false, 0);
    runs.onRecords(
        new RunRecords(false, List.of(new RunId("s", 1)), List.of(), List.of()), now(), nowUs);
    assertThat(runs.isFirst("s", 1)).isTrue();

    runs.onRecords(new RunRecords(true, List.of(), List.of(), List.of()), now(), nowUs);
    runs.onRecords(
        new RunRecords(false, List.of(new RunId("s", 2)), List.of(), List.of()), now(), nowUs);

    assertThat(runs.isFirst("s", 2)).isFalse();
  }

  @Test
  void aRunIsFirstIfItsRecordComesBeforeTheRelayHasHeardItAsTheActiveOne() {
    runs.onOwnerLost();
    greet(1, inPool("p", 7), false, 0);
    runs.onAssignment(
        new Assignment(2, true, Timetable.DEFAULT, 0, List.of(), List.of()), true, 0, nowUs);
    pass(1);
    assertThat(claims).isNotEmpty();

    runs.onRecords(
        new RunRecords(false, List.of(new RunId("s", 1)), List.of(), List.of()), now(), nowUs);

    assertThat(runs.isFirst("s", 1)).isTrue();
  }

  @Test
  void aStandbyCannotTellThatARunIsFirst() {
    runs.onOwnerLost();
    greet(1, inPool("p", 7), false, 0);

    runs.onRecords(
        new RunRecords(false, List.of(new RunId("s", 1)), List.of(), List.of()), now(), nowUs);

    assertThat(runs.isFirst("s", 1)).isFalse();
  }

  /** Bug 5360. */
  @Test
  void aRunWithNoSessionIsMissedWhileItGreetsAndIsNeverClaimed() {
    for (int second = 0; second < 10; second++) {
      runs.onChallenged(helloOf(1, nowUs), inPool("p", 7), nowUs);
      pass(1);
      assertThat(states()).containsExactly(RunState.UNANSWERED);
    }

    pass(4);
    assertThat(states()).isEmpty();
    assertThat(claims).isEmpty();
  }

  @Test
  void aChallengeAddsNothingToARunThatHasASession() {
    runs.onChallenged(helloOf(1, nowUs), inPool("p", 7), nowUs);
    greet(1, inPool("p", 7), false, 0);
    pass(3);
    runs.onChallenged(helloOf(1, nowUs), inPool("p", 7), nowUs);

    assertThat(states()).containsExactly(RunState.JOINING);
  }

  /** Bug 5357. */
  @Test
  void aDelayedHelloDoesNotBringBackARunThatHasLeft() {
    Hello delayed = helloOf(1, nowUs);
    enrolAndLeave();

    assertThat(runs.onHello(delayed, inPool("p", 7), nowUs)).isFalse();
    runs.onChallenged(delayed, inPool("p", 7), nowUs);
    pass(1);

    assertThat(states()).isEmpty();
    assertThat(claims).isEmpty();
  }

  @Test
  void aSnapshotOfARunThatHasLeftIsMissedOnceItKeepsGreeting() {
    long agentClockUs = nowUs - 60 * SECOND_US;
    enrolAndLeave();

    for (int second = 0; second < 4; second++) {
      runs.onHello(helloOf(1, agentClockUs + second * SECOND_US), inPool("p", 7), nowUs);
      pass(1);
    }

    assertThat(states()).containsExactly(RunState.JOINING);
  }

  private void enrolAndLeave() {
    enrolFirstRun();
    pass(3);
    greet(1, inPool("p", 7), true, 0);
    RunRecords.Ending ending = new RunRecords.Ending(new RunId("s", 1), nowUs);
    runs.onRecords(
        new RunRecords(false, List.of(new RunId("s", RunId.UNKNOWN)), List.of(ending), List.of()),
        now(),
        nowUs);
    pass(20);
    claims.clear();
  }

  private static Hello helloOf(long number, long sentAtUs) {
    return new Hello("s", number, sentAtUs, false, inPool("p", 7).labels(), List.of());
  }

  private void enrolFirstRun() {
    greet(1, inPool("p", 7), false, 0);
    runs.onRecords(
        new RunRecords(false, List.of(new RunId("s", 1)), List.of(), List.of()), now(), nowUs);
  }

  private void greet(long number, Member member, boolean leaving, long predecessor) {
    Hello hello =
        new Hello(
            "s",
            number,
            nowUs,
            leaving,
            member.labels(),
            List.of(),
            Limits.NONE,
            Versions.CURRENT,
            false,
            predecessor);
    runs.onHello(hello, member, nowUs++);
  }

  private void pass(int seconds) {
    for (long untilUs = nowUs + seconds * SECOND_US; nowUs < untilUs; nowUs += SECOND_US / 10) {
      reporter.poll(now());
    }
  }

  private List<Long> replacedBySecondRun() {
    return claims.stream().filter(claim -> claim.number() == 2).map(RunClaim::replaces).toList();
  }

  private UndescribedRuns list() {
    return runs.listAt(nowUs, nowUs, List.of(), nowUs);
  }

  private List<RunState> states() {
    return list().named().stream().map(UndescribedRun::state).toList();
  }

  private TimeFix now() {
    return new TimeFix(nowUs, new TimeInterval(nowUs, nowUs));
  }

  private static Member inPool(String pool, long salt) {
    return new Member(
        "s", new TreeMap<>(Map.of("pool", pool)), Limits.NONE, MemberMetrics.of(List.of()), salt);
  }
}
