package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.Page.Line;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Three sites have two noisy histograms each, of which one has a hundred times the traffic. */
class HistogramFiltersTest {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final List<Double> EDGES = List.of(0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0);
  private static final int BEATS = 30;

  private final ScenarioCluster scene = new ScenarioCluster();
  private final Random random = new Random(1);
  private double meanWait = 0.15;
  private int reports;

  HistogramFiltersTest() {
    List.of("all", "a", "b", "c", "d").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    SITES.forEach(this::addServer);
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, Message message) {
                reports += message instanceof Digest digest ? digest.reports() : 0;
              }
            });
    scene.run(4 * BEAT_US);
  }

  @Test
  void aLooserBoundCostsFewerReports() {
    int exact = reportsFor("within 0.01%");
    int tight = new HistogramFiltersTest().reportsFor("within 2%");
    int loose = new HistogramFiltersTest().reportsFor("within 10%");

    assertThat(exact).isGreaterThanOrEqualTo(SITES.size() * BEATS);
    assertThat(tight).isLessThan(exact * 3 / 4);
    assertThat(loose).isLessThan(tight / 3);
  }

  @Test
  void aQuantileThatLeavesItsWindowIsBoundedAtOnceAndFilteredAgain() {
    reportsFor("within 10%");

    meanWait = 1.5;
    List<Answer> answers = run(BEATS / 2);
    reports = 0;
    answers.addAll(run(BEATS));

    assertThat(answers).allMatch(answer -> answer.status() == Status.BOUNDED);
    Result last = answers.get(answers.size() - 1).groups().get(0).result();
    assertThat(last.bucket()).isEqualTo(new Range(5, 10));
    assertThat(requireNonNull(last.range()).middle()).isBetween(8.0, 9.5);
    assertThat(reports).isLessThan(SITES.size() * BEATS / 3);
  }

  @Test
  void aQuantileThatOtherBucketsKeepWideCostsNoMoreThanAReportABeat() {
    scene.put("p99", "histogram_quantile(0.99, sum by (le) (uneven)) within 1%");
    run(BEATS / 2);
    reports = 0;

    assertThat(run(BEATS)).isNotEmpty().allMatch(answer -> answer.reason() == Reason.TOO_WIDE);
    assertThat(reports).isLessThanOrEqualTo(SITES.size() * BEATS);
  }

  private int reportsFor(String bound) {
    String kind = "label_replace(waiting%1$d, 'kind', '%1$d', '', '')";
    String both = kind.formatted(10) + " or " + kind.formatted(1_000);
    scene.put("p99", "histogram_quantile(0.99, sum by (le, kind) (" + both + ")) " + bound);
    run(BEATS / 2);
    reports = 0;
    assertThat(run(BEATS)).isNotEmpty().allMatch(answer -> answer.status() == Status.BOUNDED);
    return reports;
  }

  private List<Answer> run(int beats) {
    return new ArrayList<>(
        scene.run(beats * BEAT_US).stream()
            .map(Told::answer)
            .filter(answer -> answer.query().equals("p99"))
            .toList());
  }

  private void addServer(String site) {
    String id = site + "9";
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    scene.world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = scene.world.addSource(id, config.build());
    host.addInput();
    host.start();
    scene
        .world
        .timeline()
        .every(BEAT_US, () -> host.publish(new Page(id, Map.of(), page(site), true)));
  }

  private List<Line> page(String site) {
    List<Line> lines = new ArrayList<>();
    double observed = 100 + random.nextGaussian();
    for (String edge : List.of(site.equals("a") ? "0.5" : "0.7", "1", "+Inf")) {
      lines.add(new Line("uneven", "le", edge, observed));
    }
    for (int traffic : List.of(10, 1_000)) {
      double total = traffic * (1 + 0.01 * random.nextGaussian());
      double mean = meanWait * (1 + 0.003 * random.nextGaussian());
      String metric = "waiting" + traffic;
      EDGES.forEach(
          edge -> lines.add(new Line(metric, "le", "" + edge, total * -Math.expm1(-edge / mean))));
      lines.add(new Line(metric, "le", "+Inf", total));
    }
    return lines;
  }
}
