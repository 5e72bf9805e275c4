package io.leeway.bench;

import io.leeway.bench.fleet.Background;
import io.leeway.bench.fleet.Secrets;
import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.local.Child;
import io.leeway.bench.local.Launcher;
import io.leeway.bench.local.LocalCluster;
import io.leeway.bench.local.Placement;
import io.leeway.bench.local.ProcessFaults;
import io.leeway.bench.local.RollingRestart;
import io.leeway.bench.local.Sizing;
import io.leeway.bench.local.Starvation;
import io.leeway.bench.network.RouterReport;
import io.leeway.bench.role.Merger;
import io.leeway.bench.role.MeterRole;
import io.leeway.bench.role.Parts;
import io.leeway.workload.Workload;
import io.leeway.workload.files.Folders;
import io.leeway.workload.files.Json;
import io.leeway.workload.judge.Judge;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.FaultRow;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Consumer;

/**
 * Replays a workload in real time on this machine: starts a cluster and the roles, strikes the
 * processes that the workload says to, and then merges and judges the record.
 */
public final class Bench {
  private static final String LOGS = "logs";
  private static final String ROUTER_REPORT = "router.json";
  private static final String SCRATCH = "scratch";
  private static final long CHECK_EVERY_US = 250_000;

  /** After the end, the clients may still be retrying a write or listing the queries. */
  private static final long WIND_DOWN_US = 90_000_000;

  /** A run whose processes have all been launched, though they may not be ready yet. */
  private record Opening(Timeline timeline, List<Child> roles, Background<ColdStart.Launch> launch)
      implements AutoCloseable {
    @Override
    public void close() {
      launch.close();
    }
  }

  private final Path workloadFolder;
  private final Workload workload;
  private final RecordFolder record;
  private final LocalCluster.Shape shape;
  private final Consumer<String> progress;
  private final Secrets secrets;
  private final Sizing sizing;
  private final Parts parts;
  private boolean rollingRestart;
  private boolean fromCold;
  private Starvation starvation = Starvation.NONE;
  private OptionalDouble estimateBudget = OptionalDouble.empty();

  /**
   * Prepares a run.
   *
   * @param workload what the folder holds, as it is to be played
   * @param recordFolder gets the record, and every process's log under logs/
   * @param secure whether to make keys for the run, and to seal and encrypt as a deployment would
   */
  public Bench(
      Path workloadFolder,
      Workload workload,
      Path recordFolder,
      LocalCluster.Shape shape,
      boolean secure,
      Consumer<String> progress)
      throws IOException {
    this.workloadFolder = workloadFolder;
    this.workload = workload;
    if (workload.outline().durationUs() > Applied.LONGEST_RUN_US) {
      throw new IllegalArgumentException("a record holds at most 71 minutes: shorten the workload");
    }
    if (workload.network().isPresent() && !secure) {
      throw new IllegalArgumentException("a workload with a network.json runs with security on");
    }
    this.record = RecordFolder.create(recordFolder);
    this.shape = shape;
    this.secrets =
        secure ? Secrets.in(recordFolder.resolve(SCRATCH).resolve("keys")) : Secrets.NONE;
    this.progress = progress;
    this.sizing = Sizing.of(workload);
    this.parts = new Parts(recordFolder.resolve(SCRATCH).resolve("parts"));
  }

  /** Has every process of the cluster restarted in turn, after the warm-up. */
  public void addRollingRestart() {
    if (workload.faults().stream().anyMatch(fault -> fault.kind().strikesProcess())) {
      throw new IllegalArgumentException("a rolling restart needs a run in which no process fails");
    }
    rollingRestart = true;
  }

  /**
   * Launches the cluster and the clients all at once, at the workload's first step, and times the
   * {@link ColdStart}. Otherwise the first step waits until all is ready.
   */
  public void startFromCold() {
    fromCold = true;
  }

  /** In place of the cluster's default. Not for a cold start, which times the defaults. */
  public void setEstimateBudget(double budget) {
    estimateBudget = OptionalDouble.of(budget);
  }

  /** For the whole run. The fleet is given no more time to report than it would be without. */
  public void starve(Starvation chosen) {
    starvation = chosen;
  }

  public Outcome run(Launcher.Program program) throws IOException, InterruptedException {
    Path scratch = record.path().resolve(SCRATCH);
    Folders.delete(scratch);
    List<Usage> usage;
    ColdStart.Launch launch;
    try (Placement placement = new Placement(workload, sizing, scratch);
        Launcher launcher =
            new Launcher(program, sizing, starvation, record.path().resolve(LOGS))) {
      LocalCluster cluster =
          new LocalCluster(shape, secrets, workload, sizing, launcher, placement, scratch);
      progress.accept(
          "Starting %d coordinators and %d catalog members, for %,d sources in %,d zones, security %s"
              .formatted(
                  shape.coordinators(),
                  shape.catalogMembers(),
                  workload.fleet().originalSize(),
                  cluster.relays().zones().size(),
                  secrets.folder().isPresent() ? "on" : "off"));
      cluster
          .loneZone()
          .ifPresent(
              zone ->
                  progress.accept(
                      "The lone relays serve %s, of %d sources"
                          .formatted(zone.name(), zone.sources().size())));
      try (Opening opening = fromCold ? openCold(cluster, launcher) : open(cluster, launcher)) {
        starvation.checkNames(launcher.children());
        usage = replay(cluster, launcher, opening);
        launch = opening.launch().await();
      }
      if (placement.router().isPresent()) {
        RouterReport report = placement.router().get().report();
        Json.write(record.path().resolve(ROUTER_REPORT), report);
        progress.accept(report.summary());
      }
    }
    progress.accept("Checking every answer");
    new Merger(workload, parts, record).merge();
    Folders.delete(scratch);
    ColdStart coldStart = fromCold ? ColdStart.measure(launch, workload, record) : null;
    return Outcome.of(Judge.judge(workload, record), usage, coldStart);
  }

