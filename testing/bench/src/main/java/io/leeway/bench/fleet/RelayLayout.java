package io.leeway.bench.fleet;

import io.leeway.workload.Fleet;
import io.leeway.workload.Zone;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Where each zone's two relays listen. Every role works this out alike from the list of relay
 * processes, so nobody has to be told. The processes form pairs, and each pair serves a run of
 * consecutive sources, as each shard of the fleet plays one. So relays and shards that are listed
 * in the same order of regions stand near each other, as a site's relays do to its servers.
 */
public final class RelayLayout {
  /** One relay, and the index of the process that it is in. */
  public record Seat(Zone zone, String id, int host, InetSocketAddress address) {
    /** Returns whether it is the one in whose process's share the zone falls. */
    public boolean isFirstOfZone() {
      return id.endsWith("a");
    }
  }

  private final List<Zone> zones;
  private final List<InetSocketAddress> hosts;
  private final List<List<Seat>> seatsByZone = new ArrayList<>();

  /** Each host is the first of a relay process's consecutive ports. */
  public RelayLayout(List<Zone> zones, List<InetSocketAddress> hosts) {
    this(zones, hosts, pairsOf(zones, hosts.size()));
  }

  /** The same within each region. {@code regions} gives the region of each host. */
  public static RelayLayout inRegions(
      Fleet fleet, List<Zone> zones, List<InetSocketAddress> hosts, List<String> regions) {
    if (regions.size() != hosts.size() || !regions.containsAll(fleet.regions())) {
      throw new IllegalArgumentException(
          "each process of relays needs a region, and each region a process");
    }
    List<List<Integer>> pairs = new ArrayList<>();
    Map<String, int[]> sourcesByRegion = new HashMap<>();
    for (Zone zone : zones) {
      String region = zone.region(fleet);
      int[] sources = sourcesByRegion.computeIfAbsent(region, fleet::inRegion);
      int[] local =
          IntStream.range(0, hosts.size())
              .filter(host -> regions.get(host).equals(region))
              .toArray();
      int host =
          (int)
              ((long) Arrays.binarySearch(sources, middleOf(zone)) * local.length / sources.length);
      pairs.add(List.of(local[host], local[partnerOf(host, local.length)]));
    }
    return new RelayLayout(zones, hosts, pairs);
  }

  private RelayLayout(List<Zone> zones, List<InetSocketAddress> hosts, List<List<Integer>> pairs) {
    this.zones = zones;
    this.hosts = hosts;
    int[] portsTaken = new int[hosts.size()];
    for (int zone = 0; zone < zones.size(); zone++) {
      List<Seat> seats = new ArrayList<>();
      for (int host : pairs.get(zone)) {
        InetSocketAddress first = hosts.get(host);
        seats.add(
            new Seat(
                zones.get(zone),
                "r" + zone + (char) ('a' + seats.size()),
                host,
                new InetSocketAddress(first.getAddress(), first.getPort() + portsTaken[host]++)));
      }
      seatsByZone.add(List.copyOf(seats));
    }
  }

  /** How many ports the busiest process needs. */
  public static int portsPerHost(List<Zone> zones, int hosts) {
    int[] ports = new int[hosts];
    pairsOf(zones, hosts).forEach(pair -> pair.forEach(host -> ports[host]++));
    return Arrays.stream(ports).max().orElseThrow();
  }

  public List<Zone> zones() {
    return zones;
  }

  public List<InetSocketAddress> hosts() {
    return hosts;
  }

  public List<Seat> seatsOfZone(int zone) {
    return seatsByZone.get(zone);
  }

  /** Returns the index of the zone whose size is nearest to this. */
  public int zoneNearest(int sources) {
    return IntStream.range(0, zones.size())
        .boxed()
        .min(Comparator.comparingInt(zone -> Math.abs(zones.get(zone).sources().size() - sources)))
        .orElseThrow();
  }

  public List<Seat> seatsOfHost(int host) {
    return seatsByZone.stream().flatMap(List::stream).filter(seat -> seat.host() == host).toList();
  }

  /** For each zone, the process in whose share its middle source falls, and that one's partner. */
  private static List<List<Integer>> pairsOf(List<Zone> zones, int hosts) {
    long sources = zones.stream().mapToInt(zone -> zone.sources().size()).sum();
    return zones.stream()
        .map(RelayLayout::middleOf)
        .map(middle -> (int) ((long) middle * hosts / sources))
        .map(host -> List.of(host, partnerOf(host, hosts)))
        .toList();
  }

  private static int middleOf(Zone zone) {
    return zone.sources().get(zone.sources().size() / 2);
  }

  /** The last of an odd number has no partner of its own, and shares its neighbour. */
  private static int partnerOf(int host, int hosts) {
    int partner = host ^ 1;
    return partner < hosts ? partner : Math.max(0, host - 1);
  }
}
