package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.Agent;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.OutlierMarks.Change;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.client.Answer;
import io.leeway.client.Basis;
import io.leeway.client.Interval;
import io.leeway.client.LeewayClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What real clients are told while servers, and then the catalog, are missing. */
@Timeout(120)
class MissingMembersTest implements ClusterMode {
  private static final int DEAD = 120;

  @TempDir Path dir;

  @Test
  void anAnswerIsUsableWithoutTheDeadAndStillSaysSomethingWithoutTheCatalog() throws Exception {
    try (Cluster cluster = newCluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      Http http = new Http(host.httpAddress());
      client.restore(backupOfDeadServers());
      hearTheDeadInRange(cluster);
      cluster.agent("alive", cluster.relay("ams", host).address(), 500);
      client.putQuery("total", "sum(load) within 1% tolerate " + DEAD + " missing");

      Answer answer = await(() -> client.answer("total"), seen -> seen.usable().isPresent());

      assertThat(answer.status()).isEqualTo(Answer.Status.WIDENED);
      assertThat(answer.actOn()).isEqualTo(Basis.REPORTED);
      assertThat(answer.usable()).contains(answer.reported());
      assertThat(answer.hi()).isBetween(500.0 + DEAD * 10, 510.0 + DEAD * 10);
      assertThat(answer.missingSources()).hasSize(100);
      assertThat(client.listMissing("total").sources())
          .filteredOn(source -> source.id().startsWith("dead"))
          .hasSize(DEAD)
          .allMatch(source -> source.hi() == 10);
      assertThat(http.get("/v1/queries/total/missing").status()).isEqualTo(200);
      assertThat(http.get("/v1/queries/total/history").text()).contains("\"act_on\":\"reported\"");
      assertThat(client.backup()).contains("\"limits\":{\"load\":10.0}");
      await(
          () -> http.get("/metrics/queries").text(),
          scrape ->
              scrape.contains("leeway_query_usable_hi{")
                  && scrape.contains("leeway_query_missing{query=\"total\"} 120.0"));

      cluster.closeCatalogWithACoordinatorDown(host);
      Answer stale =
          await(
              () -> client.staleAnswer("total"),
              seen -> "catalog_unconfirmed".equals(seen.reason()) && seen.reported() != null);

      assertThat(stale.usable()).isEmpty();
      assertThat(stale.hi()).isInfinite();
      Interval reported = requireNonNull(stale.reported());
      assertThat(500.0).isBetween(reported.lo(), reported.hi());
      assertThat(http.get("/v1/queries?stale=true").text()).contains("total");
      assertThat(http.get("/v1/queries/total/answer?stale=true").status()).isEqualTo(200);
    }
  }

  @Test
  void aMissingMembersFailingInputIsNamedUntilItWorks() throws Exception {
    try (Cluster cluster = newCluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      Agent agent = cluster.agent("s1", cluster.relay("ams", host).address(), 500);
      Feed feed = agent.series().addFeed(FeedConfig.of(Duration.ofSeconds(2)));
      agent.noteInput("prometheus http://127.0.0.1:9121/metrics", true);
      client.putQuery("total", "sum(redis_keys) within 1%");
      await(
          () -> {
            feed.fail();
            return client.answer("total");
          },
          seen -> seen.missingSources().contains("s1") && "value_unknown".equals(seen.reason()));

      await(
          () -> failingInputs(client), List.of("prometheus http://127.0.0.1:9121/metrics")::equals);
      agent.noteInput("prometheus http://127.0.0.1:9121/metrics", false);
      await(() -> failingInputs(client), List::isEmpty);
    }
  }

  private static List<String> failingInputs(LeewayClient client) {
    return client.listMissing("total").sources().get(0).failingInputs();
  }

  /** Records what a coordinator would have, had it heard the restored servers before they died. */
  private static void hearTheDeadInRange(Cluster cluster) throws InterruptedException {
    BitSet all = new BitSet();
    Stream.of(Mark.values()).forEach(mark -> all.set(mark.bitFor(0)));
    List<Change> heard =
        IntStream.range(0, DEAD).mapToObj(n -> new Change("dead" + n, all, new BitSet())).toList();
    try (DirectWriter writer = new DirectWriter(cluster)) {
      writer.write(new FleetChange.MarkOutliers(heard), 1);
    }
  }

  private static String backupOfDeadServers() {
    String sources =
        IntStream.range(0, DEAD)
            .mapToObj(
                "{'id':'dead%d','labels':{},'limits':{'load':10},'metrics':['load']}"::formatted)
            .collect(Collectors.joining(","));
    return """
        {'format':2,'revision':1,'settings':{'lease_ms':2000,'retire_after_ms':0},'queries':[],
         'metrics':[{'name':'load','unit':'','min':0,'max':1000,'resolution':0.5}],
         'zones':[{'name':'ams','sources':[%s]}]}"""
        .formatted(sources)
        .replace('\'', '"');
  }
}
