package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.LastValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The last reports that have lately been withdrawn or replaced. A relay withdraws a value as soon
 * as its server answers again, while an earlier instant may still lack that server. Such an instant
 * must not take the server for one that never had a report.
 */
final class OutdatedReports {
  /** An instant's answers have expired before so many beats have closed after it. */
  private static final int BEATS_KEPT = 3;

  private record Server(int zone, String id) {}

  private record Kept(LastReport report, long beat) {}

  private final Map<Server, List<Kept>> byServer = new HashMap<>();
  private long beats;

  /** Takes a zone's reports before and after a change. */
  void add(int zone, LastReports before, LastReports after) {
    for (LastReport report : before.notKeptBy(after)) {
      if (report.hasValues() || report.isPending()) {
        byServer
            .computeIfAbsent(new Server(zone, report.server()), first -> new ArrayList<>(1))
            .add(new Kept(report, beats));
      }
    }
  }

  void onBeatClosed() {
    beats++;
    byServer.values().forEach(all -> all.removeIf(kept -> beats - kept.beat() >= BEATS_KEPT));
    byServer.values().removeIf(List::isEmpty);
  }

  /** Returns whether a server may have lost a value of a question that it had by an instant. */
  boolean mayHaveHad(int zone, String server, long question, long instantUs) {
    for (Kept kept : byServer.getOrDefault(new Server(zone, server), List.of())) {
      LastValue last = kept.report().valueOf(question);
      if (kept.report().isPending()
          || (last != null && !last.isNothing() && last.instantUs() <= instantUs)) {
        return true;
      }
    }
    return false;
  }
}
