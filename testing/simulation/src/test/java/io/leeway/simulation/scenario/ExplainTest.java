package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.explain.Explanation;
import io.leeway.coordinator.explain.Explanation.Cost;
import io.leeway.coordinator.explain.FilterSurvey;
import io.leeway.link.GaugeRequest;
import io.leeway.model.query.Query;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scene's eight sources hold 100 to 110, and are spread over three coordinators. */
class ExplainTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aTightBoundCostsAReportOfEachZoneAndALooserOneFewer() {
    Explanation explained = explain("sum(load) within 0.1%");

    List<Double> costs = explained.costs().stream().map(Cost::reportsPerS).toList();
    assertThat(explained.measured()).isEqualTo(8);
    assertThat(costs.get(0))
        .isBetween(
            0.4 * explained.unfilteredReportsPerS(), 0.5 * explained.unfilteredReportsPerS());
    assertThat(costs).isSortedAccordingTo(Comparator.reverseOrder()).doesNotHaveDuplicates();
    assertThat(explained.clockShare()).isLessThan(0.01);
  }

  @Test
  void aWindowShowsWhatAgentsEvaluateForItsSteps() {
    assertThat(explain("max_over_time(sum(rate(hits[1m]))[1h:]) within 1%").serverExpressions())
        .containsExactly("sum(rate(hits[1m])) on every server");
  }

  /** With no queries nothing is passed on, so only a probe can bring the news. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 400_000, 1_000_000})
  void itUsesTheLatestReadingsWheneverInTheBeatItIsAsked(long pastBeatUs) {
    Stream.of("all", "a", "b", "c", "d").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    scene.run(4 * BEAT_US);
    holdOverTwoBeats("d2", 900);
    scene.run(pastBeatUs);

    assertThat(explain("topk(1, load) within 1").costliest().get(0).value())
        .isBetween(899.9, 900.1);
  }

  @Test
  void aValueThatChangesOnTheBeatSpendsWidthOnClockError() {
    holdOverTwoBeats("a1", 100);
    scene.set("a1", 200);
    scene.run(SECOND_US / 5);

    assertThat(explain("sum(load) within 10").clockShare()).isBetween(4.9, 5.1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "avg(load) by (site) within 1",
        "min(load) within 1%",
        "quantile(0.5, load) within 1%",
        "count(load > 105) within 1",
        "bottomk(2, load) within 1",
        "sum(load) / max(load) within 0.5%"
      })
  void everyKindOfQueryCostsLessUnderALooserBound(String query) {
    List<Cost> costs = explain(query).costs();

    assertThat(costs).hasSize(4);
    assertThat(costs.get(3).reportsPerS()).isPositive().isLessThan(costs.get(0).reportsPerS());
  }

  @Test
  void aQueryOfSeriesHasLooserBoundsOnlyOnceItHasCells() {
    String query = "sum(load * 2) within 0.5%";
    List<Cost> before = explain(query).costs();
    scene.put("doubled", query);
    scene.run(20 * BEAT_US);

    assertThat(before).hasSize(1);
    assertThat(explain(query).costs().stream().map(Cost::reportsPerS))
        .hasSize(4)
        .allMatch(reports -> reports < before.get(0).reportsPerS())
        .isSortedAccordingTo(Comparator.reverseOrder())
        .doesNotHaveDuplicates();
  }

  @Test
  void manySurveysOfAQueryAskItsRelayOnce() {
    List<GaugeRequest> requests = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, Message message) {
                if (message instanceof GaugeRequest request) {
                  requests.add(request);
                }
              }
            });
    IntStream.range(0, 5).forEach(look -> surveyFilters("a"));

    assertThat(requests).hasSize(1);
    assertThat(surveyFilters("a").sources()).hasSize(2).allMatch(source -> source.noise() > 0);
  }

  private FilterSurvey surveyFilters(String query) {
    List<FilterSurvey> surveys = new ArrayList<>();
    scene.ownerOf("a").request(api -> surveys.add(api.surveyFilters(query).orElseThrow()));
    scene.run(SECOND_US / 10);
    return surveys.get(0);
  }

  /** Overrides the scene's own values just before each beat, and ends on the second. */
  private void holdOverTwoBeats(String source, double value) {
    for (int beat = 0; beat < 2; beat++) {
      scene.runPastBeat(-SECOND_US / 10);
      scene.set(source, value);
      scene.runPastBeat(0);
    }
  }

  private Explanation explain(String query) {
    List<Explanation> explained = new ArrayList<>();
    scene
        .ownerOf("a")
        .request(
            coordinatorApi ->
                coordinatorApi.gatherStatistics(
                    Query.parse(query),
                    statistics -> explained.add(statistics.orElseThrow().explain())));
    scene.run(SECOND_US);
    return explained.get(0);
  }
}
