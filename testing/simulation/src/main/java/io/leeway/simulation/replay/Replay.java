package io.leeway.simulation.replay;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.model.membership.Pins;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Roster;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.TimedWorkers;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import io.leeway.workload.Outline;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import io.leeway.workload.files.Folders;
import io.leeway.workload.judge.Judge;
import io.leeway.workload.judge.Verdict;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.CatalogRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.Run;
import io.leeway.workload.record.TrafficRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a workload on a simulated cluster. */
public final class Replay {
  private static final long SECOND_US = 1_000_000;
  private static final int MAX_ENROLMENT_SECONDS = 60;
  private static final Labels ROW_LABELS = Labels.of(Workload.ROW_LABELS);

  /**
   * How the cluster is set up.
   *
   * @param clockErrorUs what every host declares; their clocks are in fact right
   * @param relayClockErrorUs what relays declare instead, if anything
   * @param roundTripUs between a relay and a coordinator, on top of a local network's
   * @param coordinators how many there are, unless a network.json says
   */
  public record Setup(
      Allocator allocator,
      long clockErrorUs,
      OptionalLong relayClockErrorUs,
      Settings settings,
      long roundTripUs,
      int coordinators) {}

  /**
   * What a run showed. The breakdowns cover the measured window, in percent of streaming.
   *
   * @param messagesPercent all messages, by kind
   * @param reportsPercent the reports into coordinators, by kind
   */
  public record Result(
      Verdict verdict,
      Map<String, Double> messagesPercent,
      Map<String, Double> reportsPercent,
      Askers.@Nullable Figures questions) {}

  /**
   * What is done besides the workload.
   *
   * @param questions how many {@link Askers} ask in a second
   * @param evaluators how many threads each coordinator has for the queries of series
   * @param workers how many threads help each coordinator's own
   * @param costs is told what each beat has cost the coordinators
   * @param slowdown how many times their real processor time the coordinators' work takes
   */
  public record Extras(
      int questions,
      int evaluators,
      int workers,
      @Nullable Consumer<String> costs,
      double slowdown) {
    public static final Extras NONE = new Extras(0, 0, 0, null, 0);
  }

  /** A replay puts all its queries at once, with code that is not yet compiled. */
  private static final int FREE_BEATS = 3;

  private final World world = new World(1);
  private final Timeline timeline = world.timeline();
  private final Writes writes = new Writes(world);
  private final Traffic traffic = new Traffic();
  private final Workload workload;
  private final Outline outline;
  private final Clients clients;
  private final Deployment deployment;
  private final Changes changes;
  private final Optional<SeriesInputs> series;

  private Replay(Workload workload, Setup setup) {
    this.workload = workload;
    this.outline = workload.outline();
    this.clients = new Clients(world, workload);
    this.deployment = new Deployment(world, workload, setup, clients::answerListenerOf);
    this.changes = new Changes(world, workload, deployment, writes);
    this.series = workload.exporters().map(all -> new SeriesInputs(workload, all, deployment));
    world.network().lengthenUplinks(setup.roundTripUs());
    world.network().tap(traffic);
    world.network().tap(changes);
  }

  /** Runs the workload and judges it, keeping no record. */
  public static Result run(Workload workload, Setup setup) throws IOException {
    return run(workload, setup, Extras.NONE);
  }

  /** Does the same, with some extras. */
  public static Result run(Workload workload, Setup setup, Extras extras) throws IOException {
    Path scratch = Files.createTempDirectory("leeway-replay");
    try {
      return run(workload, setup, extras, RecordFolder.create(scratch));
    } finally {
      Folders.delete(scratch);
    }
  }

  /** Runs the workload, fills the record's folder, and judges it. */
  public static Result run(Workload workload, Setup setup, RecordFolder record) throws IOException {
    return run(workload, setup, Extras.NONE, record);
  }

  /** Does the same, with some extras. */
  public static Result run(Workload workload, Setup setup, Extras extras, RecordFolder record)
      throws IOException {
    return run(workload, setup, extras, record, world -> {});
  }

  /** Does the same, and lets a test add faults of its own once the fleet has enrolled. */
  static Result run(
      Workload workload, Setup setup, Extras extras, RecordFolder record, Consumer<World> faults)
      throws IOException {
    if (extras.questions() > 0 && workload.exporters().isPresent()) {
      throw new IllegalArgumentException(
          "questions need a workload of gauges, which may be handed over as series");
    }
    Replay replay = new Replay(workload, setup);
    replay.world.setEvaluators(extras::evaluators);
    replay.world.setWorkers(new TimedWorkers(extras.workers()));
    replay.enrolFleet(setup.settings());
    Askers askers = new Askers(replay.world, workload);
    askers.schedule(replay.deployment, replay.timeline.nowUs(), extras.questions());
    if (extras.costs() != null) {
      BeatCosts.start(replay.world, setup.settings().timetable().beatUs(), extras.costs());
    }
    if (extras.slowdown() > 0) {
      replay.timeline.after(
          FREE_BEATS * setup.settings().timetable().beatUs(),
          () ->
              replay
                  .world
                  .coordinators()
                  .forEach(host -> host.processor().setSlowdown(extras.slowdown())));
    }
    faults.accept(replay.world);
    replay.play(record);
    Outline outline = workload.outline();
    double streamed =
        workload.streamingMessagesPerSecond()
            * (outline.durationUs() - outline.warmupUs())
            / SECOND_US;
    return new Result(
        Judge.judge(workload, record),
        replay.traffic.messagesPercent(streamed),
        replay.traffic.reportsPercent(streamed),
        askers.figures());
  }

