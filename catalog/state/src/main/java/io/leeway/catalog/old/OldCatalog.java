package io.leeway.catalog.old;

import static io.leeway.catalog.old.Fields.BYTES;
import static io.leeway.catalog.old.Fields.NUMBER;

import io.leeway.catalog.old.OldSchedule.Version;
import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.List;

/** What a catalog of an earlier version holds, after its snapshot and the entries read so far. */
public final class OldCatalog {
  private static final int FIRST_VERSION = 1;
  private static final long GRACE_US = 200_000;

  /** The cluster's settings. */
  public record Settings(long leaseUs, long retireAfterUs, double estimateBudget) {
    private static final Settings DEFAULT = new Settings(2_000_000, 0, 3.3);

    static Settings read(WireReader in, int version) {
      return new Settings(
          in.unsigned(), in.unsigned(), version >= 5 ? in.float64() : DEFAULT.estimateBudget);
    }
  }

  private final OldMetrics metrics = new OldMetrics();
  private final OldFleet fleet = new OldFleet(metrics);
  private final OldWindows windows = new OldWindows(fleet);
  private final OldSchedule schedule = new OldSchedule();
  private final OldEpisodes episodes = new OldEpisodes();
  private final OldQueries queries = new OldQueries(fleet, metrics, episodes);
  private final OldCluster cluster = new OldCluster();
  private final OldWrites writes = new OldWrites();
  private Settings settings = Settings.DEFAULT;
  private long revision;
  private int version = FIRST_VERSION;
  private long leaseChangedAt;
  private long formerLeaseUs;

  /** The beat from which the present command's change of the roster is to count. */
  private long changeFromUs;

  /** Reads a snapshot of an earlier version. */
  public static OldCatalog fromSnapshot(byte[] snapshot) {
    return WireReader.decode(ByteBuffer.wrap(snapshot), new OldCatalog()::readSnapshot);
  }

  /** Applies an entry of an earlier version's log. */
  public void apply(byte[] entry) {
    WireReader.decode(ByteBuffer.wrap(entry), this::readEntry);
  }

  public OldMetrics metrics() {
    return metrics;
  }

  public OldFleet fleet() {
    return fleet;
  }

  public OldWindows windows() {
    return windows;
  }

  public OldEpisodes episodes() {
    return episodes;
  }

  public OldQueries queries() {
    return queries;
  }

  public OldCluster cluster() {
    return cluster;
  }

  public Settings settings() {
    return settings;
  }

  public long revision() {
    return revision;
  }

  /** Returns the number of the last write of a client. */
  public long writeSequence() {
    return writes.sequence();
  }

  /** Returns whether the catalog recorded its outliers, and which alerts had fired. */
  public boolean hasRecords() {
    return version >= 6;
  }

  /** Returns the longest lease under which an answer may still be current. */
  public long longestLeaseUs() {
    return Math.max(formerLeaseUs, settings.leaseUs);
  }

  private OldCatalog readSnapshot(WireReader in) {
    int written = in.octet();
    revision = in.unsigned();
    settings = Settings.read(in, written);
    readRosters(in, written);
    cluster.readPlacement(in, written);
    cluster.follow(fleet, written, 0);
    in.list(each -> OldQuery.read(each, written)).forEach(queries::add);
    writes.readOutcomes(in);
    if (written >= 5) {
      if (in.flag()) {
        leaseChangedAt = in.unsigned();
        formerLeaseUs = in.unsigned();
      }
      windows.read(in, written);
      fleet.readRecords(in, written);
      Fields.readMap(in, WireReader::texts).forEach(cluster::recordRelays);
      version = in.index();
      fleet.readInventoryLabels(in);
    }
    if (written >= 6) {
      writes.readOrder(in);
      // These are the instants that reads were given.
      in.signed();
      Fields.skipList(in, BYTES, NUMBER);
      episodes.read(in);
    }
    return this;
  }

  /** From version 6 on, the first roster is followed by settled ones and then by proposed ones. */
  private void readRosters(WireReader in, int written) {
    schedule.restore(new Version(0, in.signed(), fleet.readRoster(in, written)), true);
    if (written >= 6) {
      for (int left = in.length(); left > 0; left--) {
        schedule.restore(new Version(0, in.signed(), fleet.readRoster(in, written)), true);
      }
      for (int left = in.length(); left > 0; left--) {
        Fields.skip(in, NUMBER);
        schedule.restore(
            new Version(in.unsigned(), in.signed(), fleet.readRoster(in, written)), false);
      }
      Fields.skipList(in, NUMBER, NUMBER);
    }
  }

  private OldCatalog readEntry(WireReader in) {
    in.fixed64();
    long stampUs = in.signed();
    for (int left = in.length(); left > 0; left--) {
      String id = in.text();
      int written = in.octet();
      OldWrites.Key key = OldWrites.Key.read(id, in, written);
      OldCommand command = new OldCommandReader(this, in, written, key).read();
      writes.ageKeys(stampUs);
      if (!writes.isRepeated(key)
          && (command.isHarmless() || !writes.isStale(key, command.subjects()))) {
        long beatUs = settings.leaseUs - GRACE_US;
        Occasion now = new Occasion(version, ++revision, stampUs, beatUs, schedule.latestStartUs());
        List<Object> before = stateOfRoster();
        changeFromUs = now.ownStartUs();
        writes.record(key, command.subjects(), command.attempt().test(now), now);
        if (!stateOfRoster().equals(before)) {
          schedule.advance(new Version(revision, changeFromUs, windows.firstEndUs()), version);
        }
        cluster.follow(fleet, version, stampUs);
        version = Math.max(version, cluster.versionOfAll());
      }
    }
    return this;
  }

  /** Returns something that differs whenever the old catalog made a new version of its roster. */
  private List<Object> stateOfRoster() {
    return List.of(fleet.changes(), windows.changes(), metrics.declared());
  }

  OldSchedule schedule() {
    return schedule;
  }

  /** Sources counted again from the end of their window, even if that had passed. */
  void expireMaintenance(long byUs, Occasion now) {
    long endUs = windows.lastEndBy(byUs).orElse(changeFromUs);
    changeFromUs = now.version() >= 6 ? endUs : Math.min(endUs, changeFromUs);
    windows.expire(byUs, now);
  }

  /** Undoes the start that a clock which was ahead gave the roster, if it still has that. */
  void reschedule(long wrongStartUs, List<String> named, Occasion now) {
    if (now.rosterStartUs() == wrongStartUs && wrongStartUs > now.ownStartUs()) {
      schedule.reschedule(now);
      windows.reschedule(wrongStartUs, named, now);
    }
  }

  void configure(Settings next) {
    if (next.leaseUs != settings.leaseUs) {
      leaseChangedAt = revision;
      formerLeaseUs = longestLeaseUs();
    }
    settings = next;
  }

  void completeLeaseChange(long changedAt) {
    if (changedAt == leaseChangedAt) {
      formerLeaseUs = 0;
    }
  }

  void raiseRevision(long least) {
    revision = Math.max(revision, least);
  }
}