  private Opening open(LocalCluster cluster, Launcher launcher)
      throws IOException, InterruptedException {
    Background<ColdStart.Launch> launch = launchCore(cluster);
    launch.await();
    estimateBudget.ifPresent(cluster::setEstimateBudget);
    cluster.startRelays(workloadFolder);
    long firstPuts =
        workload.operations().stream().filter(operation -> operation.step() == 0).count();
    Timeline timeline =
        startingIn(sizing.leadUs(firstPuts, workload.outline().warmupUs()), cluster);
    RoleLauncher starter =
        new RoleLauncher(cluster, launcher, workloadFolder, workload, timeline, parts);
    List<Child> roles = starter.startFleet();
    roles.addAll(starter.startClients());
    return new Opening(timeline, roles, launch);
  }

  /** The fleet stands for servers that are running anyway, so it alone has a head start. */
  private Opening openCold(LocalCluster cluster, Launcher launcher)
      throws IOException, InterruptedException {
    Timeline timeline = startingIn(sizing.fleetStartUs(), cluster);
    RoleLauncher starter =
        new RoleLauncher(cluster, launcher, workloadFolder, workload, timeline, parts);
    List<Child> roles = starter.startFleet();
    superviseUntil(timeline.startUs(), launcher);
    Background<ColdStart.Launch> launch = launchCore(cluster);
    cluster.startRelays(workloadFolder);
    roles.addAll(starter.startClients());
    return new Opening(timeline, roles, launch);
  }

  private Timeline startingIn(long leadUs, LocalCluster cluster) {
    long regionsUs = sizing.regionsStartUs(cluster.placement().groups().size());
    return new Timeline(Timeline.nowUs() + leadUs + regionsUs, workload.outline());
  }

  private static Background<ColdStart.Launch> launchCore(LocalCluster cluster) throws IOException {
    long launchedUs = Timeline.nowUs();
    cluster.startCore();
    return Background.start("start", () -> ColdStart.Launch.watch(launchedUs, cluster));
  }

  private List<Usage> replay(LocalCluster cluster, Launcher launcher, Opening opening)
      throws IOException, InterruptedException {
    Timeline timeline = opening.timeline();
    MeterRole meter = new MeterRole(timeline, cluster.trafficFiles(), parts, "local");
    Progress teller = new Progress(timeline, workload.faults(), cluster, progress);
    Background.Chore restarts =
        rollingRestart ? new RollingRestart(cluster, timeline, progress)::run : () -> {};
    try (ProcessFaults processFaults = new ProcessFaults(cluster, timeline, workload.faults());
        Background<?> restarting = Background.run("rolling restart", restarts);
        Background<?> metering = Background.run("meter", meter::run);
        Background<?> telling = Background.run("progress", teller::tell)) {
      Usage.Reading warm = superviseUntil(timeline.warmUs(), launcher);
      Usage.Reading end = superviseUntil(timeline.endUs(), launcher);
      List<Usage> usage = Usage.between(warm, end, launcher);
      recordFaults(processFaults.await());
      restarting.await();
      metering.await();
      telling.await();
      for (Child role : opening.roles()) {
        awaitExit(role, timeline.endUs() + WIND_DOWN_US);
      }
      launcher.check();
      return usage;
    }
  }

  private void recordFaults(List<FaultRow> faults) throws IOException {
    parts.create(Parts.Role.FAULTS, "local").faults().write(faults);
    for (FaultRow row : faults) {
      if (row.catalogLeader() != null) {
        progress.accept(
            "At the cut of a region, the catalog's leader was in " + row.catalogLeader());
      }
    }
  }

  /** Gives up as soon as a process fails by itself. */
  private static Usage.Reading superviseUntil(long untilUs, Launcher launcher)
      throws IOException, InterruptedException {
    while (Timeline.nowUs() < untilUs) {
      launcher.check();
      Timeline.sleepUntil(Math.min(untilUs, Timeline.nowUs() + CHECK_EVERY_US));
    }
    return Usage.Reading.of(launcher.children(), Timeline.nowUs());
  }

  private static void awaitExit(Child role, long deadlineUs)
      throws IOException, InterruptedException {
    while (role.isAlive()) {
      if (Timeline.nowUs() > deadlineUs) {
        throw new IOException(role.name() + " was still at work long after the end: see its log");
      }
      Timeline.sleepUntil(Timeline.nowUs() + CHECK_EVERY_US);
    }
  }
}
