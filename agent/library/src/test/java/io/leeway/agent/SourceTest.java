package io.leeway.agent;

import static io.leeway.agent.SourceFixture.MS;
import static io.leeway.agent.SourceFixture.OTHER_RELAY;
import static io.leeway.agent.SourceFixture.RELAY;
import static io.leeway.agent.SourceFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceFixture.Sent;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Exchanges between a source and its relays. Each starts with it enrolled, and its load at 100. */
class SourceTest {
  private final SourceFixture fixture = new SourceFixture();

  @BeforeEach
  void enrol() {
    fixture.load.set(100);
    fixture.order(1);
    fixture.passBeat();
    fixture.take();
  }

  @Test
  void aNewSourceGreetsEveryRelayLessAndLessOftenAndReportsNothing() {
    SourceFixture fresh = new SourceFixture();
    fresh.pass(0);
    assertThat(fresh.take()).extracting(Sent::to).containsExactly(RELAY, OTHER_RELAY);

    fresh.pass(10 * SECOND);
    assertThat(fresh.take())
        .hasSizeBetween(20, 30)
        .allMatch(sent -> sent.datagram() instanceof Hello);
  }

  /** Bug 5358. */
  @Test
  void aDelayedOrderChangesNothing() {
    fixture.enrolled = false;
    Order delayed = fixture.writeOrder(1);
    fixture.enrolled = true;
    fixture.passBeat();
    fixture.order(2);
    assertThat(fixture.source.isReady()).isTrue();

    fixture.deliver(OTHER_RELAY, delayed);
    fixture.take();

    assertThat(fixture.source.isReady()).isTrue();
    fixture.passBeat();
    assertThat(fixture.take()).extracting(Sent::to).containsExactly(RELAY);
  }

  @Test
  void howeverItsValueMovesItSendsOneReportABeat() {
    for (int change = 0; change < 90; change++) {
      fixture.load.set(change * 1_000);
      fixture.pass(200 * MS);
    }
    assertThat(fixture.take()).hasSize(10).allMatch(sent -> sent.datagram() instanceof Report);
  }

  @Test
  void aReportIsOfTheBeatAndNotOfWhenItIsSent() {
    long beatUs = fixture.nextBeatUs();
    fixture.pass(beatUs + 4 * MS - fixture.clock.trueUs);
    assertThat(fixture.take()).isEmpty();
    fixture.load.set(900);
    fixture.pass(ReportTimes.SPREAD_US);

    Report report = onlyReport();
    assertThat(report.instantUs()).isEqualTo(beatUs);
    assertThat(report.readings())
        .containsExactly(new Reading(100, 100, Float.NaN, Float.NaN), Reading.UNKNOWN);
  }

  @Test
  void aChangeTooCloseToTheBeatToPlaceIsReportedAsBothValues() {
    fixture.pass(fixture.nextBeatUs() + MS / 2 - fixture.clock.trueUs);
    fixture.load.set(200);
    fixture.pass(100 * MS);

    assertThat(load(onlyReport()))
        .extracting(Reading::lo, Reading::hi)
        .containsExactly(100.0, 200.0);
  }

  @Test
  void aClearedGaugeIsUnknownAndNotFrozen() {
    fixture.load.clear();
    assertThat(load(nextReport())).isEqualTo(Reading.UNKNOWN);
  }

  @Test
  void aLostOrderShowsInTheNextReport() {
    Order lost = fixture.writeOrder(2);
    Report before = nextReport();
    assertThat(before.orderId()).isEqualTo(1);

    fixture.deliver(RELAY, lost);
    Report after = nextReport();
    assertThat(after.orderId()).isEqualTo(2);
  }

  @Test
  void anOvertakenOrderIsOwnedUpTo() {
    Order slow = fixture.writeOrder(2);
    fixture.order(3);
    fixture.deliver(RELAY, slow);

    Report report = nextReport();
    assertThat(report.orderId()).isEqualTo(2);
  }

  @Test
  void anOrderForAnEarlierIncarnationIsIgnored() {
    Order order = fixture.writeOrder(2);
    fixture.deliver(
        RELAY,
        new Order(
            "s1",
            order.incarnation() + 1,
            order.echo(),
            order.timetable(),
            0,
            true,
            2,
            order.rules()));

    assertThat(nextReport().orderId()).isEqualTo(1);
  }

  @Test
  void aLostReportIsMadeAgainFromHistory() {
    Report lost = nextReport();
    fixture.load.set(500);
    fixture.pass(50 * MS);
    fixture.deliver(RELAY, new ReportRequest("s1", lost.instantUs(), false));

    assertThat(onlyReport().readings()).isEqualTo(lost.readings());
  }

  @Test
  void anAskForTheFutureWaitsUntilThatHasCertainlyPassed() {
    fixture.deliver(RELAY, new ReportRequest("s1", fixture.clock.trueUs + 300 * MS, false));
    fixture.pass(200 * MS);
    fixture.load.set(500);
    fixture.pass(100 * MS);
    assertThat(fixture.take()).isEmpty();

    fixture.pass(5 * MS);
    assertThat(load(onlyReport()).lo()).isEqualTo(500);
  }

  @Test
  void anAskThatCrossedItsAnswerIsNotAnsweredTwice() {
    ReportRequest request = new ReportRequest("s1", fixture.clock.trueUs - 10 * MS, false);
    fixture.deliver(RELAY, request);
    fixture.deliver(RELAY, request);
    assertThat(fixture.take()).hasSize(1);

    fixture.pass(40 * MS);
    fixture.deliver(RELAY, request);
    assertThat(fixture.take()).hasSize(1);
  }

