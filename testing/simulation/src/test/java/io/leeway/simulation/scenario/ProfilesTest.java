package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.link.HeardProfiles;
import io.leeway.link.Heartbeat;
import io.leeway.link.RunRecords;
import io.leeway.model.profile.Holding;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.MetricList;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.ProfilePart;
import io.leeway.protocol.datagram.ProfileRequest;
import io.leeway.protocol.profile.Profile;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Network;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** How the names of servers' metrics reach the catalog, and how long they stay there. */
class ProfilesTest {
  private static final int BEATS_IN_15_MINUTES = 500;

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost db = fleet.addServer("db", "ams");
  private final SourceHost web = fleet.addServer("web", "ams");

  @Test
  void aHolderHasTheMetricInAJobThatPassesTheSelector() {
    fleet.show(db, "running", "job", Map.of("db", 1.0));
    fleet.show(web, "running", "job", Map.of("web", 1.0));
    fleet.addServerWithOnly("running", "bare", "ams");
    fleet.runBeats(8);

    assertThat(holdersOf("sum(running)")).containsExactly("bare", "db", "web");
    assertThat(holdersOf("sum(running{job=~\"d.*\", disk=\"a\"})")).containsExactly("bare", "db");
    assertThat(holdersOf("sum(other or running{job=\"web\"})")).containsExactly("bare", "web");
    assertThat(holdersOf("sum(other * running)")).isEmpty();
    assertThat(sorted("sum(other)", Holding::unprofiled)).isEmpty();
  }

  @Test
  void aDeadServersNamesOutlastARestartOfEverything() {
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(8);
    db.kill();
    fleet.world.relaysOf("ams").forEach(RelayHost::kill);
    fleet.world.coordinators().forEach(CoordinatorHost::kill);
    fleet.world.relaysOf("ams").forEach(RelayHost::start);
    fleet.world.coordinators().forEach(CoordinatorHost::start);
    fleet.runBeats(2 * BEATS_IN_15_MINUTES);

    assertThat(holdersOf("sum(lag)")).containsExactly("db");
  }

