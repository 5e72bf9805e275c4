package io.leeway.simulation.trial;

import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Picks whom a fault strikes, and tells the trace. */
record FaultTargets(TrialContext stage, SeededRandom chance, Fleet fleet) {
  /** Mostly one, often two, and sometimes all at once. */
  List<Host> coordinators() {
    List<Host> all = List.copyOf(stage.world().coordinators());
    int count = chance.pick(List.of(1, 1, 1, 1, 2, 2, all.size()));
    List<Host> rest = new ArrayList<>(all);
    while (rest.size() > count) {
      rest.remove(chance.pick(rest));
    }
    return noted(rest);
  }

  /** One, or both of a zone's, or many. */
  List<Host> relays() {
    List<RelayHost> all = stage.world().relays();
    List<RelayHost> chosen =
        switch (chance.count(0, 3)) {
          case 0 -> stage.world().relaysOf(chance.pick(fleet.zones()));
          case 1 -> chance.some(all, 0.5);
          default -> List.of(chance.pick(all));
        };
    return noted(List.copyOf(chosen));
  }

  /** One, or a whole site, or many. */
  List<Server> servers() {
    String zone = chance.pick(fleet.zones());
    List<Server> chosen =
        switch (chance.count(0, 3)) {
          case 0 -> fleet.servers().stream().filter(server -> server.zone().equals(zone)).toList();
          case 1 -> chance.some(fleet.servers(), 0.4);
          default -> List.of(chance.pick(fleet.servers()));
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
    stage.trace().note("  strikes", hosts);
    return hosts;
  }
}
