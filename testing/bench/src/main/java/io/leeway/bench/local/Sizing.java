package io.leeway.bench.local;

import io.leeway.protocol.time.ReportTimes;
import io.leeway.workload.Workload;
import io.leeway.workload.series.Exporters;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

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

  /**
   * Agents get so many threads where relays get one. A report waits for all before it on its
   * thread, as no real one does, and with 4,000 that added 100 ms to the age of every answer.
   */
  private static final int AGENT_THREADS_PER_THREAD = 4;

  private static final int THREADS_PER_PROCESS = 4;

  /**
   * One thread of each process hands values to its agents. A source costs it as much as two values.
   */
  private static final int FEEDS_PER_PROCESS = 150_000;

  /**
   * Every thread hands over its own servers' series, so more processes would only compile the same
   * code more often.
   */
  private static final int THREADS_PER_PROCESS_OF_SERIES = 8;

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
  private static final int SERIES_BYTES_AT_AGENT = 4_000;

  private static final int SERIES_BYTES_AT_RELAY = 250;

  /**
   * Agents get up to this much for each series, while the whole fleet has under 1.75 GB for each
   * core.
   */
  private static final int ROOMY_SERIES_BYTES_AT_AGENT = 10_000;

  private static final int ROOMY_ROW_SERIES_BYTES = 120_000;
  private static final long FLEET_BYTES_PER_CORE = 7L << 28;

  /** The threads of the collector share this work. */
  private static final long TOUCHING_US_PER_MEGABYTE = 8_000;

  private static final int ROSTERS_WITH_EVALUATORS = 6;

  private static final long USUAL_WARMUP_US = 40_000_000;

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
    if (series > 0) {
      return divideUp(threads(), THREADS_PER_PROCESS_OF_SERIES);
    }
    int feeds = 2 + metrics + rowSeries * FEEDS_PER_ROW_SERIES;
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
    return divideUp(
        Math.min(
            AGENT_THREADS_PER_THREAD * threads(),
            divideUp(AGENT_THREADS_PER_THREAD * load(), SOURCES_PER_THREAD)),
        fleetProcesses());
  }

  /** Whole pairs, so that a zone's relays do not fail together. */
  int relayProcesses() {
    return 2 * divideUp(threads(), 2 * THREADS_PER_PROCESS);
  }

  /** Twice the even share, since a process may hold the active relay of every zone that it has. */
  int threadsPerRelayProcess() {
    return Math.min(cores, divideUp(2 * threads(), relayProcesses()));
  }

  /**
   * The collector marks all that is live whenever the rest has filled, so spare memory saves time.
   */
  public int fleetHeapMegabytes(int agents) {
    long leastBytes = (long) series * SERIES_BYTES_AT_AGENT;
    long roomyBytes =
        (long) series * ROOMY_SERIES_BYTES_AT_AGENT + (long) rowSeries * ROOMY_ROW_SERIES_BYTES;
    long affordableBytes = FLEET_BYTES_PER_CORE * cores / Math.max(1, sources);
    return heapMegabytes(agents, Math.max(leastBytes, Math.min(roomyBytes, affordableBytes)));
  }

  int relayHeapMegabytes(int sourcesHeld) {
    return heapMegabytes(sourcesHeld, (long) series * SERIES_BYTES_AT_RELAY);
  }

  /**
   * Returns the packaged heap, or if that is more, four times what was found live: the whole roster
   * for each thread that has one, a share of the values, and every query.
   */
  int coordinatorHeapMegabytes(int coordinators, int queries) {
    long liveBytes =
        30_000_000
            + 600L * sources * (series == 0 ? 1 : ROSTERS_WITH_EVALUATORS)
            + (800L * readings() + 130L * series) * sources / coordinators
            + (3_000L + 750L * series) * queries;
    return (int) Math.max(JvmOptions.COORDINATOR_HEAP_MEGABYTES, 4 * liveBytes >> 20);
  }

  /** How long the fleet's processes need until they can hand values to their agents. */
  public long fleetStartUs() {
    return 4_000_000 + touchingUs() + sources * 1_000_000L / Math.min(30_000, 1_000 * cores);
  }

  /** How much longer a start takes because every region has processes of its own. */
  public long regionsStartUs(int regions) {
    return (regions - 1) * Math.max(1_000_000L, 12_000_000L / cores);
  }

  /**
   * Returns how long the fleet needs to start and enrol, and the first queries to be put. A long
   * warm-up has time for the puts, and the agents' work then grows no faster than it is compiled.
   */
  public long leadUs(long firstPuts, long warmupUs) {
    long putsUs = firstPuts * (series == 0 ? 700 : 10_000);
    long spareUs = Math.max(0, warmupUs - USUAL_WARMUP_US) / 2;
    return 8_000_000
        + touchingUs()
        + sources * 1_000_000L / Math.min(6_000, 500 * cores)
        + Math.max(0, putsUs - spareUs);
  }

  /**
   * Returns how long a process of the fleet takes to touch the part of its heap that series need.
   */
  private long touchingUs() {
    return series + rowSeries == 0
        ? 0
        : TOUCHING_US_PER_MEGABYTE
            * fleetHeapMegabytes(sources / fleetProcesses())
            / new JvmOptions(cores, series > 0).concurrentCollectors();
  }

  private int readings() {
    return metrics + rowSeries * GAUGES_PER_ROW_SERIES;
  }

  /** Returns how many threads the burst of reports would keep busy at each end. */
  private int threads() {
    return Math.max(1, Math.min(cores / 2, divideUp(load(), SOURCES_PER_THREAD)));
  }

  /** Returns how many sources of gauges would make as much work. */
  private int load() {
    return (int) (sources * (1 + series * SERIES_US / REPORT_US));
  }

  private int heapMegabytes(int sourcesHeld, long seriesBytesEach) {
    long kilobytesEach = 20 + 10L * readings() + seriesBytesEach / 1_024;
    return (int) (256 + sourcesHeld * kilobytesEach / 1_024);
  }

  private static int divideUp(int amount, int by) {
    return (amount + by - 1) / by;
  }
}
