package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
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

/** A relay keeps no more of its zone's reports than its heap allows. */
class RelayMemoryTest {
  private static final int HEAP_BYTES = 1 << 20;
  private static final int SERVERS = 24;
  private static final int KEYS = 20;

  private final ExporterFleet fleet = new ExporterFleet(1);

  @Test
  void largeReportsThatDoNotFitAreOverTheLimitUntilTheyShrinkAndASmallOneIsNot() {
    fleet.world.addRelay("a", OptionalLong.empty(), HEAP_BYTES).start();
    fleet.show(fleet.addServer("small", "a"), "n", "k", Map.of("x", 7.0));
    List<SourceHost> large =
        IntStream.range(0, SERVERS).mapToObj(n -> fleet.addServer("s" + n, "a")).toList();
    large.forEach(server -> fleet.show(server, "m", "k", valuesWithKeysOf(800)));
    fleet.put("bystander", "max(sum by (k) (n{instance='small'})) within 1");
    fleet.put("large", "max(sum by (k) (m)) within 1");
    fleet.runBeats(3);

    assertThat(fleet.answers("large", 4))
        .extracting(Answer::reason)
        .containsOnly(Reason.OVER_LIMIT);
    assertThat(fleet.answers("bystander", 4)).allSatisfy(answer -> assertBoundedAround(answer, 7));

    large.forEach(server -> fleet.show(server, "m", "k", valuesWithKeysOf(1)));
    fleet.runBeats(6);

    assertThat(fleet.answers("large", 4))
        .allSatisfy(answer -> assertBoundedAround(answer, SERVERS));
  }

  @Test
  void aZoneThatFitsStillDoesAfterItsAgentsHaveRestarted() {
    List<SourceHost> servers = fillTwoThirds();

    servers.forEach(SourceHost::kill);
    servers.forEach(SourceHost::start);
    fleet.runBeats(10);

    assertThat(fleet.answers("old", 4)).allSatisfy(answer -> assertBoundedAround(answer, SERVERS));
  }

  @Test
  void serversThatAreDownLeaveTheirRoomToOthersAndCanReturn() {
    List<SourceHost> old = fillTwoThirds();
    List<Runnable> resumptions = old.stream().map(SourceHost::pause).toList();

    List<SourceHost> replacements = addLargeServers("new");
    fleet.runBeats(10);
    assertThat(fleet.answers("new", 4)).allSatisfy(answer -> assertBoundedAround(answer, SERVERS));

    replacements.forEach(SourceHost::kill);
    resumptions.forEach(Runnable::run);
    fleet.runBeats(10);
    assertThat(fleet.answers("old", 4)).allSatisfy(answer -> assertBoundedAround(answer, SERVERS));
  }

  @Test
  void aServerThatIsRefusedIsToldToDropADeletedQueryAndThenFits() {
    fillTwoThirds();
    List<SourceHost> crowd = addLargeServers("new");
    fleet.runBeats(3);
    assertThat(fleet.latest("new").reason()).isEqualTo(Reason.OVER_LIMIT);

    fleet.put("small", "max(count by (pool) (m{pool='new'})) within 1");
    fleet.submit(new Command.DeleteQuery("new"));
    fleet.runBeats(10);

    assertThat(fleet.answers("small", 4))
        .allSatisfy(answer -> assertBoundedAround(answer, crowd.size() * KEYS));
  }

  @Test
  void aRelayIsGivenNoMoreMembersThanItsHeapHoldsAndALargerOneTakesTheRest() {
    RelayHost small = fleet.world.addRelay("a", OptionalLong.empty(), HEAP_BYTES / 16);
    RelayHost usual = fleet.world.addRelay("a", OptionalLong.empty());
    small.start();
    fleet.declare(new Metric("load", "", 0, 100, 1));
    for (int n = 0; n < SERVERS; n++) {
      fleet.addServer("s" + n, "a", config -> config.gauges("load")).set(0, 50);
    }
    fleet.runBeats(4);
    for (int level = 0; level < 50; level++) {
      fleet.submit(
          new Command.PutQuery("q" + level, Query.parse("count(load > " + level + ") within 1")));
    }
    fleet.runBeats(4);

    assertBoundedAround(fleet.latest("q0"), SERVERS);
    assertThat(fleet.latest("q49").reason()).isEqualTo(Reason.OVER_LIMIT);

    usual.start();
    fleet.runBeats(4);
    small.kill();
    fleet.runBeats(4);

    assertBoundedAround(fleet.latest("q49"), SERVERS);
  }

  /** Either limit alone allows more than half of the heap. */
  @ParameterizedTest(name = "{0} keys of {1} characters on {2} servers")
  @CsvSource({"250, 1, 1", "1, 900, 100"})
  void seriesHaveOnlyTheRoomThatTheMembersOfSubjectsLeave(int keys, int length, int holders) {
    fleet.world.addRelay("a", OptionalLong.empty(), HEAP_BYTES).start();
    fleet.declare(new Metric("load", "", 0, 100, 1));
    for (int n = 0; n < 100; n++) {
      SourceHost server = fleet.addServer("s" + n, "a", config -> config.gauges("load"));
      server.set(0, 50);
      String suffix = "x".repeat(length);
      fleet.show(
          server,
          "m",
          "k",
          IntStream.range(0, n < holders ? keys : 0)
              .boxed()
              .collect(Collectors.toMap(key -> key + suffix, key -> 1.0)));
    }
    fleet.put("series", "count(sum by (k) (m)) within 1");
    fleet.runBeats(6);
    assertBoundedAround(fleet.latest("series"), keys);

    for (int n = 0; n < 400; n++) {
      fleet.submit(new Command.PutQuery("q" + n, Query.parse("count(load > " + n + ") within 1")));
    }
    fleet.runBeats(6);
    assertThat(fleet.latest("series").reason()).isEqualTo(Reason.OVER_LIMIT);

    IntStream.range(0, 400).forEach(n -> fleet.submit(new Command.DeleteQuery("q" + n)));
    fleet.runBeats(10);
    assertBoundedAround(fleet.latest("series"), keys);
  }