  @Test
  void aNameIsForgottenAfterFifteenMinutesInServiceWithoutIt() {
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.show(web, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(8);
    fleet.show(db, "other", "job", Map.of("db", 1.0));
    fleet.show(web, "other", "job", Map.of("db", 1.0));
    fleet.submit(new FleetChange.StartMaintenance("work", List.of("db"), null, 3_600_000_000L, ""));

    fleet.runBeats(BEATS_IN_15_MINUTES - 5);
    assertThat(holdersOf("sum(lag)")).isEmpty();
    assertThat(sorted("sum(lag)", Holding::former)).containsExactly("db", "web");
    fleet.runBeats(10);
    assertThat(sorted("sum(lag)", Holding::former)).containsExactly("db");
  }

  @Test
  void aRetiredServersProfileGoes() {
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(8);
    db.kill();
    fleet.submit(new Command.Retire(List.of("db")));
    fleet.runBeats(20);

    assertThat(catalog().profiles().of(zone()).byServer()).containsOnlyKeys("web");
    assertThat(catalog().profiles().distinct()).hasSize(1);
  }

  @Test
  void unlessItOutlastedAServerInMaintenanceAndOnlyWhileThatLasts() {
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.show(web, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(8);
    fleet.submit(new FleetChange.StartMaintenance("w", List.of("web"), null, 1_200_000_000L, ""));
    fleet.runBeats(4);
    db.kill();
    fleet.submit(new Command.Retire(List.of("db")));

    fleet.runBeats(BEATS_IN_15_MINUTES + 20);
    assertThat(catalog().profiles().of(zone()).retired()).containsOnlyKeys("db");
    fleet.runBeats(BEATS_IN_15_MINUTES);
    assertThat(catalog().profiles().of(zone()).byServer()).containsOnlyKeys("web");
  }

  @Test
  void aLabelThatGainsAValueOutOfTurnMayHaveAnyUntilItHasSettled() {
    fleet.show(db, "lag", "queue", Map.of("first", 1.0));
    fleet.runBeats(110);
    fleet.show(db, "lag", "queue", Map.of("second", 1.0));
    fleet.runBeats(4);
    assertThat(queuesOfDb()).containsExactly("second");

    fleet.show(db, "lag", "queue", Map.of("third", 1.0));
    fleet.runBeats(4);
    assertThat(queuesOfDb()).isNull();
    fleet.runBeats(100);
    assertThat(queuesOfDb()).containsExactly("third");
  }

  private @Nullable Set<String> queuesOfDb() {
    Profile listed = requireNonNull(catalog().profiles().of(zone()).of("db")).listed();
    return listed.jobs().get(0).valuesOf("lag", "queue");
  }

  @Test
  void valuesOfLabelsThatKeepChangingAreSentOnceInAHundredBeats() {
    List<ProfilePart> sent = new ArrayList<>();
    fleet.show(db, "lag", "queue", Map.of("first", 1.0));
    fleet.runBeats(8);
    fleet
        .world
        .network()
        .corrupt(
            db,
            message -> {
              if (message instanceof ProfilePart part) {
                sent.add(part);
              }
              return List.of(message);
            });
    for (int beat = 0; beat < 150; beat++) {
      fleet.show(db, "lag", "queue", Map.of("q" + beat, 1.0));
      fleet.runBeats(1);
    }

    assertThat(sent).hasSize(2);
  }

  /** Here the relay never takes the first profile, and the agent is told that it has. */
  @Test
  void aRelayThatHasLostAnAcknowledgedProfileAsksForItAgain() {
    List<ProfilePart> lost = new ArrayList<>();
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    fleet
        .world
        .network()
        .corrupt(
            db,
            message ->
                message instanceof ProfilePart part && !isAcknowledged.get() && lost.add(part)
                    ? List.of()
                    : List.of(message));
    Network.Lie acknowledging =
        message ->
            message instanceof Order order
                    && order.source().equals("db")
                    && !lost.isEmpty()
                    && !isAcknowledged.getAndSet(true)
                ? List.of(message, new ProfileRequest("db", lost.get(lost.size() - 1).key(), 1))
                : List.of(message);
    fleet
        .world
        .relaysOf("ams")
        .forEach(relay -> fleet.world.network().corrupt(relay, acknowledging));
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(14);

    assertThat(isAcknowledged).isTrue();
    assertThat(holdersOf("sum(lag)")).containsExactly("db");
  }

  /**
   * An owner discards the profile of a server that its latest roster lacks. The server may be back
   * before the relay has seen it leave.
   */
  @Test
  void aDiscardedProfileIsToldAgainWhenItsServerIsRecorded() {
    Network network = fleet.world.network();
    AtomicBoolean isRecorded = new AtomicBoolean();
    Network.Lie discarding =
        message ->
            message instanceof HeardProfiles && !isRecorded.get() ? List.of() : List.of(message);
    fleet.world.relaysOf("ams").forEach(relay -> network.corrupt(relay, discarding));
    List<RunRecords> records = new ArrayList<>();
    Network.Lie recordingAgain =
        message -> {
          if (message instanceof RunRecords told && !told.whole()) {
            records.add(told);
          } else if (message instanceof Heartbeat && isRecorded.get()) {
            return Stream.concat(Stream.of(message), records.stream()).toList();
          }
          return List.of(message);
        };
    fleet.world.coordinators().forEach(host -> network.corrupt(host, recordingAgain));
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(8);
    assertThat(holdersOf("sum(lag)")).isEmpty();

    isRecorded.set(true);
    fleet.runBeats(8);

    assertThat(holdersOf("sum(lag)")).containsExactly("db");
  }

  @Test
  void aLongListArrivesThoughDatagramsAreLostAndThenNothingIsSent() {
    List<ProfilePart> sent = new ArrayList<>();
    fleet
        .world
        .network()
        .corrupt(
            db,
            message ->
                message instanceof ProfilePart part && sent.add(part) && sent.size() % 3 == 0
                    ? List.of()
                    : List.of(message));
    fleet.show(db, pageOf(2_000));
    fleet.runBeats(20);
    assertThat(holdersOf("sum(m1999)")).containsExactly("db");

    sent.clear();
    Object stored = catalog().profiles().of(zone());
    long version = catalog().rosters().latest().version();
    fleet.runBeats(100);
    assertThat(sent).isEmpty();
    assertThat(catalog().profiles().of(zone())).isSameAs(stored);

    fleet.show(db, pageOf(2_001));
    fleet.runBeats(20);
    assertThat(holdersOf("sum(m2000)")).containsExactly("db");
    assertThat(catalog().rosters().latest().version()).isEqualTo(version);
  }

  @Test
  void aServerWithTooManyNamesHasNoProfile() {
    fleet.show(db, pageOf(9_000));
    fleet.runBeats(8);

    assertThat(holdersOf("sum(m1)")).isEmpty();
    assertThat(sorted("sum(m1)", Holding::unprofiled)).containsExactly("db");
  }

  @Test
  void anAgentOfVersion11HoldsItsMetricsUnderAnyJob() {
    Set<String> names = IntStream.range(0, 600).mapToObj(n -> "m" + n).collect(Collectors.toSet());
    fleet
        .world
        .network()
        .corrupt(
            db,
            message ->
                message instanceof ProfilePart
                    ? List.copyOf(MetricList.of("db", names))
                    : List.of(message));
    fleet.runBeats(8);

    assertThat(holdersOf("sum(m599{job=\"any\"})")).containsExactly("db");
    assertThat(holdersOf("sum(m600)")).isEmpty();
  }

  @Test
  void aServerThatComesBackWithoutInputsHoldsNothing() {
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(8);
    db.kill();
    fleet.addServerWithOnly("load", "db", "ams");
    fleet.runBeats(12);

    assertThat(holdersOf("sum(lag)")).isEmpty();
  }

  @Test
  void aNameThatCameDuringAnOutageIsKnownSoonAfterIt() {
    fleet.runBeats(8);
    boolean[] isCut = {true};
    fleet.world.network().corrupt(db, message -> isCut[0] ? List.of() : List.of(message));
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(12);
    isCut[0] = false;
    fleet.runBeats(4);

    assertThat(holdersOf("sum(lag)")).containsExactly("db");
  }

  @Test
  void aServerHasItsOwnProfileAgainOnceItsTwinHasGone() {
    fleet.show(db, "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(8);
    SourceHost twin = fleet.world.addSource("twin", db.config());
    twin.addInput();
    twin.start();
    fleet.show(twin, "other", "job", Map.of("db", 1.0));
    fleet.runBeats(8);
    twin.kill();
    fleet.runBeats(30);

    assertThat(holdersOf("sum(lag)")).containsExactly("db");
    assertThat(holdersOf("sum(other)")).isEmpty();
  }

  @Test
  void aServerThatComesBackWithInputsHoldsTheirMetrics() {
    SourceHost bare = fleet.addServerWithOnly("load", "bare", "ams");
    fleet.runBeats(8);
    bare.kill();
    fleet.show(fleet.addServer("bare", "ams"), "lag", "job", Map.of("db", 1.0));
    fleet.runBeats(12);

    assertThat(holdersOf("sum(lag)")).containsExactly("bare");
  }

  private static Scrape pageOf(int metrics) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    IntStream.range(0, metrics).forEach(n -> page.add("m" + n, Labels.NONE, 1));
    return page.build();
  }

  private List<String> holdersOf(String query) {
    return sorted(query, Holding::holders);
  }

  private List<String> sorted(String query, Function<Holding, BitSet> part) {
    SoughtSeries sought = SoughtSeries.of(Query.parseQuestion(query).expression().terms().get(0));
    return part.apply(catalog().profiles().of(zone()).holdersOf(sought, zone())).stream()
        .mapToObj(position -> zone().member(position).id())
        .sorted()
        .toList();
  }

  private Zone zone() {
    return requireNonNull(catalog().rosters().zoneNamed("ams"));
  }

  private Catalog catalog() {
    return fleet.world.coordinators().get(0).coordinatorApi().catalog();
  }
}
