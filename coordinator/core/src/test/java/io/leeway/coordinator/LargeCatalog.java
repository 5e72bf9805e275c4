package io.leeway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.TimeChange;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.time.Clock;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes the log of a fleet that is labelled and queried much as the bench's is. */
final class LargeCatalog implements CatalogLog, CatalogReplica.Observer {
  static final int SOURCES_PER_QUERY = 20;
  private static final int SOURCES_PER_ZONE = 240;
  private static final int SOURCES_PER_POOL = 1_000;
  private static final List<String> GAUGES = List.of("connections", "egress_mbps", "error_rate");

  /** The labels that a query tests. */
  private static final List<String> SELECTORS =
      List.of(
          "region",
          "hardware region",
          "pool",
          "pool region",
          "pool region",
          "pool hardware",
          "site",
          "site",
          "rack",
          "rack");

  private final SplittableRandom random = new SplittableRandom(1);
  private final CatalogReplica replica = new CatalogReplica(this, Clock.SYSTEM, random, this);
  private final LongSummaryStatistics entriesUs = new LongSummaryStatistics();
  private final LongSummaryStatistics snapshotsUs = new LongSummaryStatistics();
  private final int sources;
  private final long startUs;
  private byte[] lastEntry = {};
  private int servers;
  private boolean compacts;

  LargeCatalog(int sources, long startUs) {
    this.sources = sources;
    this.startUs = startUs;
  }

  Catalog catalog() {
    return replica.catalog();
  }

  RosterScanner scanner() {
    return replica.scanner();
  }

  /** Returns the times of the entries that began a snapshot. */
  LongSummaryStatistics snapshotsUs() {
    return snapshotsUs;
  }

  /** Returns the times of the other entries. */
  LongSummaryStatistics entriesUs() {
    return entriesUs;
  }

  static long timeUs(Runnable work) {
    long beforeNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeNs) / 1_000;
  }

  void restore(byte[] snapshot) {
    replica.onSnapshot(1, snapshot);
    servers = catalog().rosters().latest().sources();
  }

  void fill() {
    enrol();
    putQueries(sources / SOURCES_PER_QUERY);
  }

  void enrol() {
    GAUGES.forEach(
        name -> write(new Command.DeclareMetric(new Metric(name, "", 0, 1e6, 1)), startUs));
    for (int number = 0; servers < sources; number++) {
      int zone = number;
      write(new Command.Enrol("site" + zone, List.of()), startUs);
      List<RunClaim> runs =
          IntStream.range(0, SOURCES_PER_ZONE).mapToObj(unused -> newRun(zone)).toList();
      write(new FleetChange.RecordRuns("site" + zone, runs), startUs);
    }
  }

  void putQueries(int count) {
    for (int number = 0; number < count; number++) {
      String text = "sum(%s{%s}) within 1%%".formatted(GAUGES.get(number % 3), anySelector());
      write(new Command.PutQuery("q" + number, Query.parse(text)), startUs);
    }
    write(new TimeChange.SettleRoster(catalog().revision(), startUs), startUs);
  }

  /** Replaces so many servers, one by one. */
  void replace(int count, long nowUs) {
    for (int left = count; left > 0; left--) {
      Zone zone = anyZone();
      Member old = anyMember(zone);
      long run = catalog().fleet().runs().of(old.id()).number();
      for (RunClaim claim : List.of(new RunClaim(old, run, 0, 1, true), newRun(zone.number()))) {
        write(new FleetChange.RecordRuns(zone.name(), List.of(claim)), nowUs);
      }
    }
    write(new TimeChange.SettleRoster(catalog().revision(), nowUs), nowUs);
  }

  private String anySelector() {
    Member member = anyMember(anyZone());
    String labels = SELECTORS.get(random.nextInt(SELECTORS.size()));
    return String.join(
        ",",
        List.of(labels.split(" ")).stream()
            .map(label -> "%s=\"%s\"".formatted(label, member.label(label)))
            .toList());
  }

  private Zone anyZone() {
    List<Zone> zones = catalog().rosters().latest().zones();
    return zones.get(random.nextInt(zones.size()));
  }

  private Member anyMember(Zone zone) {
    return List.copyOf(zone.members()).get(random.nextInt(zone.size()));
  }

  private RunClaim newRun(int zone) {
    Map<String, String> labels =
        Map.of(
            "site", "site" + zone,
            "region", "region" + zone % 6,
            "rack", "site" + zone + "-" + servers / 40 % 6,
            "hardware", "gen" + servers / 40 % 4,
            "pool", "p" + random.nextInt(sources / SOURCES_PER_POOL));
    Member member =
        new Member("s" + ++servers, new TreeMap<>(labels), Limits.NONE, MemberMetrics.of(GAUGES));
    return new RunClaim(member, servers, 0, 1, false);
  }

  private void write(Command command, long stampUs) {
    String key = command instanceof Command.PutQuery put ? "the key of " + put.id() : "";
    replica.submit(key, command, outcome -> assertThat(outcome.problem()).isEmpty());
    replica.poll(stampUs);
    compacts = false;
    long tookUs = timeUs(() -> replica.onEntry(catalog().revision() + 1, lastEntry));
    (compacts ? snapshotsUs : entriesUs).accept(tookUs);
  }

  @Override
  public void append(byte[] entry) {
    lastEntry = entry;
  }

  @Override
  public void confirm(long token) {}

  @Override
  public void compact(long index, byte[] snapshot) {}

  @Override
  public void compactLater(long index, Supplier<byte[]> snapshot) {
    compacts = true;
  }

  @Override
  public void onApplied(Command command) {}

  @Override
  public void onReplaced() {}
}
