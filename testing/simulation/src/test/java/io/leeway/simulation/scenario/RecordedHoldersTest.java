package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.question.QuestionResult;
import io.leeway.model.query.Query;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a tolerance fares when the relays' records are old, or take time to come. */
class RecordedHoldersTest {
  private final ExporterFleet fleet = new ExporterFleet(1);

  @Test
  void anEarlierSessionsRecordClearsNoHolderThatWasCountedAsLost() {
    RelayHost first = fleet.world.addRelay("ams", OptionalLong.empty());
    RelayHost second = fleet.world.addRelay("ams", OptionalLong.empty());
    first.start();
    List<SourceHost> servers =
        IntStream.range(0, 3)
            .mapToObj(n -> fleet.addServer("s" + n, "ams", its -> its.relay(second.address())))
            .toList();
    giveRequests(servers.get(0));
    fleet.put("total", "sum(requests) within 1 tolerate 40% missing");
    second.start();
    fleet.runBeats(4);
    Runnable resume = first.pause();
    fleet.runBeats(8);
    resume.run();
    giveRequests(servers.get(1));
    fleet.runBeats(8);
    assertThat(fleet.latest("total").mayBeActedOn()).isTrue();

    second.kill();
    kill(servers.get(1));
    fleet.runBeats(10);

    assertThat(fleet.latest("total").missingSources()).containsExactly("s1");
    assertThat(fleet.latest("total").mayBeActedOn()).isFalse();
  }

  @Test
  void queriesAwaitTheirTurnsAtTheRelayAfterARestart() {
    List<SourceHost> servers = addServers(130);
    servers.subList(0, 3).forEach(this::giveRequests);
    fleet.show(servers.get(129), "rare", "app", Map.of("db", 1.0));
    fleet.put("rare", "sum(rare) within 1 tolerate 50% missing");
    List<String> ids = IntStream.range(0, 400).mapToObj(n -> "q" + n).toList();
    for (String id : ids) {
      put(id, "sum(requests) within 1%s tolerate 50%% missing".formatted(id.substring(1)));
    }
    fleet.runBeats(6);
    servers.subList(1, 61).forEach(this::kill);
    fleet.runBeats(4);

    fleet.world.coordinators().get(0).kill();
    fleet.world.coordinators().get(0).start();
    fleet.runBeats(5);

    for (int beat = 0; beat < 8; beat++) {
      fleet.runBeats(1);
      assertThat(ids.stream().map(fleet::latest).filter(Answer::mayBeActedOn).count()).isZero();
    }
    assertThat(fleet.latest("rare").mayBeActedOn()).isTrue();
  }

  @Test
  void aNewQuestionIsUsableBesideAnUnrelatedDeadServerWheneverItIsAsked() {
    List<SourceHost> servers = addServers(4);
    giveRequests(servers.get(0));
    fleet.put("total", "sum(requests) within 1");
    kill(servers.get(3));
    fleet.runBeats(4);

    for (int tenths = 0; tenths < 18; tenths++) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + tenths * 100_000L);
      Query query =
          Query.parseQuestion("sum(requests + %d) tolerate 30%% missing".formatted(tenths));
      List<QuestionResult> results = new ArrayList<>();
      fleet.world.coordinators().get(0).request(api -> api.ask(query, false, results::add));
      fleet.runBeats(5);

