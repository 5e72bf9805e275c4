package io.leeway.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** The queries that a watch wants: all of them, or those named. */
record WatchedQueries(boolean all, Set<String> ids) {
  static final WatchedQueries ALL = new WatchedQueries(true, Set.of());
  static final WatchedQueries NONE = new WatchedQueries(false, Set.of());

  private static final int MAX_ID_BYTES = 100;

  static WatchedQueries of(Collection<String> ids) {
    ids.forEach(WatchedQueries::check);
    return new WatchedQueries(false, Set.copyOf(ids));
  }

  boolean includes(String id) {
    return all || ids.contains(id);
  }

  WatchedQueries with(String id) {
    check(id);
    Set<String> changed = copyOfIds();
    changed.add(id);
    return new WatchedQueries(false, changed);
  }

  WatchedQueries without(String id) {
    Set<String> changed = copyOfIds();
    changed.remove(id);
    return new WatchedQueries(false, changed);
  }

  private Set<String> copyOfIds() {
    if (all) {
      throw new IllegalStateException("a watch of all queries cannot be changed");
    }
    return new HashSet<>(ids);
  }

  /** A coordinator refuses a whole stream for one id that no query can have. */
  private static void check(String id) {
    if (id.isEmpty()
        || id.getBytes(UTF_8).length > MAX_ID_BYTES
        || id.chars().anyMatch(Character::isISOControl)
        || !UTF_8.newEncoder().canEncode(id)) {
      throw new IllegalArgumentException(
          "a query id must be 1 to " + MAX_ID_BYTES + " bytes of printable text");
    }
  }
}
