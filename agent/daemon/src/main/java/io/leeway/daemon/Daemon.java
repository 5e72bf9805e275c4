package io.leeway.daemon;

import io.leeway.agent.Agent;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.daemon.config.DaemonConfig;
import io.leeway.daemon.input.Input;
import io.leeway.daemon.input.SpareMemory;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent, and a collector for each of its inputs. */
public final class Daemon implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Daemon.class);

  /** Retiring takes three beats or so, and a service manager waits 90 s before it kills. */
  private static final Duration RETIREMENT_PATIENCE = Duration.ofSeconds(30);

  /** Windows may take one part in so many of the heap, so that a larger -Xmx raises their limit. */
  private static final int PARTS_OF_THE_HEAP = 6;

  private final List<Collector> collectors = new CopyOnWriteArrayList<>();

  /**
   * Inputs that a reload has stopped. Their metrics are unknown, not absent, until one succeeds.
   */
  private final List<Input> stopped = new ArrayList<>();

  private final Checkpointer checkpointer;
  private final LimitNotices limits = new LimitNotices(Clock.SYSTEM.monotonicUs());
  private final SpareMemory spareMemory = SpareMemory.ofThisHeap();
  private final StallDetector stalls = new StallDetector(Clock.SYSTEM);
  private volatile DaemonConfig config;
  private volatile Agent agent;

  private Daemon(DaemonConfig config, Agent agent) {
    this.config = config;
    this.agent = agent;
    this.checkpointer = new Checkpointer(agent.series(), () -> this.config, usersStateFolder());
    stalls.start();
  }

  /**
   * Returns where this user's processes of Leeway keep their state, if they are given no folder.
   */
  public static Path usersStateFolder() {
    String given = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    Path base =
        given.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".local", "state")
            : Path.of(given);
    return base.resolve("leeway");
  }

  /** Fails only for errors that retrying cannot fix, such as a port in use. Inputs may be down. */
  public static Daemon start(DaemonConfig config) throws IOException {
    // Inputs first, so that a daemon which cannot start does not enrol and then fall silent.
    try {
      open(config.inputs());
      Daemon daemon = new Daemon(config, startAgent(config));
      daemon.collect(config.inputs());
      return daemon;
    } catch (IOException | RuntimeException e) {
      config.inputs().forEach(Input::close);
      throw e;
    }
  }

  /** Returns whether the server {@linkplain Agent#isReady may be given work}. */
  public boolean isReady() {
    return agent.isReady();
  }

  public Agent.Statistics statistics() {
    return agent.statistics();
  }

  /** Whether each input is working, by its name. */
  public Map<String, Boolean> workingInputs() {
    Map<String, Boolean> working = new TreeMap<>();
    collectors.forEach(
        one -> working.merge(one.input().name(), one.isWorking(), Boolean::logicalAnd));
    return working;
  }

  /** Stops as planned: after retiring, if the config asks for that. */
  @Override
  public void close() {
    if (config.retireOnStop()) {
      retire();
    }
    collectors.forEach(Collector::stop);
    agent.close();
    checkpointer.close();
    stalls.close();
  }

  /**
   * Takes up another config with the same id. An input whose settings are unchanged goes on, with
   * its windows. If it throws, the inputs that it has stopped stay stopped until the next call.
   */
  public void reload(DaemonConfig next) throws IOException {
    List<Input> added = new ArrayList<>(next.inputs());
    for (Collector collector : collectors) {
      if (!removeEqual(added, collector.input())) {
        collector.stop();
        collectors.remove(collector);
        stopped.add(collector.input());
      }
    }
    try {
      open(added);
      agent = handOver(next.source(), added);
    } catch (IOException | RuntimeException e) {
      added.forEach(Input::close);
      throw e;
    }
    config = next;
    stopped.forEach(Input::removeFeeds);
    stopped.clear();
    collect(added);
  }

  /** Gives each input that has series an equal share of the memory for them. */
  public static void shareMemoryAmong(List<Input> inputs) {
    List<Input> withSeries = inputs.stream().filter(Input::hasSeries).toList();
    withSeries.forEach(input -> input.limitBytes(SeriesLimits.INPUT_BYTES / withSeries.size()));
  }

  private static boolean removeEqual(List<Input> inputs, Input running) {
    return inputs.stream()
        .filter(input -> input.settings().equals(running.settings()))
        .findFirst()
        .map(inputs::remove)
        .orElse(false);
  }

  private static void open(List<Input> inputs) throws IOException {
    for (Input input : inputs) {
      input.open();
    }
  }

  private static Agent startAgent(DaemonConfig config) throws IOException {
    return Agent.start(
        config.source(),
        store -> {
          Checkpointer.restore(store, config, usersStateFolder());
          store.recordGauges();
          store.allowWindows(Runtime.getRuntime().maxMemory() / PARTS_OF_THE_HEAP);
          config.inputs().forEach(it -> it.addFeeds(store));
        });
  }

  private Agent handOver(SourceConfig source, List<Input> added) throws IOException {
    Agent next = source.equals(config.source()) ? agent : agent.restartWith(source);
    for (Input input : added) {
      stopped.stream()
          .filter(input::takeOverFeeds)
          .findFirst()
          .ifPresentOrElse(stopped::remove, () -> input.addFeeds(next.series()));
    }
    return next;
  }

  private void collect(List<Input> inputs) {
    shareMemoryAmong(
        Stream.concat(collectors.stream().map(Collector::input), inputs.stream()).toList());
    for (Input input : inputs) {
      input.borrowFrom(spareMemory);
      collectors.add(Collector.start(input, () -> agent, config.sampling(), stalls, limits));
    }
    config.inputs().stream()
        .filter(input -> !input.metrics().isEmpty())
        .map(input -> input.interval().orElse(config.sampling().interval()))
        .min(Duration::compareTo)
        .ifPresent(agent.series()::expectGaugesEvery);
    LOG.info(
        "{} reports {} to {}",
        config.source().id(),
        config.inputs().stream().map(Input::name).toList(),
        config.source().relays().stream()
            .map(relay -> relay.getHostString() + ":" + relay.getPort())
            .toList());
  }

  private void retire() {
    try {
      if (agent.retire(RETIREMENT_PATIENCE)) {
        LOG.info("Retired");
      } else {
        LOG.warn(
            "The cluster did not confirm the retirement: run 'leeway source retire {}'",
            config.source().id());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
