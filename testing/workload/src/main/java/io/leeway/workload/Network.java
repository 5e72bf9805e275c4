package io.leeway.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where things run, and the links between. A source and its relays run in the region that its label
 * names. Within a region there is no delay and no loss.
 *
 * @param coordinators the region of each coordinator
 * @param catalog the region of each member of the catalog
 * @param clients the regions over which the clients are dealt in turn
 */
public record Network(
    List<Link> links, List<String> coordinators, List<String> catalog, List<String> clients) {

  /**
   * The path between two regions.
   *
   * @param jitterMs a random extra of up to this much, on the round trip
   * @param lossPercent of the packets, each way
   */
  public record Link(
      List<String> between, double roundTripMs, double jitterMs, double lossPercent) {
    public Link {
      if (Set.copyOf(between).size() != 2 || roundTripMs < 0 || jitterMs < 0 || lossPercent < 0) {
        throw new IllegalArgumentException("a link needs two regions, and no negative figure");
      }
    }
  }

  public Network {
    if (coordinators.isEmpty() || catalog.isEmpty() || clients.isEmpty()) {
      throw new IllegalArgumentException("a network places coordinators, catalog and clients");
    }
  }

  public String regionOfClient(int client) {
    return clients.get(client % clients.size());
  }

  /** Every region that is named here. */
  public List<String> regions() {
    return Stream.concat(
            links.stream().map(Link::between), Stream.of(coordinators, catalog, clients))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Throws unless every source is in a known region, and every two regions have a link. */
  void checkConnects(Fleet fleet) {
    Set<Set<String>> linked = new HashSet<>();
    links.forEach(link -> linked.add(Set.copyOf(link.between())));
    List<String> all = Stream.concat(regions().stream(), fleet.regions().stream()).toList();
    for (String one : all) {
      for (String other : all) {
        if (!one.equals(other) && !linked.contains(Set.of(one, other))) {
          throw new IllegalArgumentException(
              "network.json has no link between \"%s\" and \"%s\"".formatted(one, other));
        }
      }
    }
  }
}
