package io.leeway.workload;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Every server that ever runs, each known by its index, and how they change. Any thread may call.
 */
public final class Fleet {
  private final List<Server> servers;
  private final Map<String, Map<String, List<Integer>>> indexByLabel = new ConcurrentHashMap<>();

  private final List<Change> changes;
  private final Map<String, List<Change>> changesById = new HashMap<>();

  /** Makes a fleet that never changes. */
  public Fleet(List<Server> servers) {
    this(servers, List.of());
  }

  public Fleet(List<Server> servers, List<Change> changes) {
    this.servers = List.copyOf(servers);
    this.changes = List.copyOf(changes);
    changes.forEach(this::add);
    Set<String> strangers = new TreeSet<>(changesById.keySet());
    servers.forEach(server -> strangers.remove(server.id()));
    if (!strangers.isEmpty()) {
      throw new IllegalArgumentException("changes.jsonl: sources.csv does not list " + strangers);
    }
  }

  public List<Change> changes() {
    return changes;
  }

  /** Returns a server's changes in order. A server with none is there throughout. */
  public List<Change> changesOf(int source) {
    return changesById.getOrDefault(server(source).id(), List.of());
  }

  /** Returns whether a server runs before the first step, and so does not join later. */
  public boolean isOriginal(int source) {
    return changesOf(source).stream().noneMatch(change -> change.kind() == Change.Kind.JOIN);
  }

  /** Returns how many servers run before the first step. */
  public int originalSize() {
    return size() - (int) changes.stream().filter(it -> it.kind() == Change.Kind.JOIN).count();
  }

  /** Returns a server as it is in each run of its agent: at first, and after each relabelling. */
  public List<Server> runsOf(int source) {
    List<Server> runs = new ArrayList<>(List.of(server(source)));
    for (Change change : changesOf(source)) {
      if (change.kind() == Change.Kind.RELABEL) {
        runs.add(runs.get(runs.size() - 1).relabelled(change.labels()));
      }
    }
    return runs;
  }

  public List<Server> servers() {
    return servers;
  }

  public Server server(int source) {
    return servers.get(source);
  }

  public int size() {
    return servers.size();
  }

  /** In the order of their first sources. */
  public List<String> regions() {
    return servers.stream().map(Server::region).distinct().toList();
  }

  /** The indexes of a region's sources, ascending. */
  public int[] inRegion(String region) {
    return having(Server.REGION, List.of(region)).stream().toArray();
  }

  /** The indexes of the sources that the selector picks, by their first labels. */
  public BitSet select(Selector selector) {
    BitSet picked = new BitSet();
    picked.set(0, size());
    selector.where().forEach((label, values) -> picked.and(having(label, values)));
    return picked;
  }

  private void add(Change change) {
    List<Change> own = changesById.computeIfAbsent(change.id(), id -> new ArrayList<>());
    if (!change.canFollow(own.isEmpty() ? null : own.get(own.size() - 1))) {
      throw new IllegalArgumentException(
          "changes.jsonl: %s cannot %s at step %d"
              .formatted(change.id(), change.kind().text(), change.step()));
    }
    own.add(change);
  }

  private BitSet having(String label, List<String> values) {
    Map<String, List<Integer>> index = indexByLabel.computeIfAbsent(label, this::index);
    BitSet having = new BitSet();
    values.forEach(value -> index.getOrDefault(value, List.of()).forEach(having::set));
    return having;
  }

  private Map<String, List<Integer>> index(String label) {
    Map<String, List<Integer>> index = new HashMap<>();
    for (int source = 0; source < size(); source++) {
      index.computeIfAbsent(server(source).label(label), value -> new ArrayList<>()).add(source);
    }
    return index;
  }
}
