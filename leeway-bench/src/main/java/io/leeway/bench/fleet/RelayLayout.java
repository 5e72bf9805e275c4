package io.leeway.bench.fleet;

import io.leeway.workload.Zone;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where each zone's two relays listen. Every role works this out alike from the list of relay
 * processes, so nobody has to be told. A zone's relays are in neighbouring processes.
 *
 * @param hosts for each relay process, the first of its consecutive ports
 */
public record RelayLayout(List<Zone> zones, List<InetSocketAddress> hosts) {
  private static final int RELAYS_PER_ZONE = 2;

  /** One relay, and the index of the process that it is in. */
  public record Seat(Zone zone, String id, int host, InetSocketAddress address) {}

  /** How many ports each process needs. */
  public static int portsPerHost(int zones, int hosts) {
    return RELAYS_PER_ZONE * ((zones + hosts - 1) / hosts);
  }

  public List<Seat> seatsOfZone(int zone) {
    return IntStream.range(0, RELAYS_PER_ZONE).mapToObj(twin -> seat(zone, twin)).toList();
  }

  public List<Seat> seatsOfHost(int host) {
    return IntStream.range(0, zones.size())
        .boxed()
        .flatMap(zone -> seatsOfZone(zone).stream())
        .filter(seat -> seat.host() == host)
        .toList();
  }

  private Seat seat(int zone, int twin) {
    int host = (zone + twin) % hosts.size();
    InetSocketAddress first = hosts.get(host);
    int port = first.getPort() + RELAYS_PER_ZONE * (zone / hosts.size()) + twin;
    return new Seat(
        zones.get(zone),
        "r" + zone + (char) ('a' + twin),
        host,
        new InetSocketAddress(first.getAddress(), port));
  }
}