      assertThat(((QuestionResult.Answered) results.get(0)).answer().mayBeActedOn())
          .as("%s", query)
          .isTrue();
    }
  }

  @Test
  void aFallOfTheHoldersIsNotHandedOnFromOneNewServerToTheNext() {
    List<SourceHost> servers = addServers(30);
    servers.subList(0, 12).forEach(this::giveRequests);
    fleet.put("total", "sum(min_over_time(requests[10s]) > 50) within 1 tolerate 30% missing");
    fleet.runBeats(10);
    addOneABeat(0, 10);
    assertThat(fleet.latest("total").mayBeActedOn()).isTrue();

    for (int next = 10; next < 19; next++) {
      giveFewRequests(servers.get(next - 7));
      addOneABeat(next, next + 1);
    }
    addOneABeat(19, 35);
    assertThat(fleet.latest("total").missingSources()).hasSizeGreaterThan(2);
    assertThat(fleet.latest("total").mayBeActedOn()).isTrue();

    servers.subList(0, 2).forEach(this::kill);
    addOneABeat(35, 38);
    for (int next = 38; next < 55; next++) {
      addOneABeat(next, next + 1);
      assertThat(fleet.latest("total").mayBeActedOn()).isFalse();
    }
  }

  @Test
  void aMissingServerIsBlamedForNoMoreThanOneHolder() {
    List<SourceHost> servers = addServers(30);
    servers.subList(0, 20).forEach(this::giveRequests);
    fleet.put("total", "sum(min_over_time(requests[10s]) > 50) within 1 tolerate 30% missing");
    fleet.runBeats(10);

    servers.subList(11, 20).forEach(this::giveFewRequests);
    addOneABeat(0, 1);
    giveFewRequests(servers.get(10));
    IntStream.range(1, 7).forEach(n -> giveFewRequests(fleet.addServer("new" + n, "ams")));
    fleet.runBeats(3);

    assertThat(fleet.latest("total").missingSources()).hasSize(7);
    assertThat(fleet.latest("total").mayBeActedOn()).isTrue();
  }

  @Test
  void serversThatJoinAsHoldersStopAreNotBlamed() {
    List<SourceHost> servers = addServers(30);
    servers.subList(0, 12).forEach(this::giveRequests);
    fleet.put("total", "sum(min_over_time(requests[10s]) > 50) within 1 tolerate 30% missing");
    fleet.runBeats(10);

    for (int beat = 0; beat < 3; beat++) {
      servers.subList(3 * beat, 3 * beat + 3).forEach(this::giveFewRequests);
      giveFewRequests(fleet.addServer("other" + beat, "ams"));
      addOneABeat(beat, beat + 1);
    }

    assertThat(fleet.latest("total").mayBeActedOn()).isTrue();
  }

  @Test
  void serversThatReplaceMostHoldersAtOnceAreMissedUntilTheyReport() {
    replaceMostHolders(/* beatsLater= */ 0);

    assertThat(fleet.answers("total", 3)).noneMatch(Answer::mayBeActedOn);
    fleet.runBeats(4);
    assertThat(fleet.latest("total").mayBeActedOn()).isTrue();
  }

  @Test
  void serversThatJoinedBeforeMostHoldersLeftAreMissed() {
    replaceMostHolders(/* beatsLater= */ 1);

    assertThat(fleet.answers("total", 3)).noneMatch(Answer::mayBeActedOn);
  }

  @Test
  void newServersOfABusyZoneAreHoldersAtEveryCoordinatorBeforeTheirProfilesAreWritten() {
    ExporterFleet two = new ExporterFleet(2);
    IntStream.range(0, 60).forEach(n -> two.addServer("s" + n, "ams"));
    Consumer<String> addHolder =
        id -> two.show(two.addServer(id, "ams"), "requests", "app", Map.of("web", 100.0));
    IntStream.range(0, 3).forEach(n -> addHolder.accept("old" + n));
    two.put("total", "sum(min_over_time(requests[20s])) within 1 tolerate 20% missing");
    two.runBeats(16);
    for (int beat = 0; beat < 8; beat++) {
      two.show(two.addServer("other" + beat, "ams"), "temp", "core", Map.of("0", 1.0));
      two.runBeats(1);
      assertThat(two.world.coordinators()).allMatch(at -> two.latestAt(at, "total").mayBeActedOn());
    }

    IntStream.range(0, 3).forEach(n -> addHolder.accept("new" + n));
    two.runBeats(3);

    assertThat(two.world.coordinators()).noneMatch(at -> two.latestAt(at, "total").mayBeActedOn());
  }

  @Test
  void serversThatRecordsHaveClearedHandOnNoLoss() {
    List<SourceHost> servers = addServers(30);
    IntStream.range(0, 6).forEach(n -> fleet.addServer("far" + n, "fra"));
    servers.subList(0, 12).forEach(this::giveRequests);
    fleet.put("total", "sum(requests > 50) within 1 tolerate 30% missing");
    fleet.runBeats(6);
    servers.subList(0, 6).forEach(this::giveFewRequests);
    servers.subList(12, 18).forEach(fleet::stopShowing);
    fleet.runBeats(4);

    servers.subList(12, 18).forEach(this::giveFewRequests);
    fleet.world.relaysOf("fra").get(0).kill();
    fleet.runBeats(1);

    assertThat(fleet.answers("total", 3))
        .allMatch(answer -> answer.missing() == 6 && answer.mayBeActedOn());
  }

  @Test
  void theCeilingThatASharedTermFirstGivesLeavesNoLossToHandOn() {
    List<SourceHost> servers = addServers(30);
    Consumer<SourceHost> show =
        server -> {
          int number = servers.indexOf(server);
          Map<String, Double> apps = new HashMap<>(Map.of("common", 1.0));
          IntStream.range(0, 40).forEach(app -> apps.put("a" + (40 * number + app), 100.0));
          apps.put(number < 4 ? "rare" : "other", 1.0);
          fleet.show(server, "requests", "app", apps);
        };
    servers.forEach(show);
    String text = "sum(requests{app='%s'}) within 1 tolerate 30%% missing";
    IntStream.range(0, 10).forEach(app -> put("q" + app, text.formatted("a" + app)));
    fleet.runBeats(12);
    put("total", text.formatted("rare"));
    fleet.runBeats(1);

    List<Answer> answers = new ArrayList<>();
    for (int first = 4; first < 28; first += 3) {
      List<SourceHost> failing = servers.subList(first, first + 3);
      failing.forEach(fleet::stopShowing);
      answers.addAll(fleet.answers("total", 1));
      failing.forEach(show);
    }

    assertThat(answers.subList(3, 8))
        .allMatch(answer -> answer.missing() == 3 && answer.mayBeActedOn());
  }

  /** Eight of twelve holders are retired, some beats after as many new ones have started. */
  private void replaceMostHolders(int beatsLater) {
    List<SourceHost> servers = addServers(42);
    servers.subList(0, 12).forEach(this::giveRequests);
    fleet.put("total", "sum(min_over_time(requests[10s])) within 1 tolerate 30% missing");
    fleet.runBeats(10);
    IntStream.range(0, 8).forEach(n -> giveRequests(fleet.addServer("new" + n, "ams")));
    fleet.runBeats(beatsLater);
    List<String> ids = IntStream.range(0, 8).mapToObj(n -> "s" + n).toList();
    assertThat(fleet.submit(new Command.Retire(ids))).isTrue();
    fleet.runBeats(1);
    servers.subList(0, 8).forEach(this::kill);
  }

  private void put(String id, String text) {
    assertThat(fleet.submit(new Command.PutQuery(id, Query.parse(text)))).isTrue();
  }

  /** Each is missing until its window has filled, and then turns out to be no holder. */
  private void addOneABeat(int from, int until) {
    for (int number = from; number < until; number++) {
      giveFewRequests(fleet.addServer("new" + number, "ams"));
      fleet.runBeats(1);
    }
  }

  private List<SourceHost> addServers(int count) {
    return IntStream.range(0, count).mapToObj(n -> fleet.addServer("s" + n, "ams")).toList();
  }

  private void giveRequests(SourceHost server) {
    fleet.show(server, "requests", "app", Map.of("web", 100.0));
  }

  private void giveFewRequests(SourceHost server) {
    fleet.show(server, "requests", "app", Map.of("web", 1.0));
  }

  private void kill(SourceHost server) {
    server.kill();
    fleet.stopShowing(server);
  }
}
