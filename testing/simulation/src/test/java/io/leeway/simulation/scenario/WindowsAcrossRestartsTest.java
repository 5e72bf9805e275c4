package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What queries say of a window that spans a clean restart of its agent. */
class WindowsAcrossRestartsTest {
  /** The windows are of a minute. */
  private static final int BEATS_TO_FILL = 40;

  private final ExporterFleet fleet = new ExporterFleet(1);
  private final SourceHost server = fleet.addServer("server", "ams");
  private Feed page = newPage();

  @ParameterizedTest
  @CsvSource({
    "changes(x[1m]) > 0, 1",
    "resets(x[1m]) >= 1, 1",
    "max_over_time(x[1m]) > 90, 91",
    "min_over_time(x[1m]) < 10, 9",
    "2 * max_over_time(x[1m]) > 180, 91"
  })
  void aRuleThatHoldsWhateverWasLostPagesAtOnceAndEndsWithItsWindow(String rule, double after) {
    fleet.put("q", rule + " tolerate 1 missing allow partial windows");
    run(BEATS_TO_FILL, 50);
    restart();
    run(6, after);
    assertThat(fleet.activePages("q")).hasSize(1);

    run(2 * BEATS_TO_FILL, rule.contains("over_time") ? 50 : after);
    assertThat(fleet.activePages("q")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"changes(x[1m]) > 0", "max_over_time(x[1m]) < 40"})
  void aRuleThatALostSampleCouldDecideLacksTheServer(String rule) {
    fleet.put("q", rule);
    run(BEATS_TO_FILL, 50);
    restart();
    run(6, 50);

    assertThat(fleet.latest("q").missingSources()).containsExactly("server");
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.UNKNOWN);
  }

  @Test
  void aMeanGoesOnIfPartialWindowsAreAllowedAndSaysSo() {
    fleet.put("strict", "avg(avg_over_time(x[1m])) within 1%");
    fleet.put("mean", "avg(avg_over_time(x[1m])) within 1% allow partial windows");
    fleet.put("sum", "sum(sum_over_time(x[1m])) within 1% allow partial windows");
    fleet.put("rate", "sum(rate(x[1m])) within 1 allow partial windows");
    run(BEATS_TO_FILL, 50);
    restart();
    run(6, 50);

    Answer mean = fleet.latest("mean");
    assertThat(mean.status()).isEqualTo(Status.BOUNDED);
    assertThat(requireNonNull(mean.range()).contains(Range.exactly(50))).isTrue();
    assertThat(mean.result().coverage().partial()).isOne();
    assertThat(fleet.latest("rate").status()).isEqualTo(Status.BOUNDED);
    assertThat(fleet.latest("rate").result().coverage().partial()).isZero();
    assertThat(fleet.latest("strict").missingSources()).containsExactly("server");
    assertThat(fleet.latest("sum").missingSources()).containsExactly("server");

    run(BEATS_TO_FILL, 50);
    assertThat(fleet.latest("mean").result().coverage().partial()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"avg_over_time(x[1m])", "max(avg_over_time(x[1m]))"})
  void aMeanThatLacksSamplesEndsNoPage(String value) {
    fleet.put("q", value + " > 45 tolerate 1 missing allow partial windows");
    run(BEATS_TO_FILL, 50);
    nameTheServer();
    restart();
    run(20, 0);
    assertThat(fleet.activePages("q")).hasSize(1);

    run(20, 0);
    assertThat(fleet.activePages("q")).isEmpty();
  }

  @Test
  void aNewServerCountsThoughItWasRecordedBeforeItsRelayHeardItAgain() {
    Runnable resume = fleet.world.coordinators().get(0).pause();
    run(1, 50);
    Runnable hear = fleet.world.network().impair((from, to) -> from == server, Conditions.CUT);
    resume.run();
    run(2, 50);
    Catalog catalog = fleet.world.coordinators().get(0).coordinatorApi().catalog();
    assertThat(catalog.rosters().latest().zones().get(0).size()).isOne();
    hear.run();
    fleet.put("q", "sum(rate(x[1m])) within 1 allow partial windows");
    run(6, 50);

    assertThat(fleet.latest("q").missingSources()).isEmpty();
    assertThat(fleet.latest("q").result().coverage().partial()).isOne();
  }

  /** Does what a coordinator's host does once a page has opened. */
  private void nameTheServer() {
    StandingQuery query =
        requireNonNull(
            fleet.world.coordinators().get(0).coordinatorApi().catalog().queries().get("q"));
    Page named = fleet.activePages("q").get(0).naming(List.of("server"));
    fleet.submit(new PageChange.NameServers(List.of(PageChange.Row.of(query, named))));
  }

  private Feed newPage() {
    Feed added = server.source().series().addFeed(FeedConfig.of(Duration.ofSeconds(3)));
    added.outlastRestartsAs("page");
    return added;
  }

  private void restart() {
    List<byte[]> saved = server.source().series().save();
    server.kill();
    fleet.runBeats(2);
    server.start();
    server.source().series().restore(saved);
    page = newPage();
  }

  private void run(int beats, double value) {
    for (int beat = 0; beat < beats; beat++) {
      page.publish(
          page.newScrape().add("x", Labels.NONE, value).build(), fleet.world.timeline().nowUs());
      fleet.runBeats(1);
    }
  }
}