  private void enrolFleet(Settings settings) {
    world.coordinators().forEach(Host::start);
    writes.submit(new Command.Configure(settings), outcome -> {});
    for (Zone zone : deployment.zones()) {
      writes.submit(
          new FleetChange.PinZone(zone.name(), new Pins(zone.pins(workload.fleet()))),
          outcome -> {});
    }
    for (var declared : workload.gauges()) {
      Metric metric =
          new Metric(declared.name(), "", declared.min(), declared.max(), declared.resolution());
      writes.submit(new Command.DeclareMetric(metric), outcome -> {});
    }
    timeline.runUntil(timeline.nowUs() + 2 * SECOND_US);
    world.relays().forEach(Host::start);
    // A coordinator's host does this, and a zone has no witnesses until then.
    timeline.every(
        SECOND_US,
        () -> world.coordinators().forEach(host -> host.request(CoordinatorApi::recordRelays)));
    timeline.runUntil(timeline.nowUs() + SECOND_US);
    Arrays.stream(deployment.sourcesByPhase())
        .filter(workload.fleet()::isOriginal)
        .forEach(source -> deployment.server(source).join());
    for (int second = 0; enrolled() < workload.fleet().originalSize(); second++) {
      if (second == MAX_ENROLMENT_SECONDS) {
        throw new IllegalStateException("only " + enrolled() + " sources enrolled in a minute");
      }
      timeline.runUntil(timeline.nowUs() + SECOND_US);
    }
    // Starts part of the way through a beat, as a real run would.
    timeline.runUntil(timeline.nowUs() + settings.timetable().leaseUs() + 12_345);
  }

  private int enrolled() {
    Roster roster = deployment.catalog().rosters().at(timeline.nowUs());
    return roster == null ? 0 : roster.sources();
  }

  private void play(RecordFolder record) throws IOException {
    long startUs = timeline.nowUs();
    long endUs = startUs + outline.durationUs();
    Operations operations = new Operations(timeline, writes, workload);
    Faults faults = new Faults(world, workload, deployment);
    List<TrafficRow> totals = new ArrayList<>(List.of(traffic.totals(startUs)));
    operations.schedule(startUs, outline.stepUs());
    faults.schedule(startUs);
    clients.start(deployment.regions());
    timeline.every(SECOND_US, () -> totals.add(traffic.totals(timeline.nowUs())));
    timeline.at(startUs + outline.warmupUs(), traffic::restartBreakdown);

    feedValues(startUs, record.createApplied(outline.steps(), workload.fleet().size()));
    timeline.runUntil(endUs);
    if (outline.durationUs() % SECOND_US != 0) {
      totals.add(traffic.totals(endUs));
    }

    record.writeRun(new Run(startUs, endUs, 0));
    clients.write(record);
    changes.write(record);
    record.operations().write(operations.rows());
    record.faults().write(faults.rows());
    record.traffic().write(totals);
    record
        .catalog()
        .write(
            deployment.catalog().queries().values().stream()
                .filter(query -> !query.isAlertRanking())
                .map(query -> new CatalogRow(query.id(), query.revision()))
                .toList());
  }

  /**
   * Values outnumber all events several times over, so they drive the timeline and are not on it.
   */
  private void feedValues(long startUs, Applied applied) {
    int gauges = workload.gauges().size();
    for (int step = 0; step < outline.steps(); step++) {
      for (int source : deployment.sourcesByPhase()) {
        timeline.runUntil(startUs + workload.dueUs(step, source));
        changes.make(step, source);
        long atUs = timeline.nowUs() - startUs;
        applied.set(step, source, atUs, atUs);
        series.ifPresent(inputs -> inputs.publishNextStep(source));
        if (workload.rowsAreSeries()) {
          deployment.source(source).publish(rowAsSeries(step, source));
        }
        for (int metric = 0; metric < gauges; metric++) {
          deployment.source(source).set(metric, workload.values().get(step, source, metric));
        }
      }
    }
  }

  private Scrape rowAsSeries(int step, int source) {
    Scrape.Builder row = new Scrape.Builder(metric -> true);
    for (int metric = 0; metric < outline.metrics().size(); metric++) {
      String name = outline.metrics().get(metric).name();
      row.add(name, ROW_LABELS, workload.values().get(step, source, metric));
    }
    return row.build();
  }
}
