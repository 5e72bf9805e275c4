package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Plan;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.DoubleAdder;
import org.junit.jupiter.api.Test;

/**
 * Three sites of one source each share the bound of one sum, and one of them is also under a
 * stricter query of its own. All start equally noisy. The widths are read from the plans on the
 * wire.
 */
class CellWidthsTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final int BEATS_TO_ADAPT = 100;
  private static final String LOAD = "load";
  private static final double START = 5_000;
  private static final double FLEET_BOUND = 60;
  private static final double SHARED_BOUND = 4;

  private final World world = new World(1);
  private final Writes writes = new Writes(world);
  private final Map<String, Double> noises =
      new TreeMap<>(Map.of("noisy", 2.0, "quiet", 2.0, "shared", 2.0));
  private final Map<String, Double> slacks = new TreeMap<>();
  private final List<Answer> answers = new ArrayList<>();
  private int reports;

  @Test
  void aNoisyCellsFilterWidensAQuietOnesNarrowsAndASharedOneMeetsBothItsQueries() {
    Map<String, Double> before = settle(Allocator.PRICED);

    divergeAndAdapt();

    assertThat(slackOf("noisy")).isGreaterThan(1.4 * requireNonNull(before.get("noisy")));
    assertThat(slackOf("quiet")).isLessThan(requireNonNull(before.get("quiet")) / 2);
    assertThat(slackOf("shared")).isPositive().isLessThan(slackOf("noisy") / 4);
    assertBothQueriesAreMet();
  }

  @Test
  void equalSharesDoNotFollowTheNoiseAndCostMoreReports() {
    Map<String, Double> before = settle(Allocator.EQUAL);
    CellWidthsTest priced = new CellWidthsTest();
    priced.settle(Allocator.PRICED);

    divergeAndAdapt();
    priced.divergeAndAdapt();

    assertThat(slackOf("noisy"))
        .isCloseTo(requireNonNull(before.get("noisy")), withinPercentage(10));
    assertBothQueriesAreMet();
    assertThat(priced.reports).isLessThan(reports * 9 / 10);
  }

  /** Returns the slacks that the cells have while they are equally noisy. */
  private Map<String, Double> settle(Allocator allocator) {
    world.network().tap(new Widths());
    world.addCoordinator(1_000, allocator, host -> new Recorder()).start();
    submit(new Command.DeclareMetric(new Metric(LOAD, "", 0, 10_000, 0.01)));
    noises.keySet().forEach(this::addSite);
    run(5);
    submit(new Command.PutQuery("fleet", Query.parse("sum(load) within " + FLEET_BOUND)));
    submit(
        new Command.PutQuery(
            "shared", Query.parse("sum(load{site='shared'}) within " + SHARED_BOUND)));
    run(BEATS_TO_ADAPT);
    return Map.copyOf(slacks);
  }

  private void divergeAndAdapt() {
    noises.put("noisy", 16.0);
    noises.put("quiet", 0.1);
    run(BEATS_TO_ADAPT);
    answers.clear();
    reports = 0;
    run(2 * BEATS_TO_ADAPT);
  }

  private void assertBothQueriesAreMet() {
    assertThat(slackOf("shared")).isLessThanOrEqualTo(SHARED_BOUND);
    assertThat(answers)
        .hasSize(2 * 2 * BEATS_TO_ADAPT)
        .allMatch(answer -> answer.status() == Status.BOUNDED);
  }

  private void addSite(String site) {
    RelayHost relay = world.addRelay(site, OptionalLong.empty());
    relay.start();
    SourceHost source =
        world.addSource(
            site,
            SourceConfig.builder(site)
                .label("site", site)
                .gauges(LOAD)
                .relay(relay.address())
                .build());
    source.start();
    Random random = new Random(site.hashCode());
    DoubleAdder value = new DoubleAdder();
    value.add(START);
    Runnable step =
        () -> {
          value.add(requireNonNull(noises.get(site)) * random.nextGaussian());
          source.set(0, value.sum());
        };
    // Half-way between beats, so that uncertainty about the time costs no width.
    world.timeline().after(BEAT_US / 2, () -> world.timeline().every(BEAT_US, step));
  }

  private double slackOf(String site) {
    return requireNonNull(slacks.get(site));
  }

  private void submit(Command command) {
    writes.submit(command, outcome -> assertThat(outcome.problem()).isEmpty());
  }

  private void run(int beats) {
    world.timeline().runUntil(world.timeline().nowUs() + beats * BEAT_US);
  }

  /** Each zone has one subject, since both queries ask the same of the shared site. */
  private final class Widths implements Wiretap {
    @Override
    public void onSent(Host from, Host to, MessageCodec.Message message) {
      if (message instanceof Plan plan && to instanceof RelayHost relay) {
        plan.rules().forEach(rule -> slacks.put(relay.zone(), rule.stretch().at(START)));
      } else if (message instanceof Digest digest) {
        reports += digest.reports();
      }
    }
  }

  private final class Recorder implements AnswerListener {
    @Override
    public void onAnswers(List<Answer> given) {
      answers.addAll(given);
    }

    @Override
    public boolean wantsEstimates(String query) {
      return false;
    }

    @Override
    public void onNotice(Notice notice) {}

    @Override
    public void onDeleted(String query) {}
  }
}
