package io.leeway.simulation.replay;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import io.leeway.workload.Change;
import io.leeway.workload.Fleet;
import io.leeway.workload.Life;
import io.leeway.workload.Workload;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.RetirementRow;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries out the workload's changes of the fleet, and records them. */
final class Changes implements Wiretap {
  private final World world;
  private final Workload workload;
  private final Writes writes;
  private final @Nullable Life[] bySource;
  private final Map<String, Life> byId = new LinkedHashMap<>();
  private final Map<String, RetirementRow> retirements = new LinkedHashMap<>();

  /** The original servers must not have been started yet. */
  Changes(World world, Workload workload, Deployment deployment, Writes writes) {
    this.world = world;
    this.workload = workload;
    this.writes = writes;
    Fleet fleet = workload.fleet();
    this.bySource = new Life[fleet.size()];
    for (int source = 0; source < fleet.size(); source++) {
      if (!fleet.changesOf(source).isEmpty()) {
        Life life = new Life(fleet, source, deployment.server(source), world.timeline()::nowUs);
        bySource[source] = life;
        byId.put(fleet.server(source).id(), life);
      }
    }
  }

  /** Makes a server's change, if it has one at this step. It is called at the server's phase. */
  void make(int step, int source) {
    Life life = bySource[source];
    if (life != null) {
      life.onStep(step);
      workload.fleet().changesOf(source).stream()
          .filter(change -> change.kind() == Change.Kind.RETIRE && change.step() == step)
          .forEach(change -> retire(change.id()));
    }
  }

  /** Only the relay in charge sends orders, and only to an agent that it has heard. */
  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (message instanceof Order && to instanceof SourceHost host) {
      Life life = byId.get(host.config().id());
      if (life != null) {
        life.onHeard();
      }
    }
  }

  void write(RecordFolder record) throws IOException {
    record.agents().write(byId.values().stream().flatMap(life -> life.rows().stream()).toList());
    record.retirements().write(retirements.values());
  }

  private void retire(String id) {
    long sentUs = world.timeline().nowUs();
    retirements.put(id, new RetirementRow(id, sentUs, null));
    writes.submit(
        new Command.Retire(List.of(id)),
        outcome -> {
          if (outcome.kind() == Outcome.Kind.DONE) {
            retirements.put(id, new RetirementRow(id, sentUs, world.timeline().nowUs()));
          }
        });
  }
}
