package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead server counts as it last reported, for as long as its relay or its owner is left. */
class LastReportsTest {
  private final ExporterFleet fleet = new ExporterFleet(3);
  private final RelayHost first = fleet.world.addRelay("ams", OptionalLong.empty());
  private final RelayHost second = fleet.world.addRelay("ams", OptionalLong.empty());
  private final SourceHost culprit = server("culprit", 95);
  private final SourceHost other = server("other", 50);

  @ParameterizedTest
  @CsvSource({"50, 0", "99, 1"})
  void throughARollingRestartOfEverything(double last, int open) {
    startIncident();
    dieAt(last);
    for (int round = 0; round < 2; round++) {
      fleet.world.relays().forEach(this::restart);
      fleet.world.coordinators().forEach(this::restart);
    }

    assertThat(pagesAfterRecovery()).isEqualTo(open);
  }

  @ParameterizedTest
  @CsvSource({"50, 0", "99, 1"})
  void throughALongOutageOfEveryCoordinator(double last, int open) {
    startIncident();
    dieAt(last);
    fleet.world.coordinators().forEach(Host::kill);
    fleet.runBeats(40);
    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(5);

    assertThat(pagesAfterRecovery()).isEqualTo(open);
  }

  @ParameterizedTest
  @CsvSource({"50, 0", "99, 1"})
  void ifItDiesWhileNoCoordinatorRuns(double last, int open) {
    startIncident();
    show(other, last);
    fleet.runBeats(2);
    fleet.world.coordinators().forEach(Host::kill);
    fleet.runBeats(2);
    other.kill();
    fleet.runBeats(2);
    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(5);

    assertThat(pagesAfterRecovery()).isEqualTo(open);
  }

  @ParameterizedTest
  @CsvSource({"50, 0", "99, 1"})
  void throughACutFromItsOwnerWhileItsPartnerIsDead(double last, int open) {
    startIncident();
    second.kill();
    show(other, last);
    fleet.runBeats(4);
    Runnable mend =
        fleet
            .world
            .network()
            .impair((from, to) -> from instanceof CoordinatorHost && to == first, Conditions.CUT);
    fleet.runBeats(1);
    other.kill();
    fleet.runBeats(1);
    mend.run();
    fleet.runBeats(5);

    assertThat(pagesAfterRecovery()).isEqualTo(open);
  }

  /** A coordinator begins its first beat under an empty roster, before it has read the catalog. */
  @Test
  void throughARestartOfEveryCoordinatorAtAnyPartOfABeat() {
    startIncident();
    dieAt(50);
    fleet.world.log().impair((host, way) -> true, Conditions.delayed(50_000, 0));
    for (long afterUs = 0; afterUs < 1_800_000; afterUs += 100_000) {
      fleet.world.coordinators().forEach(Host::kill);
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + afterUs);
      fleet.world.coordinators().forEach(Host::start);
      fleet.runBeats(6);
    }

    assertThat(pagesAfterRecovery()).isZero();
  }

  @Test
  void itHoldsThePageOnceRelaysAndCoordinatorsAreLostTogether() {
    startIncident();
    dieAt(50);
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.relays().forEach(Host::kill);
    fleet.world.relays().forEach(Host::start);
    fleet.world.coordinators().forEach(Host::start);

    assertThat(pagesAfterRecovery()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dies", "restarts", "lives"})
  void aRelaysOldValueEndsNoPageIfItsPartnerHeardOnlyThatServer(String partner) {
    List<SourceHost> near = List.of(culprit, server("a", 50), server("b", 50));
    first.start();
    fleet.put("q", "max(temp) > 80 tolerate 3 missing");
    second.start();
    fleet.runBeats(6);
    Runnable mend =
        fleet
            .world
            .network()
            .impair(
                (from, to) ->
                    (from == first && !near.contains(to))
                        || (to == first && !near.contains(from))
                        || (from == second && near.contains(to))
                        || (to == second && near.contains(from)),
                Conditions.CUT);
    show(other, 99);
    fleet.runBeats(8);
    assertThat(fleet.latest("q").missingSources()).containsOnly("culprit", "a", "b");

    other.kill();
    if (!partner.equals("lives")) {
      second.kill();
    }
    if (partner.equals("restarts")) {
      second.start();
    }
    mend.run();
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);

    assertThat(pagesAfterRecovery()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"50, 99, 1", "99, 50, 0"})
  void aRefilledValueGivesWayToALaterOne(double earlier, double later, int open) {
    startIncident();
    show(other, earlier);
    fleet.runBeats(2);
    Runnable mend = fleet.world.network().impair((from, to) -> from == other, Conditions.CUT);
    fleet.runBeats(3);
    fleet.world.relays().forEach(this::restart);
    show(other, later);
    mend.run();
    fleet.runBeats(10);
    assertThat(fleet.latest("q").missing()).isZero();
    other.kill();
    fleet.runBeats(2);

    assertThat(pagesAfterRecovery()).isEqualTo(open);
  }

  @Test
  void soDoesACrowdThatDiesAtOnce() {
    List<SourceHost> crowd = IntStream.range(0, 40).mapToObj(n -> server("s" + n, 0)).toList();
    Map<String, Double> parts =
        IntStream.range(0, 100).boxed().collect(Collectors.toMap(n -> "part" + n, n -> 1.0));
    crowd.forEach(server -> fleet.show(server, "temp", "part", parts));
    startIncident("max by (part) (temp) > 80 tolerate 45 missing");
    crowd.forEach(Host::kill);
    fleet.runBeats(3);
    for (CoordinatorHost host : fleet.world.coordinators()) {
      restart(host);
    }

    assertThat(pagesAfterRecovery()).isZero();
  }

  private void startIncident() {
    startIncident("max(temp) > 80 tolerate 1 missing");
  }

  private void startIncident(String rule) {
    first.start();
    second.start();
    server("well", 50);
    fleet.put("q", rule);
    fleet.runBeats(6);
    assertThat(fleet.activePages("q")).hasSize(1);
  }

  private void dieAt(double last) {
    show(other, last);
    fleet.runBeats(2);
    other.kill();
    fleet.runBeats(2);
  }

  private int pagesAfterRecovery() {
    show(culprit, 50);
    fleet.runBeats(15);
    return fleet.activePages("q").size();
  }

  private void restart(Host host) {
    host.kill();
    fleet.runBeats(3);
    host.start();
    fleet.runBeats(6);
  }

  private SourceHost server(String id, double value) {
    SourceHost server = fleet.addServer(id, "ams", config -> config.relay(second.address()));
    show(server, value);
    return server;
  }

  private void show(SourceHost server, double value) {
    fleet.show(server, "temp", "part", Map.of("cpu", value));
  }
}
