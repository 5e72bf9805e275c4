package io.leeway.simulation.scenario;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A few small services among many other servers, to which random things happen. It records only
 * what was done to each server, and asks the product nothing.
 */
final class ServiceFleet {
  static final List<String> APPS = List.of("db", "queue", "web");

  /** The app of the servers that have neither {@code req} nor {@code lag}. */
  static final String NO_APP = "";

  /** Each server of an app has this value of {@code req}. */
  static final int REQUESTS = 100;

  /** A change of the roster counts, and a new server is ready, within so many beats. */
  static final int BEATS_TO_ENROL = 3;

  /** A site is a small enough share of the fleet for some tolerances to cover it. */
  private static final int SITES = 6;

  private static final long OUTAGE_US = 7_000_000;
  private static final long MAINTENANCE_US = 3_600_000_000L;

  /** One server, as its operator knows it. */
  static final class Server {
    final String id;
    final String app;
    final SourceHost host;

    /** Whether both its agent and its exporter are running. */
    boolean isUp = true;

    boolean isKilled;
    boolean isResting;
    boolean isLagging;

    int age;

    private Server(String id, String app, SourceHost host) {
      this.id = id;
      this.app = app;
      this.host = host;
    }

    /** Returns whether it has been enrolled for long enough to have told its profile. */
    boolean isKnown() {
      return age > BEATS_TO_ENROL;
    }

    boolean hasRequests() {
      return !app.equals(NO_APP);
    }

    boolean hasLag() {
      return hasRequests() && !app.equals("web");
    }
  }

  final ExporterFleet cluster = new ExporterFleet(3);

  /** The servers that have not been retired. */
  final List<Server> servers = new ArrayList<>();

  private final Random random;
  private int started;

  ServiceFleet(Random random) {
    this.random = random;
    start("db", 1);
    start("queue", 1 + random.nextInt(3));
    start("web", 4 + random.nextInt(6));
    start(NO_APP, 20);
    cluster.runBeats(2 * BEATS_TO_ENROL);
  }

  void runBeat() {
    cluster.runBeats(1);
    servers.forEach(server -> server.age++);
  }

  /** Kills an agent or fails an exporter, and returns what it did. */
  String stopOne() {
    boolean isCrash = random.nextInt(3) > 0;
    return toOne(
        isCrash ? "kill" : "fail",
        server -> server.isUp,
        server -> {
          server.isUp = false;
          server.isKilled = isCrash;
          cluster.stopShowing(server.host);
          if (isCrash) {
            server.host.kill();
          }
        });
  }

  String reviveOne() {
    return toOne(
        "revive",
        server -> !server.isUp,
        server -> {
          server.isUp = true;
          server.isKilled = false;
          server.host.start();
          show(server);
        });
  }

  String retireOne() {
    return toOne("retire", server -> !server.isUp, server -> retire(List.of(server)));
  }

  String toggleLag() {
    return toOne(
        "toggle the lag of",
        server -> server.isUp && server.hasLag(),
        server -> {
          server.isLagging = !server.isLagging;
          show(server);
        });
  }

  String toggleMaintenance() {
    boolean isEnding =
        servers.stream().anyMatch(server -> server.isResting) && random.nextBoolean();
    return toOne(
        isEnding ? "end the maintenance of" : "start the maintenance of",
        server -> server.isResting == isEnding,
        server -> {
          server.isResting = !isEnding;
          submit(
              isEnding
                  ? new FleetChange.EndMaintenance(server.id, "")
                  : new FleetChange.StartMaintenance(
                      server.id, List.of(server.id), null, MAINTENANCE_US, ""));
        });
  }

  /** Starts new servers of an app, and retires as many old ones before their windows fill. */
  String deploy() {
    String app = APPS.get(random.nextInt(APPS.size()));
    List<Server> old =
        servers.stream().filter(server -> server.app.equals(app) && random.nextInt(3) > 0).toList();
    start(app, Math.max(1, old.size()));
    IntStream.range(0, BEATS_TO_ENROL).forEach(beat -> runBeat());
    if (!old.isEmpty()) {
      retire(old);
    }
    return "deploy %s in place of %s".formatted(app, old.stream().map(one -> one.id).toList());
  }

  /** Restarts the coordinators, the relays, both, or both and every running agent. */
  String restart() {
    int kind = random.nextInt(4);
    List<Host> hosts = new ArrayList<>();
    if (kind != 0) {
      hosts.addAll(cluster.world.coordinators());
    }
    if (kind != 1) {
      hosts.addAll(cluster.world.relays());
    }
    if (kind == 3) {
      servers.stream().filter(server -> server.isUp).forEach(server -> hosts.add(server.host));
    }
    hosts.forEach(Host::kill);
    hosts.forEach(Host::start);
    return "restart "
        + List.of("the relays", "the coordinators", "relays and coordinators", "everything")
            .get(kind);
  }

  /** Stops one relay or coordinator for a few beats. The first coordinator shows the pages. */
  String interrupt() {
    List<? extends Host> hosts =
        random.nextBoolean() ? cluster.world.relays() : cluster.world.coordinators().subList(1, 3);
    Host host = hosts.get(random.nextInt(hosts.size()));
    host.kill();
    cluster.world.timeline().after(OUTAGE_US, host::start);
    return "interrupt " + host;
  }

  void submit(Command command) {
    if (!cluster.submit(command)) {
      throw new IllegalStateException("the catalog refused " + command);
    }
  }

  private void start(String app, int count) {
    for (int added = 0; added < count; added++) {
      String id = (app.equals(NO_APP) ? "other" : app) + started;
      Server server = new Server(id, app, cluster.addServer(id, "site" + started++ % SITES));
      servers.add(server);
      show(server);
    }
  }

  private void show(Server server) {
    Scrape.Builder page = new Scrape.Builder(name -> true).add("temp", Labels.NONE, 1);
    if (server.hasRequests()) {
      page.add("req", Labels.of("app", server.app, "pod", server.id), REQUESTS);
    }
    if (server.hasLag()) {
      page.add("lag", Labels.NONE, server.isLagging ? 9 : 1);
    }
    cluster.show(server.host, page.build());
  }

  private void retire(List<Server> leaving) {
    for (Server server : leaving) {
      server.host.kill();
      cluster.stopShowing(server.host);
    }
    submit(new Command.Retire(leaving.stream().map(server -> server.id).toList()));
    servers.removeAll(leaving);
  }

  /** Chooses an app first, so that the small ones are hit as often as the large. */
  private String toOne(String verb, Predicate<Server> fits, Consumer<Server> act) {
    List<String> apps = servers.stream().filter(fits).map(server -> server.app).distinct().toList();
    if (apps.isEmpty()) {
      return "wait";
    }
    String app = apps.get(random.nextInt(apps.size()));
    List<Server> some = servers.stream().filter(fits.and(one -> one.app.equals(app))).toList();
    Server server = some.get(random.nextInt(some.size()));
    act.accept(server);
    return verb + " " + server.id;
  }
}
