package io.leeway.simulation.truth;

import io.leeway.link.Assignment;
import io.leeway.link.Reassignment;
import io.leeway.link.ShortAssignment;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.RelayHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/** Follows, from the frames, whom each zone's relay has counted since it last took over. */
final class ActiveRelays {
  /** One life of a relay, and the instants for which it has counted each source. */
  private record Tenure(RelayHost relay, int life, Map<String, TreeSet<Long>> countedUs) {}

  private final Map<String, Tenure> byZone = new HashMap<>();
  private final Map<RelayHost, Assignment> assignments = new HashMap<>();

  void onSentTo(RelayHost relay, MessageCodec.Message message) {
    Assignment before = assignments.get(relay);
    if (message instanceof Assignment whole) {
      onAssigned(relay, whole);
    } else if (before != null && message instanceof ShortAssignment brief) {
      onAssigned(relay, brief.rest().withSources(before.sources()));
    } else if (before != null
        && message instanceof Reassignment change
        && change.slots() >= before.sources().size()) {
      // A smaller one is from a former owner, which the relay ignores.
      assignments.put(relay, change.applyTo(before));
    }
  }

  void onDigest(RelayHost relay, Digest digest) {
    Tenure tenure = byZone.get(relay.zone());
    Assignment assignment = assignments.get(relay);
    if (tenure != null
        && isOf(relay, tenure)
        && assignment != null
        && assignment.session() == digest.session()) {
      List<Assignment.Enrolled> sources = assignment.sources();
      digest.presence().present().stream()
          .filter(position -> position < sources.size())
          .mapToObj(position -> sources.get(position).id())
          .forEach(
              id ->
                  tenure
                      .countedUs()
                      .computeIfAbsent(id, first -> new TreeSet<>())
                      .add(digest.instantUs()));
    }
  }

  /** Returns the least time if the zone's active relay had not counted the source by an instant. */
  long lastCountedUs(String zone, String source, long instantUs) {
    Tenure tenure = byZone.get(zone);
    TreeSet<Long> instants = tenure == null ? null : tenure.countedUs().get(source);
    return Objects.requireNonNullElse(
        instants == null ? null : instants.floor(instantUs), Long.MIN_VALUE);
  }

  private void onAssigned(RelayHost relay, Assignment assignment) {
    assignments.put(relay, assignment);
    Tenure last = byZone.get(relay.zone());
    boolean wasActive = last != null && isOf(relay, last);
    if (assignment.active() && !wasActive) {
      byZone.put(relay.zone(), new Tenure(relay, relay.lives(), new HashMap<>()));
    } else if (wasActive && !assignment.active()) {
      byZone.remove(relay.zone());
    }
  }

  private static boolean isOf(RelayHost relay, Tenure tenure) {
    return tenure.relay() == relay && tenure.life() == relay.lives();
  }
}
