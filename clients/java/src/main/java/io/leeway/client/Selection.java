package io.leeway.client;

import java.util.HashSet;
import java.util.Set;

/** The queries that a watch wants: all of them, or those named. */
record Selection(boolean all, Set<String> ids) {
  static final Selection ALL = new Selection(true, Set.of());
  static final Selection NONE = new Selection(false, Set.of());

  boolean includes(String id) {
    return all || ids.contains(id);
  }

  Selection with(String id) {
    Set<String> changed = copyOfIds();
    changed.add(id);
    return new Selection(false, changed);
  }

  Selection without(String id) {
    Set<String> changed = copyOfIds();
    changed.remove(id);
    return new Selection(false, changed);
  }

  private Set<String> copyOfIds() {
    if (all) {
      throw new IllegalStateException("a watch of all queries cannot be changed");
    }
    return new HashSet<>(ids);
  }
}
