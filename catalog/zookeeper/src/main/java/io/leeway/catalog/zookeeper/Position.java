package io.leeway.catalog.zookeeper;

import io.leeway.catalog.state.HistoryId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A reading, as it is kept outside the process that made it.
 *
 * @param ensemble the members that held the catalog
 */
record Position(Set<String> ensemble, Reading reading) {
  static final Position NONE = new Position(Set.of(), Reading.NONE);

  private static final int FIELDS = 5;

  /** Returns the position that {@link #text} wrote, or none for any other text. */
  static Position parse(String text) {
    List<String> lines = text.lines().toList();
    if (lines.isEmpty() || !lines.get(0).matches("\\d{1,19}( \\d{1,19}){4}")) {
      return NONE;
    }
    long[] fields =
        Stream.of(lines.get(0).split(" ", FIELDS)).mapToLong(Long::parseUnsignedLong).toArray();
    return new Position(
        Set.copyOf(lines.subList(1, lines.size())),
        new Reading(new HistoryId(fields[0], fields[1]), fields[2], fields[3], fields[4]));
  }

  String text() {
    HistoryId history = reading.history();
    return "%s %s %s %s %s\n%s"
        .formatted(
            history.foundedAtMs(),
            history.losses(),
            reading.index(),
            reading.zxid(),
            reading.madeAtMs(),
            String.join("\n", new TreeSet<>(ensemble)));
  }

  /**
   * Returns whether these members had gone over to another catalog since the shown one was founded,
   * so that they are now on disks from before a restore. Other members' catalog is another
   * cluster's.
   */
  boolean isOfSuccessor(HistoryId shown, Set<String> members) {
    long foundedAtMs = reading.history().foundedAtMs();
    return reading.index() > 0
        && foundedAtMs != shown.foundedAtMs()
        && Math.max(foundedAtMs, reading.madeAtMs()) > shown.foundedAtMs()
        && !Collections.disjoint(ensemble, members);
  }
}
