package io.leeway.workload;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The servers, each known by its index. Any thread may call it. */
public final class Fleet {
  private final List<Server> servers;
  private final Map<String, Map<String, List<Integer>>> indexByLabel = new ConcurrentHashMap<>();

  public Fleet(List<Server> servers) {
    this.servers = List.copyOf(servers);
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

  /** The indexes of the sources that the selector picks. */
  public BitSet select(Selector selector) {
    BitSet picked = new BitSet();
    picked.set(0, size());
    selector.where().forEach((label, values) -> picked.and(having(label, values)));
    return picked;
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
