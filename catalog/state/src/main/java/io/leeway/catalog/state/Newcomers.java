package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The coordinators that no established one is known to have heard of. The established ones may be
 * cut off from the catalog, and answer by agreeing among themselves. They would never learn of a
 * newcomer's writes, so it acknowledges none.
 *
 * <p>The same holds of a process whose id has been taken at another address. It is kept here too,
 * by its {@linkplain CoordinatorEntry#nameOfProcess name}, until an established coordinator has
 * read of its replacement or an operator has forgotten it.
 */
public final class Newcomers {
  /** By id, the revision that listed it. */
  private final SortedMap<String, Long> listedAt = new TreeMap<>();

  Newcomers() {}

  public boolean isEmpty() {
    return listedAt.isEmpty();
  }

  boolean includes(String id) {
    return listedAt.containsKey(id);
  }

  void add(String id, long revision) {
    listedAt.put(id, revision);
  }

  /** Returns the names of the replaced processes, given the ids that are listed. */
  List<String> formerProcesses(Set<String> coordinators) {
    return listedAt.keySet().stream().filter(name -> !coordinators.contains(name)).toList();
  }

  void remove(String id) {
    listedAt.remove(id);
  }

  void admitUpTo(long revision) {
    listedAt.values().removeIf(listed -> listed <= revision);
  }

  /** Admits them all if no other coordinator is listed, and none has been replaced. */
  void admitIfAlone(Set<String> coordinators) {
    if (listedAt.keySet().equals(coordinators)) {
      listedAt.clear();
    }
  }

  void write(WireWriter out) {
    out.list(listedAt.entrySet(), (one, o) -> o.text(one.getKey()).unsigned(one.getValue()));
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      listedAt.put(in.text(), in.unsigned());
    }
  }
}
