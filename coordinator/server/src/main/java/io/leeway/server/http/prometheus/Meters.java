package io.leeway.server.http.prometheus;

import io.leeway.coordinator.ClusterOverview;
import io.leeway.coordinator.admission.MemoryUse;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.load.LoadStatus;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.redundancy.Redundancy;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/** Leeway's measurements of itself. */
public final class Meters implements AnswerListener {
  /** They bracket the deadline at 550 ms, and the default answer lifetime. */
  private static final Duration[] AGE_BUCKETS =
      LongStream.of(100, 250, 600, 1_000, 3_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final RedundancyMeters redundancyMeters = new RedundancyMeters(registry);
  private final LoadMeters loadMeters = new LoadMeters(registry);
  private final ApiClock clock;
  private final Map<Status, Counter> answers = new EnumMap<>(Status.class);
  private final Counter notices;
  private final Counter estimates;
  private final Timer answerAge;

  /** As of the scrape that is being served. */
  private ClusterOverview overview =
      new ClusterOverview(
          "",
          "not scraped yet",
          0,
          new ClusterOverview.Retirements(0, 0),
          Map.of(),
          0,
          new MemoryUse(0, 0, 0, 0),
          List.of(),
          LoadStatus.IDLE,
          List.of(),
          List.of(),
          List.of(),
          Map.of(),
          Map.of());

  private int openStreams;

  public Meters(ApiClock clock, MeterBinder more) {
    this.clock = clock;
    List.of(more, new JvmMemoryMetrics(), new FileDescriptorMetrics(), new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    notices =
        Counter.builder("leeway.notices").description("Notices published.").register(registry);
    estimates =
        Counter.builder("leeway.estimates")
            .description("Estimates of watched queries.")
            .register(registry);
    answerAge =
        Timer.builder("leeway.answer.age")
            .description("How old answers were when they were published.")
            .serviceLevelObjectives(AGE_BUCKETS)
            .register(registry);
    for (Status status : Status.values()) {
      addMetersOf(status);
    }
    addClusterGauges();
    addQueryMemoryGauges();
  }

  synchronized String scrape(ClusterOverview seen, Redundancy redundancy, int streams) {
    redundancyMeters.show(redundancy);
    loadMeters.show(seen);
    overview = seen;
    openStreams = streams;
    return registry.scrape();
  }

  @Override
  public void onAnswers(List<Answer> batch) {
    long nowUs = clock.nowUs();
    for (Answer answer : batch) {
      answerAge.record(nowUs - answer.timestampUs(), TimeUnit.MICROSECONDS);
      Objects.requireNonNull(answers.get(answer.status())).increment();
    }
  }

  @Override
  public void onNotice(Notice notice) {
    notices.increment();
  }

  @Override
  public void onEstimates(List<Estimate> news) {
    estimates.increment(news.size());
  }

  @Override
  public void onDeleted(String query) {}

  private void addQueryMemoryGauges() {
    Gauge.builder("leeway.query.memory.used.bytes", () -> overview.queryMemory().usedBytes())
        .description("The estimated heap of the queries that are served.")
        .register(registry);
    Gauge.builder(
            "leeway.query.memory.capacity.bytes", () -> overview.queryMemory().capacityBytes())
        .description("The heap that is set aside for queries.")
        .register(registry);
    Gauge.builder("leeway.suspended.queries", () -> overview.queryMemory().suspendedQueries())
        .description("Queries that are not served, for lack of memory or time.")
        .register(registry);
  }

  private void addMetersOf(Status status) {
    String name = status.name().toLowerCase(Locale.ROOT);
    answers.put(
        status,
        Counter.builder("leeway.answers")
            .description("Answers published.")
            .tag("status", name)
            .register(registry));
    Gauge.builder("leeway.queries", () -> overview.answers().getOrDefault(status, 0))
        .description("Queries, by the status of their current answer.")
        .tag("status", name)
        .register(registry);
  }

  private void addClusterGauges() {
    addGauge(
        "leeway.usable.queries",
        "Queries whose current answer may be acted on.",
        ClusterOverview::usableAnswers);
    addGauge(
        "leeway.healthy",
        "1 if this coordinator is fit to serve clients.",
        seen -> seen.problem() == null ? 1 : 0);
    addGauge(
        "leeway.sources",
        "Sources in the whole cluster.",
        seen -> seen.zones().stream().mapToInt(state -> state.zone().size()).sum());
    addGauge(
        "leeway.silent.sources",
        "Sources in the whole cluster that missed the last beat.",
        seen -> seen.zones().stream().mapToInt(state -> state.silent().cardinality()).sum());
    addGauge(
        "leeway.unenrolled.sources",
        "Sources that the inventory lists and no agent has enrolled.",
        ClusterOverview::unenrolledSources);
    addGauge(
        "leeway.maintenance.sources",
        "Sources that are in maintenance, and count in no query.",
        ClusterOverview::sourcesInMaintenance);
    addGauge(
        "leeway.unconfirmed.retirements",
        "Automatic retirements that count against their limits.",
        seen -> seen.retirements().unconfirmed());
    addGauge(
        "leeway.held.back.retirements",
        "Long-silent sources that are kept because automatic retirement is at its limit.",
        seen -> seen.retirements().heldBack());
    addGauge(
        "leeway.out.of.range.values",
        "Values in the whole cluster that were last heard outside their metric's declared range.",
        seen -> seen.outOfRange().stream().mapToInt(breach -> breach.sources().size()).sum());
    addGauge(
        "leeway.unreachable.coordinators",
        "Coordinators that this one does not hear from.",
        seen -> (int) seen.coordinators().stream().filter(other -> !other.reachable()).count());
    addGauge("leeway.watches", "Open streams of answers.", seen -> openStreams);
  }

  private void addGauge(String name, String help, ToIntFunction<ClusterOverview> reading) {
    Gauge.builder(name, () -> reading.applyAsInt(overview)).description(help).register(registry);
  }
}
