package io.leeway.bench.local;

import io.leeway.protocol.time.ReportTimes;
import io.leeway.workload.Workload;
import io.leeway.workload.series.Exporters;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/**
 * How many processes and threads a fleet gets on this machine. The load is all just after each
 * beat, so these follow from that burst and not from the mean.
 *
 * @param metrics the gauges of each source
 * @param series its labelled series, most of which some query asks about
 * @param rowSeries its values that are handed over as series at every step
 */
public record Sizing(int cores, int sources, int metrics, int series, int rowSeries) {
  /** What one thread can send, or take in, within the burst. */
  private static final int SOURCES_PER_THREAD = 4_000;

  private static final int THREADS_PER_PROCESS = 4;

  /**
   * One thread of each process hands values to its agents. A source costs it as much as two values.
   */
  private static final int FEEDS_PER_PROCESS = 150_000;

  /** Series are handed over less often than gauges. */
  private static final int SERIES_PER_FEED = 4;

  /**
   * The thread that hands over a row of series also evaluates them, in about 7 us each. This many
   * feeds for each leave that thread idle for over half of a step.
   */
  private static final int FEEDS_PER_ROW_SERIES = 12;

  /** To report and keep such a series costs about as much as so many gauges. */
  private static final int GAUGES_PER_ROW_SERIES = 3;

  /**
   * The processor time that an agent and its relay spend on a report, and on each of its values.
   */
  private static final int REPORT_US = 32;

  private static final int READING_US = 4;

  private static final double SERIES_US = 1.5;

  /** Twice what was found live for each series: windows at its agent, and reports at a relay. */
  private static final int SERIES_BYTES_AT_AGENT = 3_300;

  private static final int SERIES_BYTES_AT_RELAY = 250;

  /** With fewer cores than this, parallel collectors and the optimising compiler only compete. */
  private static final int ROOMY_CORES = 4;

  /** As the {@code leeway} script gives to every server. */
  private static final List<String> LESS_INLINING =
      List.of("-XX:InlineSmallCode=800", "-XX:FreqInlineSize=150", "-XX:LoopUnrollLimit=0");

  public static Sizing of(int sources, int metrics) {
    return new Sizing(Runtime.getRuntime().availableProcessors(), sources, metrics, 0, 0);
  }

  public static Sizing of(Workload workload) {
    int rowSeries = workload.rowsAreSeries() ? workload.outline().metrics().size() : 0;
    return new Sizing(
        Runtime.getRuntime().availableProcessors(),
        workload.fleet().size(),
        workload.gauges().size(),
        workload.exporters().isPresent() ? Exporters.SERIES_EACH : 0,
        rowSeries);
  }

  /** For a part of the fleet that has processes of its own. */
  Sizing forSources(int count) {
    return new Sizing(cores, count, metrics, series, rowSeries);
  }

  public int fleetProcesses() {
    int feeds = 2 + metrics + series / SERIES_PER_FEED + rowSeries * FEEDS_PER_ROW_SERIES;
    int toFeed = divideUp(sources * feeds, FEEDS_PER_PROCESS);
    return Math.min(threads(), Math.max(toFeed, divideUp(threads(), THREADS_PER_PROCESS)));
  }

  /**
   * Real agents and relays have processors of their own. Where these cannot all report in the usual
   * time, they are given longer, since reports that queue come in no steady order and lose leases.
   */
  Duration spread() {
    long burstUs =
        (long) (sources * (REPORT_US + readings() * READING_US + series * SERIES_US)) / cores;
    return Duration.of(
        burstUs < 2 * ReportTimes.SPREAD_US
            ? ReportTimes.SPREAD_US
            : Math.min(ReportTimes.WIDEST_SPREAD_US, burstUs),
        ChronoUnit.MICROS);
  }

  public int threadsPerFleetProcess() {
    return divideUp(threads(), fleetProcesses());
  }

  /** Whole pairs, so that a zone's relays do not fail together. */
  int relayProcesses() {
    return 2 * divideUp(threads(), 2 * THREADS_PER_PROCESS);
  }

  /** Twice the even share, since a process may hold the active relay of every zone that it has. */
  int threadsPerRelayProcess() {
    return Math.min(cores, divideUp(2 * threads(), relayProcesses()));
  }

  public int fleetHeapMegabytes(int agents) {
    return heapMegabytes(agents, SERIES_BYTES_AT_AGENT);
  }

  int relayHeapMegabytes(int sourcesHeld) {
    return heapMegabytes(sourcesHeld, SERIES_BYTES_AT_RELAY);
  }

  /** Four times what was found live: the whole roster, a share of the values, and every query. */
  int coordinatorHeapMegabytes(int coordinators, int queries) {
    long liveBytes =
        30_000_000
            + 600L * sources
            + 800L * sources * readings() / coordinators
            + (3_000L + 150L * series) * queries;
    return (int) Math.max(512, 4 * liveBytes >> 20);
  }

  /** How long the fleet's processes need until they can hand values to their agents. */
  public long fleetStartUs() {
    return 4_000_000 + sources * 1_000_000L / Math.min(30_000, 1_000 * cores);
  }

  /** How much longer a start takes because every region has processes of its own. */
  public long regionsStartUs(int regions) {
    return (regions - 1) * Math.max(1_000_000L, 12_000_000L / cores);
  }

  /** How long the fleet needs to start and enrol, and the first queries to be put. */
  public long leadUs(long firstPuts) {
    long putUs = series == 0 ? 700 : 10_000;
    return 8_000_000 + sources * 1_000_000L / Math.min(6_000, 500 * cores) + firstPuts * putUs;
  }

  /**
   * All allocation happens in the burst, so that is where a collector's pauses fall. A process of
   * thousands of agents or dozens of relays would pause them all at once, as no real fleet does, so
   * it gets a concurrent collector.
   */
  List<String> collectorOptions(ProcessRole duty) {
    if (cores < ROOMY_CORES) {
      return List.of("-XX:+UseSerialGC");
    }
    return switch (duty) {
      case FLEET, RELAYS, CLIENTS -> List.of("-XX:+UseZGC", "-XX:ConcGCThreads=2");
      case CATALOG, COORDINATORS ->
          List.of(
              "-XX:+UseG1GC",
              "-XX:+UseTransparentHugePages",
              "-XX:ParallelGCThreads=" + Math.min(8, cores / 2));
    };
  }

  /**
   * Left alone, each JVM would take a dozen threads for compiling, as if the machine were its own.
   * When all start together, those crowd out the threads that do the work.
   */
  List<String> compilerOptions(ProcessRole duty) {
    List<String> options = new ArrayList<>();
    options.add(cores < ROOMY_CORES ? "-XX:TieredStopAtLevel=1" : "-XX:CICompilerCount=2");
    if (duty.isCentral()) {
      options.addAll(LESS_INLINING);
    }
    return options;
  }

  private int readings() {
    return metrics + rowSeries * GAUGES_PER_ROW_SERIES;
  }

  /** For the agents; the relays get as many again. */
  private int threads() {
    int load = (int) (sources * (1 + series * SERIES_US / REPORT_US));
    return Math.max(1, Math.min(cores / 2, divideUp(load, SOURCES_PER_THREAD)));
  }

  private int heapMegabytes(int sourcesHeld, long bytesPerSeries) {
    long kilobytesEach = 20 + 10L * readings() + series * bytesPerSeries / 1_024;
    return (int) (256 + sourcesHeld * kilobytesEach / 1_024);
  }

  private static int divideUp(int amount, int by) {
    return (amount + by - 1) / by;
  }
}
