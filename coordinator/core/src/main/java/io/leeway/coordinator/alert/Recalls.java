package io.leeway.coordinator.alert;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.evidence.PastValues;
import io.leeway.link.Frame;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the values with which missing servers were last heard, through the owners of their zones.
 * A value is asked for after the instant that it is used for, so no firing before then used a later
 * one. A request that is lost only leaves a page open until the next answer.
 */
public final class Recalls implements PastValues {
  /** The ways to the relays and to the other coordinators. */
  public interface Links {
    /** Does nothing unless this coordinator has a session for the zone. */
    void sendToZone(int zone, Frame frame);

    void sendToPeer(String peer, Frame frame);

    /** Returns whether queries are being shed, so that what can be done without is not asked. */
    default boolean isShedding() {
      return false;
    }
  }

  /** An answer for which so many later instants have been asked about has been replaced. */
  private static final int MAX_INSTANTS = 16;

  private static final class OfZone {
    final Set<Recall.Item> asked = new HashSet<>();
    final List<Recall.Item> unsent = new ArrayList<>();
    final Map<Recall.Item, Recalled.LastValue> values = new HashMap<>();
    final Set<String> queries = new TreeSet<>();
    final List<Runnable> onReplies = new ArrayList<>();
    int awaited;

    void replyIfComplete() {
      if (awaited == 0 && unsent.isEmpty()) {
        onReplies.forEach(Runnable::run);
        onReplies.clear();
      }
    }
  }

  private final String self;
  private final Links links;
  private final Map<Long, Map<Integer, OfZone>> byInstant = new LinkedHashMap<>();
  private final Map<Integer, RecallTurns> turnsByZone = new HashMap<>();
  private final Map<Integer, RecallTurns> pastTurnsByZone = new HashMap<>();
  private boolean hasUnsent;

  public Recalls(String self, Links links) {
    this.self = self;
    this.links = links;
  }

  /** Returns the value if it has come, and otherwise has it asked for. */
  Recalled.@Nullable LastValue find(String query, long instantUs, int zone, Recall.Item item) {
    OfZone known = request(instantUs, zone, item);
    if (known.awaited > 0 || !known.unsent.isEmpty()) {
      known.queries.add(query);
    }
    return known.values.get(item);
  }

  /** Returns whether a zone's relay has replied about an item, with a value or without. */
  boolean hasReplied(long instantUs, int zone, Recall.Item item) {
    OfZone known = byInstant.getOrDefault(instantUs, Map.of()).get(zone);
    return known != null
        && known.asked.contains(item)
        && known.awaited == 0
        && known.unsent.isEmpty();
  }

  boolean isOwn(Zone zone, Placement placement) {
    CoordinatorEntry owner = zone.isOfUnenrolled() ? null : placement.ownerOf(zone.number());
    return owner != null && owner.id().equals(self);
  }

  /**
   * As {@link #find}, for a value that can wait for a later answer, if its relay is much in demand.
   */
  Recalled.@Nullable LastValue findInTurn(
      String query, long instantUs, int zone, Recall.Item item) {
    OfZone known = byInstant.getOrDefault(instantUs, Map.of()).get(zone);
    boolean mayAsk =
        (known != null && known.asked.contains(item))
            || turnsByZone
                .computeIfAbsent(zone, first -> new RecallTurns())
                .mayAsk(query, instantUs);
    return mayAsk ? find(query, instantUs, zone, item) : null;
  }

  @Override
  public boolean ask(
      String query,
      long instantUs,
      int zone,
      Recall.Item item,
      boolean isSmall,
      Consumer<Optional<Recalled.LastValue>> onReply) {
    // These take turns of their own, so that they hold up the end of no page.
    if (!pastTurnsByZone
        .computeIfAbsent(zone, first -> new RecallTurns())
        .mayAsk(query, instantUs, isSmall)) {
      return false;
    }
    OfZone known = request(instantUs, zone, item);
    known.onReplies.add(() -> onReply.accept(Optional.ofNullable(known.values.get(item))));
    known.replyIfComplete();
    return true;
  }

  private OfZone request(long instantUs, int zone, Recall.Item item) {
    OfZone known =
        byInstant
            .computeIfAbsent(instantUs, first -> new TreeMap<>())
            .computeIfAbsent(zone, first -> new OfZone());
    if (known.asked.add(item)) {
      known.unsent.add(item);
      hasUnsent = true;
    }
    return known;
  }

  void send(Placement placement) {
    if (hasUnsent) {
      hasUnsent = false;
      while (byInstant.size() > MAX_INSTANTS) {
        byInstant.remove(byInstant.keySet().iterator().next());
      }
      byInstant.forEach(
          (instantUs, zones) ->
              zones.forEach((zone, known) -> send(instantUs, zone, known, placement)));
    }
  }

  /** Passes a coordinator's request on to the relay. */
  void forward(Recall recall) {
    links.sendToZone(recall.zone(), recall);
  }

  /** Takes a reply or passes it on, and returns the queries that now await no other. */
  Set<String> onReply(Recalled reply) {
    if (!reply.asker().equals(self)) {
      links.sendToPeer(reply.asker(), reply);
      return Set.of();
    }
    Map<Integer, OfZone> zones = byInstant.getOrDefault(reply.instantUs(), Map.of());
    OfZone known = zones.get(reply.zone());
    if (known == null || known.awaited == 0) {
      return Set.of();
    }
    reply.values().stream()
        .filter(value -> known.asked.contains(value.item()))
        .forEach(value -> known.values.put(value.item(), value));
    known.awaited--;
    known.replyIfComplete();
    Set<String> served = new TreeSet<>(known.queries);
    zones.values().stream()
        .filter(other -> other.awaited > 0)
        .forEach(other -> served.removeAll(other.queries));
    return served;
  }

  private void send(long instantUs, int zone, OfZone known, Placement placement) {
    CoordinatorEntry owner = placement.ownerOf(zone);
    if (known.unsent.isEmpty() || owner == null) {
      return;
    }
    Recall recall = new Recall(self, zone, instantUs, List.copyOf(known.unsent));
    known.unsent.clear();
    known.awaited++;
    if (owner.id().equals(self)) {
      forward(recall);
    } else {
      links.sendToPeer(owner.id(), recall);
    }
  }
}
