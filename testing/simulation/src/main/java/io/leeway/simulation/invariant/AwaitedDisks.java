package io.leeway.simulation.invariant;

import io.leeway.coordinator.frame.RecordedZones;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.HashSet;
import java.util.Set;

/**
 * Whether one run of a coordinator has been told that each of the others has started, and has given
 * the catalog the outliers on its disk.
 */
final class AwaitedDisks implements Wiretap {
  private final Truth truth;
  private final CoordinatorHost host;
  private final Set<String> handedIn = new HashSet<>();
  private long completeAtUs = Long.MAX_VALUE;

  AwaitedDisks(Truth truth, CoordinatorHost host) {
    this.truth = truth;
    this.host = host;
    handedIn.add(host.config().id());
  }

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (to == host && message instanceof RecordedZones told) {
      handedIn.addAll(told.handedIn().keySet());
    }
  }

  /** Notes the present, at which the coordinator gives an answer. */
  void onAnswer() {
    if (completeAtUs == Long.MAX_VALUE
        && host.coordinatorApi().catalog().placement().coordinators().stream()
            .allMatch(listed -> handedIn.contains(listed.id()))) {
      completeAtUs = truth.nowUs();
    }
  }

  boolean isAnyAwaitedAt(long instantUs) {
    return instantUs <= completeAtUs;
  }
}
