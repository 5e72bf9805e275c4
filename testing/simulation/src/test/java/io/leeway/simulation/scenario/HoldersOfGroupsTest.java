package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tolerance holds among the servers of each group, however the group is made (bug 2343). */
class HoldersOfGroupsTest {
  private final ExporterFleet fleet = new ExporterFleet(1);
  private final List<SourceHost> web = addServers("web", 30);
  private final List<SourceHost> db = addServers("db", 3);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum by (job) (req)",
        "sum by (job) (sum by (job, code) (req))",
        "max by (job) (sum by (job, code) (req))",
        "sum by (job) (max by (job, pod) (own))",
        "sum without (instance, site, code) (req)",
        "stddev by (job) (req)",
        "label_replace(sum by (job) (req), 'team', 'x', '', '')",
        "sum by (job) (label_replace(sum by (app) (used), 'job', '$1', 'app', 'app-(.*)'))",
        "histogram_quantile(0.5, sum by (le, job) (time_bucket))",
        "histogram_quantile(0.5, max by (le, job) (time_bucket))"
      })
  void aGroupThatLacksMostOfItsServersIsNotUsable(String expression) {
    fleet.put("q", expression + " within 20% or 1 tolerate 20% missing");
    fleet.runBeats(6);
    fleet.stopShowing(web.get(0));
    fleet.runBeats(6);
    assertThat(usableJobs()).containsExactly("db", "web");

    db.subList(0, 2).forEach(fleet::stopShowing);
    fleet.runBeats(6);
    assertThat(usableJobs()).containsExactly("web");

    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(8);
    assertThat(usableJobs()).containsExactly("web");

    IntStream.range(0, 2).forEach(index -> show(db.get(index), "db", index));
    fleet.runBeats(4);
    assertThat(usableJobs()).containsExactly("db", "web");
  }

  @Test
  void theGroupsOfALabelGoWithTheirServersOnlyWhileItIsAPassingOne() {
    fleet.put("q", "sum by (job) (req) within 1 tolerate 20% missing");
    fleet.runBeats(6);
    db.forEach(fleet::stopShowing);
    fleet.runBeats(4);
    assertThat(fleet.latest("q").mayBeActedOn()).isFalse();

    Settings settings = new Settings(Timetable.DEFAULT, 0, 0, List.of("job"), List.of());
    assertThat(fleet.submit(new Command.Configure(settings))).isTrue();
    fleet.runBeats(2);

    assertThat(fleet.latest("q").mayBeActedOn()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"topk(1, sum", "topk(5, max", "bottomk(2, sum", "bottomk(2, min"})
  void aRankingOfManyGroupsIsUsableWithoutAToleratedShareOfEach(String ranking) {
    rankCustomers(ranking, 30);
    web.subList(0, 5).forEach(fleet::stopShowing);
    fleet.runBeats(4);

    assertThat(fleet.answers("q", 6)).allMatch(Answer::mayBeActedOn);
  }

  @Test
  void aRankingOfManyGroupsIsNotUsableWithoutTooManyServersOfItsLeader() {
    rankCustomers("topk(1, sum", 3);
    fleet.stopShowing(web.get(0));

    assertThat(fleet.answers("q", 10)).noneMatch(Answer::mayBeActedOn);
  }

  @Test
  void aRankingIsNotUsableOnceAShortGroupHasFallenBehindItsLeaders() {
    rankCustomers("topk(1, sum", 20);
    web.subList(0, 6).forEach(fleet::stopShowing);
    fleet.runBeats(4);
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(8);

    assertThat(fleet.answers("q", 10)).noneMatch(Answer::mayBeActedOn);
  }

  /** All the web servers have 300 customers, and the first few have one more, which leads. */
  private void rankCustomers(String ranking, int serversOfLeader) {
    for (int index = 0; index < web.size(); index++) {
      Map<String, Double> sent = new HashMap<>();
      IntStream.range(0, 300).forEach(rank -> sent.put("c" + rank, 100.0 - rank / 30.0));
      if (index < serversOfLeader) {
        sent.put("leader", 3_100.0 / serversOfLeader);
      }
      fleet.show(web.get(index), "sent", "customer", sent);
    }
    fleet.put("q", ranking + " by (customer) (sent)) within 1% tolerate 20% missing");
    fleet.runBeats(10);
  }

  private List<String> usableJobs() {
    return fleet.latest("q").groups().stream()
        .filter(group -> group.result().actOn() != null)
        .map(group -> group.labels().getOrDefault("job", ""))
        .sorted()
        .toList();
  }

  private List<SourceHost> addServers(String job, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> show(fleet.addServer(job + index, "site" + index % 2), job, index))
        .toList();
  }

  private SourceHost show(SourceHost server, String job, int index) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    List.of("200", "500")
        .forEach(code -> page.add("req", Labels.of("code", code, "job", job), 100));
    List.of("1", "10", "+Inf")
        .forEach(edge -> page.add("time_bucket", Labels.of("job", job, "le", edge), 100));
    page.add("used", Labels.of("app", "app-" + job), 100);
    fleet.show(server, page.add("own", Labels.of("job", job, "pod", job + index), 100).build());
    return server;
  }
}