  @Test
  void aTokensQueriesLeaveRoomAtARelayForAnothers() {
    fleet.world.addRelay("a", OptionalLong.empty(), HEAP_BYTES).start();
    Map<String, Double> values =
        IntStream.range(0, 100).boxed().collect(Collectors.toMap(n -> "k" + n, n -> 1.0));
    fleet.show(fleet.addServer("s", "a"), "m", "k", values);
    fleet.runBeats(4);
    for (int factor = 2; factor < 30; factor++) {
      Query query = Query.parse("max(sum by (k) (m * " + factor + ")) within 1");
      fleet.submit(new Command.PutQuery("q" + factor, query, "greedy"));
    }
    fleet.submit(new Command.PutQuery("own", Query.parse("max(sum by (k) (m)) within 1"), "other"));
    fleet.runBeats(6);

    assertThat(fleet.answers("own", 4)).allSatisfy(answer -> assertBoundedAround(answer, 1));
  }

  @Test
  void aTokensQueriesLeaveRoomInAReportForAnothers() {
    Map<String, Double> values =
        IntStream.range(0, 400).boxed().collect(Collectors.toMap(n -> "k" + n, n -> 1 + n / 7e3));
    fleet.show(fleet.addServer("s", "a"), "m", "k", values);
    fleet.put("own", "count(sum by (k) (m)) within 1");
    assertThat(fleet.answers("own", 4).get(3).status()).isEqualTo(Status.BOUNDED);

    for (int factor = 2; factor < 30; factor++) {
      Query query = Query.parse("max(sum by (k) (m{k!~'k1.'} * " + factor + ")) within 1");
      fleet.submit(new Command.PutQuery("q" + factor, query, "greedy"));
    }
    fleet.runBeats(6);

    assertThat(fleet.answers("own", 4)).allSatisfy(answer -> assertBoundedAround(answer, 400));
  }

  @Test
  void aTokensQueriesLeaveRoomForAnothersAmongARelaysReports() {
    fleet.world.addRelay("a", OptionalLong.empty(), HEAP_BYTES).start();
    List<SourceHost> servers =
        IntStream.range(0, SERVERS).mapToObj(n -> fleet.addServer("s" + n, "a")).toList();
    servers.forEach(server -> fleet.show(server, "m", "k", valuesWithKeysOf(800)));
    fleet.put("own", "sum(m) within 1");
    assertThat(fleet.answers("own", 6).get(5).status()).isEqualTo(Status.BOUNDED);

    Query large = Query.parse("max(sum by (k) (m)) within 1");
    fleet.submit(new Command.PutQuery("large", large, "greedy"));
    fleet.runBeats(6);

    assertThat(fleet.answers("own", 4))
        .allSatisfy(answer -> assertBoundedAround(answer, SERVERS * KEYS));
    assertThat(fleet.latest("large").reason()).isEqualTo(Reason.OVER_LIMIT);
    assertThat(fleet.answers("own", 30)).allMatch(answer -> answer.status() == Status.BOUNDED);

    servers.forEach(server -> fleet.show(server, "m", "k", valuesWithKeysOf(1)));
    fleet.runBeats((int) (ReportTimes.WITHHELD_US / Timetable.DEFAULT.beatUs()));
    assertBoundedAround(fleet.latest("large"), SERVERS);
  }

  private List<SourceHost> fillTwoThirds() {
    fleet.world.addRelay("a", OptionalLong.empty(), 3 * HEAP_BYTES).start();
    List<SourceHost> servers = addLargeServers("old");
    fleet.runBeats(3);
    assertThat(fleet.answers("old", 2)).allSatisfy(answer -> assertBoundedAround(answer, SERVERS));
    return servers;
  }

  /** Also puts a query of them, which has the name of their pool. */
  private List<SourceHost> addLargeServers(String pool) {
    List<SourceHost> servers =
        IntStream.range(0, SERVERS)
            .mapToObj(n -> fleet.addServer(pool + n, "a", config -> config.label("pool", pool)))
            .toList();
    servers.forEach(server -> fleet.show(server, "m", "k", valuesWithKeysOf(800)));
    fleet.put(pool, "max(sum by (k) (m{pool='" + pool + "'})) within 1");
    return servers;
  }

  private static void assertBoundedAround(Answer answer, double truth) {
    assertThat(answer.status()).isEqualTo(Status.BOUNDED);
    assertThat(answer.result().range()).matches(range -> range.contains(Range.exactly(truth)));
  }

  private static Map<String, Double> valuesWithKeysOf(int length) {
    return IntStream.range(0, KEYS)
        .boxed()
        .collect(Collectors.toMap(n -> n + "x".repeat(length), n -> 1.0));
  }
}
