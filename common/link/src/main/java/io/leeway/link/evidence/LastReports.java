package io.leeway.link.evidence;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last reports of one zone's missing servers. It never changes, so an instant may keep it. */
public final class LastReports {
  public static final LastReports NONE = new LastReports(Map.of(), 0);

  private static final long BYTES_PER_ZONE = 1 << 20;
  private static final long BYTES_PER_SLOT = 1 << 10;

  /**
   * What takes one zone's reports to the next.
   *
   * @param told the reports that are new, or replace those of their servers
   * @param withdrawn the servers that no longer have one
   */
  public record Changes(List<LastReport> told, List<String> withdrawn) {
    public static final Changes NONE = new Changes(List.of(), List.of());

    public boolean isEmpty() {
      return told.isEmpty() && withdrawn.isEmpty();
    }

    public long weight() {
      return told.stream().mapToLong(LastReport::weight).sum() + withdrawn.size();
    }

    public void write(WireWriter out) {
      out.list(told, LastReport::write).texts(withdrawn);
    }

    public static Changes read(WireReader in) {
      return new Changes(in.list(LastReport::read), in.texts());
    }
  }

  private final Map<String, LastReport> byServer;
  private final long weight;
  private final Object version = new Object();

  private LastReports(Map<String, LastReport> byServer, long weight) {
    this.byServer = byServer;
    this.weight = weight;
  }

  /** Returns how much the reports of a zone with so many slots may weigh together. */
  public static long roomFor(int slots) {
    return BYTES_PER_ZONE + BYTES_PER_SLOT * slots;
  }

  public @Nullable LastReport of(String server) {
    return byServer.get(server);
  }

  /** Returns an object that stands for just these reports, and does not keep them in memory. */
  public Object version() {
    return version;
  }

  public long weight() {
    return weight;
  }

  public Collection<LastReport> all() {
    return byServer.values();
  }

  /** Applies some changes. A server whose new report does not fit in the room has none. */
  public LastReports with(Changes changes, long room) {
    if (changes.isEmpty()) {
      return this;
    }
    Map<String, LastReport> next = new LinkedHashMap<>(byServer);
    long nextWeight = weight;
    for (String server : changes.withdrawn()) {
      nextWeight -= weightOf(next.remove(server));
    }
    for (LastReport report : changes.told()) {
      nextWeight -= weightOf(next.remove(report.server()));
    }
    for (LastReport report : changes.told()) {
      if (nextWeight + report.weight() <= room) {
        nextWeight += report.weight() - weightOf(next.put(report.server(), report));
      }
    }
    return new LastReports(next, nextWeight);
  }

  public Changes changesSince(LastReports older) {
    return older == this
        ? Changes.NONE
        : new Changes(
            all().stream().filter(report -> !report.equals(older.of(report.server()))).toList(),
            older.byServer.keySet().stream().filter(server -> of(server) == null).toList());
  }

  private static int weightOf(@Nullable LastReport report) {
    return report == null ? 0 : report.weight();
  }
}
