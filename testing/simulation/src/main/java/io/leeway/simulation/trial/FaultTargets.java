package io.leeway.simulation.trial;

import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Picks the hosts that a fault affects, and notes them in the trace. */
record FaultTargets(TrialContext context, SeededRandom random, Fleet fleet) {
  /** Mostly one, often two, and sometimes all at once. */
  List<Host> coordinators() {
    List<Host> all = List.copyOf(context.world().coordinators());
    int count = random.pick(List.of(1, 1, 1, 1, 2, 2, all.size()));
    List<Host> rest = new ArrayList<>(all);
    while (rest.size() > count) {
      rest.remove(random.pick(rest));
    }
    return noted(rest);
  }

  /** One, or both of a zone's, or many. */
  List<Host> relays() {
    List<RelayHost> all = context.world().relays();
    List<RelayHost> chosen =
        switch (random.count(0, 3)) {
          case 0 -> context.world().relaysOf(random.pick(fleet.zones()));
          case 1 -> random.some(all, 0.5);
          default -> List.of(random.pick(all));
        };
    return noted(List.copyOf(chosen));
  }

  /** One, or a whole site, or many. */
  List<Server> servers() {
    String zone = random.pick(fleet.zones());
    List<Server> chosen =
        switch (random.count(0, 3)) {
          case 0 -> fleet.servers().stream().filter(server -> server.zone().equals(zone)).toList();
          case 1 -> random.some(fleet.servers(), 0.4);
          default -> List.of(random.pick(fleet.servers()));
        };
    noted(chosen.stream().<Host>map(Server::host).toList());
    return chosen;
  }

  List<Host> sources() {
    return servers().stream().<Host>map(Server::host).toList();
  }

  /** Null for a host that is not, or is no longer, a server's. */
  @Nullable Server serverOn(Host host) {
    return fleet.servers().stream().filter(server -> server.host() == host).findAny().orElse(null);
  }

  private List<Host> noted(List<Host> hosts) {
    context.trace().note("  strikes", hosts);
    return hosts;
  }
}
