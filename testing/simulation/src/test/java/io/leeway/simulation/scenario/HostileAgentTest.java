package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Moves;
import io.leeway.link.evidence.Digest;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Network;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One agent holds a valid key and misuses it. Its neighbours in the zone must not be affected. */
class HostileAgentTest {
  private static final int BEATS = 10;
  private static final int ANSWERS_PER_BEAT = 4;

  private final ScenarioCluster scene = new ScenarioCluster();
  private SourceHost hostile = scene.startRun("a0", "a", 0);
  private int runs;

  @BeforeEach
  void watchTheNeighbours() {
    scene.put("neighbours", "sum(load{id=~\"a1|a2\"}) within 20% every 450ms");
    scene.run(3 * ScenarioCluster.BEAT_US);
  }

  @Test
  void anAgentThatKeepsChangingItsLabelsCostsItsNeighboursNoAnswer() {
    scene.world.timeline().every(ScenarioCluster.BEAT_US, this::restartWithOtherLabels);

    assertNeighboursAreAnswered();
    Zone zone = requireNonNull(scene.catalog().rosters().zoneNamed("a"));
    assertThat(zone.members().iterator().next().label("run")).isIn("r" + runs, "r" + (runs - 1));
  }

  @Test
  void anAgentThatKeepsLeavingAndJoiningCostsItsNeighboursNoAnswer() {
    // It sorts first, so the neighbours' positions change each time.
    scene
        .world
        .timeline()
        .every(2 * ScenarioCluster.BEAT_US, () -> scene.submit(new Command.Retire(List.of("a0"))));

    assertNeighboursAreAnswered();
  }

  @Test
  void reportsOfAbsurdInstantsDrawNoDigests() {
    scene.put("everyone", "sum(load{site=\"a\"}) within 20% every 450ms");
    followEachReportWith(report -> List.of(forInstant(report, Long.MIN_VALUE)));

    int withoutNews =
        countFromRelays(
            message ->
                message instanceof Digest digest && !digest.first() && digest.reports() == 0
                    ? 1
                    : 0);

    assertThat(withoutNews).isZero();
  }

  @Test
  void aFloodOfAlarmsIsNotPassedOn() {
    // From before the source was enrolled, so that none makes a notice.
    TimeInterval when = new TimeInterval(0, 0);
    followEachReportWith(
        report ->
            Collections.nCopies(100, new Move("a0", report.incarnation(), 0, 100, when, true)));

    int passedOn =
        countFromRelays(message -> message instanceof Moves moves ? moves.sources().size() : 0);

    assertThat(passedOn).isBetween(1, 3 * BEATS);
  }

  @Test
  void aFloodOfValidDatagramsIsMostlyIgnored() {
    int flood = 20_000;
    followEachReportWith(
        report -> runs++ == 0 ? Collections.<Datagram>nCopies(flood, hello(report)) : List.of());
    scene.put("everyone", "sum(load{site=\"a\"}) within 20%");

    assertThat(countFromRelays(message -> message instanceof Order ? 1 : 0)).isLessThan(flood / 5);
  }

  @Test
  void anAgentCannotTakeAnothersIdAsItsInstance() {
    Member claiming = new Member("a0", new TreeMap<>(Map.of("instance", "b1")));

    assertThat(claiming.label("instance")).isEqualTo("a0");
  }

  @Test
  void anAgentThatNeverAnswersDoesNotUseUpTheRequestsForLostReports() {
    scene.put("everyone", "sum(load{site=\"a\"}) within 20% every 225ms");
    scene
        .world
        .network()
        .corrupt(hostile, sent -> List.of(sent instanceof Report report ? hello(report) : sent));
    Set<Long> lostOnce = new HashSet<>();
    scene
        .world
        .network()
        .corrupt(
            scene.source("a1"),
            sent ->
                sent instanceof Report report && lostOnce.add(report.instantUs())
                    ? List.of()
                    : List.of(sent));

    assertNeighboursAreAnswered();
  }

  private void restartWithOtherLabels() {
    hostile.kill();
    hostile = scene.startRun("a0", "a", ++runs);
  }

  private void followEachReportWith(Function<Report, List<Datagram>> extras) {
    Network.Lie lie =
        sent -> {
          List<MessageCodec.Message> all = new ArrayList<>(List.of(sent));
          if (sent instanceof Report report) {
            all.addAll(extras.apply(report));
          }
          return all;
        };
    scene.world.network().corrupt(hostile, lie);
  }

  /** Adds up what the zone's relays send while the neighbours are watched. */
  private int countFromRelays(ToIntFunction<MessageCodec.Message> weight) {
    AtomicInteger count = new AtomicInteger();
    Wiretap tap =
        new Wiretap() {
          @Override
          public void onSent(Host from, Host to, MessageCodec.Message message) {
            if (from instanceof RelayHost relay && relay.zone().equals("a")) {
              count.addAndGet(weight.applyAsInt(message));
            }
          }
        };
    scene.world.network().tap(tap);
    assertNeighboursAreAnswered();
    return count.get();
  }

  private void assertNeighboursAreAnswered() {
    Host asked = scene.world.coordinators().get(0);
    long fromUs = scene.nowUs();
    long untilUs = fromUs + BEATS * ScenarioCluster.BEAT_US;
    // A beat longer, so that the answer for the last instant has time to come.
    assertThat(scene.run((BEATS + 1) * ScenarioCluster.BEAT_US))
        .filteredOn(told -> told.answer().timestampUs() > fromUs)
        .filteredOn(told -> told.answer().timestampUs() <= untilUs)
        .filteredOn(told -> told.by() == asked && told.answer().query().equals("neighbours"))
        .extracting(told -> told.answer().status())
        .containsOnly(Status.BOUNDED)
        .hasSize(BEATS * ANSWERS_PER_BEAT);
  }

  private Hello hello(Report report) {
    return new Hello(
        "a0",
        report.incarnation(),
        report.sentAtUs(),
        false,
        hostile.config().labels(),
        List.of("load"));
  }

  private static Report forInstant(Report report, long instantUs) {
    return new Report(
        report.source(),
        report.incarnation(),
        report.sentAtUs(),
        instantUs,
        report.orderId(),
        false,
        false,
        report.readings());
  }
}
