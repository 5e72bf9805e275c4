package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.evidence.ReportChanges;
import io.leeway.link.Assignment;
import io.leeway.link.ShortAssignment;
import io.leeway.link.evidence.LastReport;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many servers fall silent at once, while their relays still run. */
class MassSilenceTest implements Wiretap {
  private static final long MEGABYTE = 1 << 20;

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final List<SourceHost> lost = new ArrayList<>();
  private int assignments;

  /** By sender, the weight of the last reports that it has sent its peer on its latest link. */
  private final Map<Host, Long> weights = new HashMap<>();

  private final Map<String, LastReport> reports = new HashMap<>();

  /** Bug 3560. */
  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, 550_000, 700_000, 900_000, 1_200_000, 1_500_000})
  void aSilentZoneKeepsItsSessionUntilAndAfterItsServersReturn(long returnAfterUs) {
    addSite("dark", 5, 1);
    start();

    Runnable mend = cut(null);
    assertThat(fleet.answers("lit", 12)).allMatch(answer -> answer.mayBeActedOn());
    assertThat(fleet.latest("all").missing()).isEqualTo(5);
    assertThat(fleet.activePages("silent")).hasSize(5);
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + returnAfterUs);
    mend.run();
    fleet.runBeats(3);

    assertThat(fleet.latest("all").missing()).isZero();
    fleet.runBeats(3);
    assertThat(assignments).isZero();
  }

  /** A relay takes longer over the digest that has all its last reports. */
  @Test
  void aLateDigestOfASilentZoneChangesNoRelay() {
    addSite("dark", 5, 1);
    start();
    RelayHost active = fleet.world.relaysOf("dark").get(0);

    cut(null);
    Runnable mend =
        fleet
            .world
            .network()
            .impair((from, to) -> from == active, Conditions.delayed(1_000_000, 0));
    fleet.runBeats(1);
    mend.run();
    fleet.runBeats(4);

    assertThat(fleet.latest("all").missing()).isEqualTo(5);
    assertThat(assignments).isZero();
  }

  @Test
  void whatAStandbyHeardBeforeTheSilenceChangesNoRelay() {
    addSite("dark", 5, 1);
    start();
    List<SourceHost> some = lost.subList(0, 3);
    RelayHost active = fleet.world.relaysOf("dark").get(0);
    Runnable mend =
        fleet
            .world
            .network()
            .impair((from, to) -> some.contains(from) && to == active, Conditions.CUT);
    fleet.runBeats(1);
    mend.run();
    fleet.runBeats(5);

    cut(null);
    fleet.runBeats(4);

    assertThat(assignments).isZero();
  }

  @Test
  void aRelayThatAloneHearsNobodyIsReplacedBeforeTheNextBeat() {
    addSite("dark", 5, 1);
    start();

    cut(fleet.world.relaysOf("dark").get(0));
    fleet.runBeats(1);

    assertThat(fleet.latest("all").missing()).isEqualTo(5);
    assertThat(assignments).isPositive();
    fleet.runBeats(2);
    assertThat(fleet.latest("all").missing()).isZero();
  }

  @Test
  void serversThatReturnOnlyToTheStandbyAreCountedWithinFourBeats() {
    addSite("dark", 5, 1);
    start();
    Runnable mend = cut(null);
    fleet.runBeats(12);

    cut(fleet.world.relaysOf("dark").get(0));
    mend.run();
    fleet.runBeats(4);

    assertThat(fleet.latest("all").missing()).isZero();
  }

  /** Bug 3561. */
  @Test
  void theLastReportsOfManyZonesReachAPeerAtAPaceAndSoDoThoseOfAGreeting() {
    IntStream.range(0, 16).forEach(site -> addSite("dark" + site, 20, 100));
    IntStream.range(2, 6)
        .forEach(
            n -> fleet.put("q" + n, "sum by (part) (clamp_max(temp, %d)) within 1%%".formatted(n)));
    start();

    cut(null);
    assertReportsArePaced();

    CoordinatorHost peer = fleet.world.coordinators().get(1);
    peer.kill();
    fleet.runBeats(12);
    reports.clear();
    peer.start();
    assertReportsArePaced();
  }

  private void assertReportsArePaced() {
    for (int beat = 0; beat < 10; beat++) {
      weights.clear();
      fleet.runBeats(1);
      assertThat(weights.values()).allMatch(weight -> weight < 4.3 * MEGABYTE);
    }
    assertThat(reports.values()).hasSameSizeAs(lost).allMatch(LastReport::hasValues);
    assertThat(reports.values().stream().mapToLong(LastReport::weight).sum())
        .isGreaterThan(10 * MEGABYTE);
    assertThat(fleet.latest("lit").mayBeActedOn()).isTrue();
  }

  @Override
  public void onSent(Host from, Host to, MessageCodec.Message message) {
    if (message instanceof Assignment || message instanceof ShortAssignment) {
      assignments++;
    } else if (message instanceof ReportChanges news) {
      weights.merge(from, news.changes().weight(), (old, more) -> news.first() ? 0 : old + more);
      news.changes().told().forEach(report -> reports.put(report.server(), report));
    }
  }

  private void addSite(String site, int servers, int keys) {
    fleet.world.addRelay(site, OptionalLong.empty()).start();
    RelayHost standby = fleet.world.addRelay(site, OptionalLong.empty());
    Scrape.Builder page = new Scrape.Builder(name -> true);
    page.add("up", Labels.of("job", "node"), 1);
    IntStream.range(0, keys)
        .forEach(n -> page.add("temp", Labels.of("part", "p".repeat(80) + n), 1));
    Scrape parts = page.build();
    for (int n = 0; n < servers; n++) {
      SourceHost server =
          fleet.addServer(site + "-" + n, site, config -> config.relay(standby.address()));
      fleet.show(server, parts);
      lost.add(server);
    }
  }

  private void start() {
    fleet.show(fleet.addServer("lit", "lit"), "temp", "part", Map.of("cpu", 1.0));
    fleet.put("all", "sum by (part) (temp) within 1%");
    fleet.world.relays().stream().filter(relay -> !relay.isRunning()).forEach(Host::start);
    fleet.put("lit", "sum(temp{site=\"lit\"}) within 1%");
    fleet.put("silent", "up == 0 for 0s or silent");
    fleet.runBeats(6);
    fleet.world.network().tap(this);
  }

  /** Cuts the servers off from one relay, or from all if it is null. */
  private Runnable cut(@Nullable RelayHost relay) {
    return fleet
        .world
        .network()
        .impair(
            (from, to) ->
                (lost.contains(from) && (relay == null || to == relay))
                    || (lost.contains(to) && (relay == null || from == relay)),
            Conditions.CUT);
  }
}
