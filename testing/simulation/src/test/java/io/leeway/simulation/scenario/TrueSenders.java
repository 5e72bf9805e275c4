package io.leeway.simulation.scenario;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Pods push a gauge. One at a time goes at fault, and then recovers, or dies and is replaced on any
 * server. Meanwhile healthy pods move, and coordinators and relays restart. By the test's own
 * record, each rule must have a page from the fault until the recovery or the replacement, and none
 * soon afterwards.
 */
public final class TrueSenders implements Runnable {
  private static final List<String> RULES =
      List.of(
          "depth > 100",
          "max(depth) > 100",
          "sum by (app) (depth) > 100 tolerate 1 missing",
          "max by (pod) (depth) > 100 for 4s");
  private static final List<String> SITES = List.of("ams", "fra");
  private static final int SERVERS = 5;
  private static final int INCIDENTS = 4;

  /** An agent forgets a pod that has been silent for so many beats. */
  private static final int SILENT_BEATS = 4;

  /** Searches for a successor are repeated at growing intervals. */
  private static final int BEATS_TO_END = 60;

  private final class Server {
    final SourceHost host;
    Feed feed;
    final Map<String, Double> pods = new TreeMap<>();
    int silentBeats;

    Server(SourceHost host) {
      this.host = host;
      this.feed = newFeed(host);
    }

    /** Its pods go on, and its agent has forgotten them. */
    void restart() {
      host.kill();
      host.start();
      feed = newFeed(host);
    }

    void startAPod() {
      pods.put("p" + started++, 5.0);
    }

    void stop(String pod) {
      pods.remove(pod);
      silentBeats = SILENT_BEATS;
    }

    /** Does what StatsD's input does. */
    void publish() {
      Scrape.Builder scrape = feed.newScrape();
      if (silentBeats == 0) {
        pods.forEach((pod, depth) -> scrape.add("depth", Labels.of("app", "a", "pod", pod), depth));
      } else {
        scrape.unknown("depth", Unknown.INPUT_FAILED);
      }
      feed.publish(scrape.build(), fleet.world.timeline().nowUs());
      if (silentBeats > 0 && --silentBeats == 0) {
        long silenceUs = SILENT_BEATS * Timetable.DEFAULT.beatUs();
        feed.noteForgotten(Set.of("depth"), silenceUs, Long.MIN_VALUE);
      }
    }
  }

  private final ExporterFleet fleet = new ExporterFleet(3);
  private final List<Server> servers = new ArrayList<>();
  private final Random random;
  private final boolean restartsAgents;
  private int started;

  /** Planted bugs are tried with this seed. */
  public TrueSenders() {
    this(1, /* restartsAgents= */ false);
  }

  TrueSenders(int seed, boolean restartsAgents) {
    this.restartsAgents = restartsAgents;
    this.random = new Random(seed);
  }

  @Override
  public void run() {
    for (int number = 0; number < SERVERS; number++) {
      Server server = new Server(fleet.addServer("s" + number, SITES.get(number % SITES.size())));
      server.startAPod();
      server.startAPod();
      servers.add(server);
    }
    RULES.forEach(rule -> fleet.put("q" + RULES.indexOf(rule), rule));
    for (int incident = 0; incident < INCIDENTS; incident++) {
      runBeats(4 * SILENT_BEATS);
      runIncident();
    }
  }

  private static Feed newFeed(SourceHost host) {
    Feed feed = host.source().series().addFeed(FeedConfig.of(Duration.ofSeconds(3)));
    feed.takeFromSenders("");
    return feed;
  }

  private void runIncident() {
    Server troubled = anyWithAPodBut(null);
    String pod = troubled.pods.keySet().iterator().next();
    troubled.pods.put(pod, 500.0);
    runBeats(8);
    boolean dies = random.nextInt(4) > 0;
    if (dies) {
      troubled.stop(pod);
    }
    for (int beat = 0; beat < 20; beat++) {
      if (beat < 3) {
        moveAHealthyPod(troubled);
      }
      maybeRestartSomething();
      if (restartsAgents && beat == 2) {
        anyWithAPodBut(troubled).restart();
      }
      runBeats(1);
      require(true, "has no page while " + pod + (dies ? " lies dead" : " is at fault"));
    }
    if (dies) {
      servers.get(random.nextInt(SERVERS)).startAPod();
    } else {
      troubled.pods.put(pod, 5.0);
    }
    runBeats(BEATS_TO_END);
    require(false, "still has a page though " + pod + (dies ? " was replaced" : " recovered"));
  }

  /** No pod comes to the troubled server, since any new one there counts as the successor. */
  private void moveAHealthyPod(Server troubled) {
    Server from = anyWithAPodBut(troubled);
    anyWithAPodBut(troubled).startAPod();
    from.stop(from.pods.keySet().iterator().next());
  }

  private Server anyWithAPodBut(@Nullable Server spared) {
    List<Server> choice =
        servers.stream().filter(it -> !it.equals(spared) && !it.pods.isEmpty()).toList();
    return choice.get(random.nextInt(choice.size()));
  }

  /** The first coordinator is never restarted, since the pages are read from its catalog. */
  private void maybeRestartSomething() {
    int draw = random.nextInt(40);
    if (draw < 4) {
      Host host =
          draw < 2
              ? fleet.world.coordinators().get(1 + draw)
              : fleet.world.relaysOf(SITES.get(draw - 2)).get(0);
      host.kill();
      host.start();
    }
  }

  private void require(boolean hasAPage, String otherwise) {
    for (String rule : RULES) {
      if (fleet.activePages("q" + RULES.indexOf(rule)).isEmpty() == hasAPage) {
        throw new Violation(this, rule + " " + otherwise);
      }
    }
  }

  private void runBeats(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      servers.forEach(Server::publish);
      fleet.runBeats(1);
    }
  }
}