  @Test
  void anAskThatMayHaveQueuedSinceBeforeItsAnswerIsNotAnsweredAgain() {
    ReportRequest request = new ReportRequest("s1", nextReport().instantUs(), false);
    fixture.pass(200 * MS);
    fixture.source.onDatagram(RELAY, request, SECOND);
    fixture.source.poll();
    assertThat(fixture.take()).isEmpty();
    fixture.deliver(RELAY, request);
    assertThat(fixture.take()).hasSize(1);
  }

  @Test
  void anAskIsAnsweredOnlyWhileAnAnswerCouldUseIt() {
    ReportRequest request = new ReportRequest("s1", nextReport().instantUs(), false);
    nextReport();
    fixture.deliver(RELAY, request);
    assertThat(onlyReport().instantUs()).isEqualTo(request.instantUs());
    nextReport();
    fixture.deliver(RELAY, request);
    assertThat(fixture.take()).isEmpty();
  }

  @Test
  void aRelayThatTakesOverGetsAHelloAReportAndAllThatFollows() {
    fixture.deliver(OTHER_RELAY, new ReportRequest("s1", fixture.clock.trueUs - 100 * MS, true));
    fixture.passBeat();

    List<Sent> sent = fixture.take();
    assertThat(sent).extracting(Sent::to).containsOnly(OTHER_RELAY);
    assertThat(sent)
        .extracting(Sent::datagram)
        .hasExactlyElementsOfTypes(Hello.class, Report.class, Report.class);
  }

  @Test
  void toldThatItsRelayOnlyStandsByItGreetsTheOthers() {
    fixture.deliver(RELAY, new StandbyReply("s1"));
    assertThat(fixture.take()).extracting(Sent::to).contains(OTHER_RELAY);
  }

  @Test
  void itAnswersAStandbyAndGoesOnReportingToItsRelay() {
    fixture.deliver(OTHER_RELAY, new StandbyReply("s1"));
    assertThat(fixture.take()).containsExactly(new Sent(OTHER_RELAY, new StandbyReply("s1")));

    fixture.pass(2 * SECOND);
    assertThat(fixture.take()).extracting(Sent::to).containsOnly(RELAY);
  }

  @Test
  void withNoWordFromItsRelayItAsksTheTimeAndThenTriesTheOther() {
    assertThat(nextReport().wantsTime()).isFalse();
    fixture.pass(25 * SECOND);
    assertThat(fixture.take(Report.class)).last().matches(Report::wantsTime);

    fixture.pass(10 * SECOND);
    assertThat(fixture.take()).extracting(Sent::to).contains(OTHER_RELAY);
  }

  @Test
  void aSlowRoundTripIsNotSettledFor() {
    fixture.pass(21 * SECOND);
    fixture.take();
    assertThat(nextReport().wantsTime()).isTrue();
    fixture.roundTripUs = 40 * MS;
    fixture.order(1);

    fixture.pass(6 * SECOND);
    assertThat(fixture.take(Report.class)).anyMatch(Report::wantsTime);
  }

  @Test
  void afterAStepOfTheClockItVouchesForNothingUntilItIsToldTheTime() {
    fixture.clock.wallErrorUs = 700 * MS;
    fixture.passBeat();
    assertThat(fixture.take()).isNotEmpty().allMatch(sent -> sent.datagram() instanceof Hello);

    fixture.order(1);
    fixture.take();
    long beatUs = fixture.nextBeatUs();
    assertThat(nextReport().instantUs()).isEqualTo(beatUs);
  }

  @Test
  void aStepIsNoticedBeforeTheBeatAndDoesNotDelayItsReport() {
    long beatUs = fixture.nextBeatUs();
    fixture.clock.wallErrorUs = 700 * MS;
    fixture.pass(beatUs - 100 * MS - fixture.clock.trueUs);
    assertThat(fixture.take(Hello.class)).isNotEmpty();

    fixture.order(1);
    assertThat(nextReport().instantUs()).isEqualTo(beatUs);
  }

  @Test
  void afterItsHostSleptItDoesNotMistakeAnOlderValueForTheOneItSleptWith() {
    fixture.pass(200 * MS);
    fixture.load.set(500);
    long asleepUs = fixture.clock.trueUs + 100 * MS;
    fixture.clock.trueUs += 300 * MS;
    fixture.deliver(RELAY, new ReportRequest("s1", asleepUs, false));
    fixture.order(1);

    Reading reading = load(onlyReport());
    assertThat(500.0).isBetween(reading.lo(), reading.hi());
  }

  @Test
  void aNewLeaseMovesItsBeats() {
    fixture.timetable = new Timetable(10 * SECOND);
    fixture.order(1);
    long beatUs = fixture.nextBeatUs();

    assertThat(nextReport().instantUs()).isEqualTo(beatUs);
  }

  @Test
  void whenLeavingItReportsUntilItIsOffTheRoster() {
    fixture.source.leave();
    assertThat(nextReport()).matches(Report::leaving).matches(report -> load(report).isKnown());
    fixture.order(1);
    assertThat(fixture.source.isEnrolled()).isTrue();

    fixture.enrolled = false;
    fixture.order(1);
    assertThat(fixture.source.isEnrolled()).isFalse();
  }

  private Report nextReport() {
    fixture.passBeat();
    return onlyReport();
  }

  private Report onlyReport() {
    List<Report> reports = fixture.take(Report.class);
    assertThat(reports).hasSize(1);
    return reports.get(0);
  }

  private static Reading load(Report report) {
    return report.readings().get(0);
  }
}
