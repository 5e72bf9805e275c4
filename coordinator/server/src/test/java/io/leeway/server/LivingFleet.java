package io.leeway.server;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.Agent;
import io.leeway.agent.instrument.LabelledGauge;
import io.leeway.client.LeewayClient;
import io.leeway.protocol.time.Timetable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Real agents, of which one reboots at each beat and one is replaced at every other. */
final class LivingFleet {
  private static final int REBOOTING = 30;

  private final Cluster cluster;
  private final InetSocketAddress relay;
  private final LeewayClient client;
  private final Map<String, Agent> agents = new HashMap<>();
  private final LabelledGauge failuresOfCulprit;
  private int beat;

  LivingFleet(Cluster cluster, InetSocketAddress relay, LeewayClient client) throws Exception {
    this.cluster = cluster;
    this.relay = relay;
    this.client = client;
    this.failuresOfCulprit = start("culprit");
    for (int index = 0; index < REBOOTING; index++) {
      start("s" + index);
    }
    client.putQuery("beats", "sum(load) within 1%");
    Cluster.await(
        () -> client.answer("beats"), now -> now.members() > REBOOTING && now.missing() == 0);
  }

  LabelledGauge failuresOfCulprit() {
    return failuresOfCulprit;
  }

  void killCulprit() {
    stop("culprit");
  }

  void liveUntil(BooleanSupplier isOver) throws Exception {
    Cluster.await(
        () -> {
          live(1);
          return isOver.getAsBoolean();
        },
        over -> over);
  }

  void live(int beats) throws Exception {
    for (int last = beat + beats; beat < last; beat++) {
      stop("s" + beat % REBOOTING);
      if (beat > 0) {
        start("s" + (beat - 1) % REBOOTING);
      }
      if (beat % 2 == 0) {
        start("new" + beat);
      } else if (beat > 8) {
        stop("new" + (beat - 9));
        client.retireSource("new" + (beat - 9));
      }
      long beatUs = Timetable.DEFAULT.beatAfter(client.answer("beats").timestampUs());
      Cluster.await(() -> client.answer("beats"), now -> now.timestampUs() >= beatUs);
    }
  }

  /** Starts a server that serves 100 requests, and returns how many of them fail. */
  private LabelledGauge start(String id) throws IOException {
    Agent agent = cluster.agent(id, relay, 100);
    agents.put(id, agent);
    agent.instruments().gauge("served", "job", "web").set(100);
    LabelledGauge failed = agent.instruments().gauge("failed", "job", "web");
    failed.set(0);
    return failed;
  }

  private void stop(String id) {
    requireNonNull(agents.remove(id)).close();
  }
}
