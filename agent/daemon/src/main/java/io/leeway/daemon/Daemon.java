package io.leeway.daemon;

import io.leeway.agent.Agent;
import io.leeway.daemon.config.DaemonConfig;
import io.leeway.daemon.input.Input;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent, and a collector for each of its inputs. */
public final class Daemon implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Daemon.class);

  /** Retiring takes three beats or so, and a service manager waits 90 s before it kills. */
  private static final Duration RETIREMENT_PATIENCE = Duration.ofSeconds(30);

  private final DaemonConfig config;
  private final Agent agent;
  private final List<Collector> collectors = new ArrayList<>();

  private Daemon(DaemonConfig config, Agent agent) {
    this.config = config;
    this.agent = agent;
  }

  /** Fails only for errors that retrying cannot fix, such as a port in use. Inputs may be down. */
  public static Daemon start(DaemonConfig config) throws IOException {
    // Inputs first, so that a daemon which cannot start does not enrol and then fall silent.
    try {
      for (Input input : config.inputs()) {
        input.open();
      }
      Agent agent =
          Agent.start(config.source(), store -> config.inputs().forEach(it -> it.addFeeds(store)));
      return new Daemon(config, agent).collect();
    } catch (IOException | RuntimeException e) {
      config.inputs().forEach(Input::close);
      throw e;
    }
  }

  public Agent.Statistics statistics() {
    return agent.statistics();
  }

  /** Whether each input is working, by its name. */
  public Map<String, Boolean> workingInputs() {
    Map<String, Boolean> working = new TreeMap<>();
    collectors.forEach(one -> working.merge(one.inputName(), one.isWorking(), Boolean::logicalAnd));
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
  }

  /** Stops without retiring, and waits for the inputs to free their ports for the next daemon. */
  public void closeForReload() {
    collectors.forEach(Collector::stop);
    agent.close();
    collectors.forEach(Collector::awaitStop);
  }

  private Daemon collect() {
    for (Input input : config.inputs()) {
      collectors.add(Collector.start(input, agent, config.sampling()));
    }
    LOG.info(
        "{} reports {} to {}",
        config.source().id(),
        config.inputs().stream().map(Input::name).toList(),
        config.source().relays().stream()
            .map(relay -> relay.getHostString() + ":" + relay.getPort())
            .toList());
    return this;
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
