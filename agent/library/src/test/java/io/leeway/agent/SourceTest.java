package io.leeway.agent;

import static io.leeway.agent.SourceFixture.MS;
import static io.leeway.agent.SourceFixture.OTHER_RELAY;
import static io.leeway.agent.SourceFixture.RELAY;
import static io.leeway.agent.SourceFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceFixture.Sent;
import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Exchanges between a source and its relays. Each starts with it enrolled, and its load at 100. */
class SourceTest {
  private final SourceFixture scene = new SourceFixture();

  @BeforeEach
  void enrol() {
    scene.load.set(100);
    scene.order(1, within(5), within(5));
    scene.passBeat();
    scene.take();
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

  @Test
  void howeverItsValueMovesItSendsOneReportABeat() {
    for (int change = 0; change < 90; change++) {
      scene.load.set(change * 1_000);
      scene.pass(200 * MS);
    }
    assertThat(scene.take()).hasSize(10).allMatch(sent -> sent.datagram() instanceof Report);
  }

  @Test
  void aReportIsOfTheBeatAndNotOfWhenItIsSent() {
    long beatUs = scene.nextBeatUs();
    scene.pass(beatUs + 4 * MS - scene.clock.trueUs);
    assertThat(scene.take()).isEmpty();
    scene.load.set(900);
    scene.pass(Timetable.SPREAD_US);

    Report report = onlyReport();
    assertThat(report.instantUs()).isEqualTo(beatUs);
    assertThat(report.readings())
        .containsExactly(new Reading(100, 100, 95, 105, Float.NaN, Float.NaN), Reading.UNKNOWN);
  }

  @Test
  void aChangeTooCloseToTheBeatToPlaceIsReportedAsBothValues() {
    scene.pass(scene.nextBeatUs() + MS / 2 - scene.clock.trueUs);
    scene.load.set(200);
    scene.pass(100 * MS);

    assertThat(load(onlyReport()))
        .extracting(Reading::lo, Reading::hi)
        .containsExactly(100.0, 200.0);
  }

  @Test
  void aClearedGaugeIsUnknownAndNotFrozen() {
    scene.load.clear();
    assertThat(load(nextReport())).isEqualTo(Reading.UNKNOWN);
  }

  @Test
  void aLostOrderShowsInTheNextReport() {
    Order lost = scene.writeOrder(2, within(1), within(1));
    Report before = nextReport();
    assertThat(before.orderId()).isEqualTo(1);
    assertThat(load(before).filterHi()).isEqualTo(105);

    scene.deliver(RELAY, lost);
    Report after = nextReport();
    assertThat(after.orderId()).isEqualTo(2);
    assertThat(load(after).filterHi()).isEqualTo(101);
  }

  @Test
  void anOvertakenOrderIsOwnedUpTo() {
    Order slow = scene.writeOrder(2, within(1), within(1));
    scene.order(3, within(2), within(2));
    scene.deliver(RELAY, slow);

    Report report = nextReport();
    assertThat(report.orderId()).isEqualTo(2);
    assertThat(load(report).filterHi()).isEqualTo(101);
  }

  @Test
  void anOrderForAnEarlierIncarnationIsIgnored() {
    Order order = scene.writeOrder(2, within(1), within(1));
    scene.deliver(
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
    scene.load.set(500);
    scene.pass(50 * MS);
    scene.deliver(RELAY, new ReportRequest("s1", lost.instantUs(), false));

    assertThat(onlyReport().readings()).isEqualTo(lost.readings());
  }

  @Test
  void anAskForTheFutureWaitsUntilThatHasCertainlyPassed() {
    scene.deliver(RELAY, new ReportRequest("s1", scene.clock.trueUs + 300 * MS, false));
    scene.pass(200 * MS);
    scene.load.set(500);
    scene.pass(100 * MS);
    assertThat(scene.take()).isEmpty();

    scene.pass(5 * MS);
    assertThat(load(onlyReport()).lo()).isEqualTo(500);
  }

  @Test
  void anAskThatCrossedItsAnswerIsNotAnsweredTwice() {
    ReportRequest ask = new ReportRequest("s1", scene.clock.trueUs - 10 * MS, false);
    scene.deliver(RELAY, ask);
    scene.deliver(RELAY, ask);
    assertThat(scene.take()).hasSize(1);

    scene.pass(40 * MS);
    scene.deliver(RELAY, ask);
    assertThat(scene.take()).hasSize(1);
  }

  @Test
  void aRelayThatTakesOverGetsAHelloAReportAndAllThatFollows() {
    scene.deliver(OTHER_RELAY, new ReportRequest("s1", scene.clock.trueUs - 100 * MS, true));
    scene.passBeat();

    List<Sent> sent = scene.take();
    assertThat(sent).extracting(Sent::to).containsOnly(OTHER_RELAY);
    assertThat(sent)
        .extracting(Sent::datagram)
        .hasExactlyElementsOfTypes(Hello.class, Report.class, Report.class);
  }

  @Test
  void toldThatItsRelayOnlyStandsByItGreetsTheOthers() {
    scene.deliver(RELAY, new StandbyReply("s1"));
    assertThat(scene.take()).extracting(Sent::to).contains(OTHER_RELAY);
  }

  @Test
  void withNoWordFromItsRelayItAsksTheTimeAndThenTriesTheOther() {
    assertThat(nextReport().wantsTime()).isFalse();
    scene.pass(25 * SECOND);
    assertThat(scene.take(Report.class)).last().matches(Report::wantsTime);

    scene.pass(10 * SECOND);
    assertThat(scene.take()).extracting(Sent::to).contains(OTHER_RELAY);
  }

  @Test
  void aSlowRoundTripIsNotSettledFor() {
    scene.pass(21 * SECOND);
    scene.take();
    assertThat(nextReport().wantsTime()).isTrue();
    scene.roundTripUs = 40 * MS;
    scene.order(1);

    scene.pass(6 * SECOND);
    assertThat(scene.take(Report.class)).anyMatch(Report::wantsTime);
  }

  @Test
  void afterAStepOfTheClockItVouchesForNothingUntilItIsToldTheTime() {
    scene.clock.wallErrorUs = 700 * MS;
    scene.passBeat();
    assertThat(scene.take()).isNotEmpty().allMatch(sent -> sent.datagram() instanceof Hello);

    scene.order(1);
    scene.take();
    long beatUs = scene.nextBeatUs();
    assertThat(nextReport().instantUs()).isEqualTo(beatUs);
  }

  @Test
  void aStepIsNoticedBeforeTheBeatAndDoesNotDelayItsReport() {
    long beatUs = scene.nextBeatUs();
    scene.clock.wallErrorUs = 700 * MS;
    scene.pass(beatUs - 100 * MS - scene.clock.trueUs);
    assertThat(scene.take(Hello.class)).isNotEmpty();

    scene.order(1);
    assertThat(nextReport().instantUs()).isEqualTo(beatUs);
  }

  @Test
  void afterItsHostSleptItDoesNotMistakeAnOlderValueForTheOneItSleptWith() {
    scene.pass(200 * MS);
    scene.load.set(500);
    long asleepUs = scene.clock.trueUs + 100 * MS;
    scene.clock.trueUs += 300 * MS;
    scene.deliver(RELAY, new ReportRequest("s1", asleepUs, false));
    scene.order(1);

    Reading reading = load(onlyReport());
    assertThat(500.0).isBetween(reading.lo(), reading.hi());
  }

  @Test
  void aNewLeaseMovesItsBeats() {
    scene.timetable = new Timetable(10 * SECOND);
    scene.order(1);
    long beatUs = scene.nextBeatUs();

    assertThat(nextReport().instantUs()).isEqualTo(beatUs);
  }

  @Test
  void whenLeavingItReportsUntilItIsOffTheRoster() {
    scene.source.leave();
    assertThat(nextReport()).matches(Report::leaving).matches(report -> load(report).isKnown());
    scene.order(1);
    assertThat(scene.source.isEnrolled()).isTrue();

    scene.enrolled = false;
    scene.order(1);
    assertThat(scene.source.isEnrolled()).isFalse();
  }

  private Report nextReport() {
    scene.passBeat();
    return onlyReport();
  }

  private Report onlyReport() {
    List<Report> reports = scene.take(Report.class);
    assertThat(reports).hasSize(1);
    return reports.get(0);
  }

  private static Reading load(Report report) {
    return report.readings().get(0);
  }

  private static FilterRule within(float amount) {
    return FilterRule.ofReach(new HalfWidth(amount, false));
  }
}
