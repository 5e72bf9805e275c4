package io.leeway.catalog.state;

import static java.util.Comparator.comparingLong;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The maintenance windows that expired last. A lone coordinator must be able to end a window, but
 * its clock may have been ahead, and then the window is put back when the roster is rescheduled.
 */
final class ExpiredWindows {
  /** Beyond this many sources, and twice the fleet, the windows that ended first are forgotten. */
  private static final int LEAST_SOURCES_KEPT = 1_000;

  private final SortedMap<String, MaintenanceWindow> byName = new TreeMap<>();

  /** Of these windows and of those in force. */
  private final SortedMap<String, Long> startsUs = new TreeMap<>();

  void onStarted(String name, long startUs) {
    byName.remove(name);
    startsUs.put(name, startUs);
  }

  /** A token has ended the window of this name, unless that had expired and was another's. */
  void onEnded(String name, String owner) {
    MaintenanceWindow window = byName.get(name);
    if (window == null || owner.isEmpty() || window.owner().equals(owner)) {
      forget(name);
    }
  }

  void onExpired(List<MaintenanceWindow> windows, int fleetSize) {
    windows.forEach(window -> byName.put(window.name(), window));
    long room = Math.max(LEAST_SOURCES_KEPT, 2L * fleetSize);
    for (MaintenanceWindow window : latestFirst()) {
      room -= Math.max(1, window.sources().size());
      if (room < 0) {
        forget(window.name());
      }
    }
  }

  /** How long after a beat the window of this name starts, or zero if it is not known to. */
  long startsAfterUs(String name, long beatUs) {
    return Math.max(0, startsUs.getOrDefault(name, beatUs) - beatUs);
  }

  /** Those that a wrong clock has both started and ended have had their time, and are left out. */
  List<MaintenanceWindow> inForceAt(long beatUs) {
    return byName.values().stream().filter(window -> isInForce(window, beatUs)).toList();
  }

  /** Returns whether an instant is between the start and the end of a window, expired or not. */
  boolean isInForce(MaintenanceWindow window, long instantUs) {
    return startsAfterUs(window.name(), instantUs) == 0 && instantUs < window.untilUs();
  }

  private List<MaintenanceWindow> latestFirst() {
    return byName.values().stream()
        .sorted(comparingLong(MaintenanceWindow::untilUs).reversed())
        .toList();
  }

  private void forget(String name) {
    byName.remove(name);
    startsUs.remove(name);
  }

  void write(WireWriter out) {
    out.list(byName.values(), MaintenanceWindow::write);
    out.list(startsUs.entrySet(), (one, o) -> o.text(one.getKey()).signed(one.getValue()));
  }

  void read(WireReader in) {
    in.list(MaintenanceWindow::read).forEach(window -> byName.put(window.name(), window));
    for (int left = in.length(); left > 0; left--) {
      startsUs.put(in.text(), in.signed());
    }
  }
}
