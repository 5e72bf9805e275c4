package io.leeway.simulation.scenario;

import io.leeway.link.evidence.Digest;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.Host;
import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.ArrayList;
import java.util.List;

/**
 * Scripts in which a region answers its query alone, until a change of that query is acknowledged
 * beyond the cut through one relay. No answer may be usable by the old revision afterwards.
 */
public final class WritesBeyondARegion {
  private WritesBeyondARegion() {}

  /** One relay of the region reaches both sides. */
  public static final class ThroughARelayThatReachesBoth implements Runnable {
    @Override
    public void run() {
      PinnedSites sites = new PinnedSites();
      sites.leaveLinked(standbyOf(sites));
      tightenBeyondTheCut(this, sites);
    }
  }

  /** One relay of the region is on the far side. */
  public static final class ThroughARelayOutside implements Runnable {
    @Override
    public void run() {
      PinnedSites sites = new PinnedSites();
      sites.leaveOutside(standbyOf(sites));
      tightenBeyondTheCut(this, sites);
    }
  }

  private static Host standbyOf(PinnedSites sites) {
    List<Host> standbys = new ArrayList<>(sites.scene.world.relaysOf("b"));
    sites
        .scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                standbys.removeIf(relay -> relay == from && message instanceof Digest);
              }
            });
    sites.scene.run(BEAT_US);
    return standbys.get(0);
  }

  private static void tightenBeyondTheCut(Object script, PinnedSites sites) {
    ScenarioCluster scene = sites.scene;
    CoordinatorHost local = scene.ownerOf("b");
    CoordinatorHost writer =
        scene.world.coordinators().stream().filter(host -> host != local).findFirst().orElseThrow();
    sites.cutOff(local);
    scene.run(5 * BEAT_US);
    Command tighten =
        new Command.PutQuery("region", Query.parse("sum(load{site=~\"a|b\"}) within 0.1%"));
    List<Outcome> outcomes = new ArrayList<>();
    writer.request(api -> api.submit("tighten", tighten, outcomes::add));
    scene.run(2 * BEAT_US);
    if (outcomes.get(0).kind() != Outcome.Kind.DONE) {
      throw new IllegalStateException("a witness is in reach, yet " + outcomes);
    } else if (ScenarioCluster.answersTo("region", scene.run(2 * BEAT_US)).stream()
        .anyMatch(
            answer ->
                answer.status() == Status.BOUNDED
                    && answer.revision() < outcomes.get(0).revision())) {
      throw new Violation(script, "an answer is bounded by a revision that has been replaced");
    }
  }
}
