package io.leeway.simulation.replay;

import io.leeway.agent.SourceConfig;
import io.leeway.simulation.world.SourceHost;
import io.leeway.workload.Life;
import io.leeway.workload.Server;
import java.util.function.Function;

/** One server of the workload. Nothing is sealed here, so a new one needs no key. */
final class ReplayedServer implements Life.Agent {
  private final SourceHost host;
  private final Function<Server, SourceConfig> configure;

  /** Whether the server has joined and has not gone, so that only a fault keeps its agent down. */
  private boolean isPresent;

  private boolean isDown;

  ReplayedServer(SourceHost host, Function<Server, SourceConfig> configure) {
    this.host = host;
    this.configure = configure;
  }

  SourceHost host() {
    return host;
  }

  void beginRestart() {
    isDown = true;
    host.kill();
  }

  void endRestart() {
    isDown = false;
    startIfAble();
  }

  @Override
  public void join() {
    isPresent = true;
    startIfAble();
  }

  @Override
  public void relabel(Server relabelled) {
    host.reload(configure.apply(relabelled));
  }

  @Override
  public void sayGoodbye() {
    if (host.isAlive()) {
      host.source().leave();
    }
  }

  @Override
  public void stop() {
    isPresent = false;
    host.kill();
  }

  @Override
  public boolean isReady() {
    return host.isAlive() && host.source().isReady();
  }

  @Override
  public boolean isRetired() {
    return host.isAlive() && host.source().isRetired();
  }

  private void startIfAble() {
    if (isPresent && !isDown) {
      host.start();
    }
  }
}
