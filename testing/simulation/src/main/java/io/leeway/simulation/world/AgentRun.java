package io.leeway.simulation.world;

import io.leeway.agent.Source;
import io.leeway.agent.SourceConfig;

/** One life of an agent, from its start until it is killed. */
public final class AgentRun {
  private final SourceConfig config;
  private final Source source;
  private final SimulatedProcess life;
  private final long startedUs;
  private boolean isLeaving;

  AgentRun(SourceConfig config, Source source, SimulatedProcess life, long startedUs) {
    this.config = config;
    this.source = source;
    this.life = life;
    this.startedUs = startedUs;
  }

  public SourceConfig config() {
    return config;
  }

  public long startedUs() {
    return startedUs;
  }

  /** Returns when the agent was killed, or the largest long while it lives. */
  public long endedUs() {
    return life.endedUs();
  }

  /** Has the agent say goodbye. */
  public void leave() {
    isLeaving = true;
    source.leave();
  }

  public boolean isLeaving() {
    return isLeaving;
  }

  /** Returns what the agent would tell a load balancer. */
  public boolean saysItIsReady() {
    return source.isReady();
  }
}
