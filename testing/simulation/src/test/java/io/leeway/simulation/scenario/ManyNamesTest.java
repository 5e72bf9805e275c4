package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Readers of recorded names, where each server has 600 names of its own. */
class ManyNamesTest {
  private final ExporterFleet fleet = new ExporterFleet(1);

  @Test
  void newListsStopOnlyTheReadersOfTheirNames() {
    List<SourceHost> servers = addServers(50);
    putReaderOf("job:other");
    putReaderOf("job:new7_0");
    fleet.runBeats(4);
    assertThat(fleet.latest("job:new7_0").status()).isEqualTo(Status.BOUNDED);

    showNames(servers, "new");

    assertThat(fleet.answers("job:other", 5))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
    assertThat(fleet.latest("job:new7_0").status()).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void aNameStopsItsReaderHoweverManyTheFleetHas() {
    addServers(100);
    List<String> names = IntStream.range(0, 20).mapToObj(n -> "job:old" + n + "_0").toList();
    names.forEach(this::putReaderOf);
    fleet.runBeats(4);

    assertThat(names).allMatch(name -> fleet.latest(name).status() == Status.UNAVAILABLE);
  }

  @Test
  void aServerWithTooManyNamesHasEveryReaderUseItsFallback() {
    addAServerWithTooManyNames();
    fleet.put("reader", "sum(temp) within 1% recorded (m7) else (sum(temp or m7))");
    fleet.runBeats(4);

    assertThat(requireNonNull(fleet.latest("reader").result().range()).lo()).isGreaterThan(0.9);
  }

  @Test
  void aServerWithTooManyNamesStopsAReaderThatHasNoFallback() {
    addAServerWithTooManyNames();
    fleet.put("reader", "count(leeway_source_up) within 1% recorded (m7)");
    fleet.runBeats(4);

    assertThat(fleet.latest("reader").status()).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void aServerWithTooManyNamesStopsNoReaderThatCannotSelectIt() {
    addAServerWithTooManyNames();
    fleet.put("reader", "count(leeway_source_up) within 1% recorded (m7{site='fra'})");
    fleet.runBeats(4);

    assertThat(fleet.latest("reader").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  @ExpectedToFail("Bug 3223: admission does not count what a fallback costs")
  void readersThatWereAdmittedAreAnsweredByTheirFallbacksToo() {
    fleet.show(fleet.addServer("plain", "ams"), "temp", "core", Map.of("0", 1.0));
    fleet.runBeats(4);
    String reader = "sum(temp) within 1%% recorded (r%d) else (sum(temp or r%<d))";
    List<String> admitted =
        IntStream.rangeClosed(0, EncodedReadings.MAX_EXPRESSIONS)
            .filter(
                n -> fleet.submit(new Command.PutQuery("q" + n, Query.parse(reader.formatted(n)))))
            .mapToObj(n -> "q" + n)
            .toList();
    fleet.runBeats(4);
    assertThat(admitted).allMatch(id -> fleet.latest(id).status() == Status.BOUNDED);

    addAServerWithTooManyNames();
    fleet.runBeats(20);

    assertThat(admitted).allMatch(id -> fleet.latest(id).status() == Status.BOUNDED);
  }

  private void addAServerWithTooManyNames() {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    IntStream.range(0, 9_000).forEach(name -> page.add("m" + name, Labels.NONE, 1));
    fleet.show(fleet.addServer("busy", "ams"), page.build());
  }

  private List<SourceHost> addServers(int count) {
    List<SourceHost> servers =
        IntStream.range(0, count).mapToObj(n -> fleet.addServer("s" + n, "z" + n % 4)).toList();
    showNames(servers, "old");
    fleet.runBeats(4);
    return servers;
  }

  private void showNames(List<SourceHost> servers, String prefix) {
    Labels labels = Labels.of("core", "0");
    for (int server = 0; server < servers.size(); server++) {
      Scrape.Builder page = new Scrape.Builder(name -> true);
      page.add("temp", labels, 1);
      for (int name = 0; name < 600; name++) {
        page.add("job:" + prefix + server + "_" + name, labels, 1);
      }
      fleet.show(servers.get(server), page.build());
    }
  }

  private void putReaderOf(String name) {
    Query query = Query.parse("sum(temp) within 1%% recorded (%s)".formatted(name));
    assertThat(fleet.submit(new Command.PutQuery(name, query))).isTrue();
  }
}
