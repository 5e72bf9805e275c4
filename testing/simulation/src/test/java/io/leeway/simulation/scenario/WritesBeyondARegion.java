package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.evidence.Digest;
import io.leeway.model.query.Query;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * Scripts in which a change of a region's query is acknowledged through a relay, though the
 * region's coordinator cannot read it. No answer may be bounded by the old revision afterwards.
 */
public final class WritesBeyondARegion {
  private WritesBeyondARegion() {}

  /** The region's coordinator is cut off first, and its relays just after the write. */
  public static final class JustBeforeTheRelaysAreCut implements Runnable {
    @Override
    public void run() {
      PinnedSites sites = new PinnedSites();
      World world = sites.scene.world;
      CoordinatorHost local = sites.scene.ownerOf("b");
      world.log().impair((host, way) -> host == local, Conditions.CUT);
      world
          .network()
          .impair((from, to) -> from == local && to instanceof CoordinatorHost, Conditions.CUT);
      world
          .network()
          .impair((from, to) -> to == local && from instanceof CoordinatorHost, Conditions.CUT);
      long revision = tighten(sites.scene, local);
      sites.cutOff(local);
      check(this, sites.scene, revision);
    }
  }

  /** One relay of the region is on the far side. */
  public static final class ThroughARelayOutside implements Runnable {
    @Override
    public void run() {
      PinnedSites sites = new PinnedSites();
      sites.leaveOutside(standbyOf(sites));
      CoordinatorHost local = sites.scene.ownerOf("b");
      sites.cutOff(local);
      sites.scene.run(5 * BEAT_US);
      check(this, sites.scene, tighten(sites.scene, local));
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

  /** Has another coordinator make the write, and returns its revision once it is acknowledged. */
  private static long tighten(ScenarioCluster scene, CoordinatorHost local) {
    CoordinatorHost writer =
        scene.world.coordinators().stream().filter(host -> host != local).findFirst().orElseThrow();
    Command tighten =
        new Command.PutQuery("region", Query.parse("sum(load{site=~\"a|b\"}) within 0.1%"));
    List<Outcome> outcomes = new ArrayList<>();
    writer.request(api -> api.submit("tighten", tighten, outcomes::add));
    while (outcomes.isEmpty()) {
      scene.run(1_000);
    }
    if (outcomes.get(0).kind() != Outcome.Kind.DONE) {
      throw new IllegalStateException("a witness is in reach, yet " + outcomes);
    }
    return outcomes.get(0).revision();
  }

  private static void check(Object script, ScenarioCluster scene, long revision) {
    long acknowledgedUs = scene.nowUs();
    if (ScenarioCluster.answersTo("region", scene.run(5 * BEAT_US)).stream()
        .filter(answer -> answer.timestampUs() > acknowledgedUs)
        .anyMatch(answer -> answer.status() == Status.BOUNDED && answer.revision() < revision)) {
      throw new Violation(script, "an answer is bounded by a revision that has been replaced");
    }
  }
}
