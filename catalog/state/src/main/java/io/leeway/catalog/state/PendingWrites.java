package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The writes that are committed and may not be acknowledged yet, because a coordinator that is cut
 * off could still answer without them. Each has a {@link Hold}. Step 9c of
 * docs/internals/soundness.md gives the argument.
 *
 * <p>A coordinator knows sooner than the log how far all the others have read. It passes that
 * revision to these methods as their {@code floor}.
 */
public final class PendingWrites {
  private final ZoneWitnesses witnesses = new ZoneWitnesses();

  /** The holds of changes of the roster that have yet to be settled, oldest first. */
  private final Deque<Hold> unsettled = new ArrayDeque<>();

  /** The other holds, in the order of their revisions. */
  private final Deque<Hold> holds = new ArrayDeque<>();

  private final Map<String, List<Hold>> byThing = new HashMap<>();

  /** By zone number, the pending revision that made the zone or changed its pins. */
  private final SortedMap<Integer, Long> reshapedAt = new TreeMap<>();

  /** By id, the pending revision that forgot a coordinator, which may only be cut off. */
  private final SortedMap<String, Long> forgottenAt = new TreeMap<>();

  PendingWrites() {}

  /** Returns whether any coordinator could answer on the word of witnesses. */
  public boolean hasWitnesses() {
    return !witnesses.isEmpty();
  }

  /** Returns the coordinators that have been forgotten, and may not know it. */
  public Collection<String> beingForgotten() {
    return List.copyOf(forgottenAt.keySet());
  }

  /** Returns the revision of the latest settled hold, or zero. */
  public long latestRevision() {
    return holds.isEmpty() ? 0 : holds.getLast().revision();
  }

  /** Returns the revision of the earliest settled hold, or the greatest number. */
  public long earliestRevision() {
    return holds.isEmpty() ? Long.MAX_VALUE : holds.getFirst().revision();
  }

  /** Returns the settled holds of later revisions than one, the latest first. */
  public List<Hold> after(long revision) {
    List<Hold> later = new ArrayList<>();
    for (Iterator<Hold> each = holds.descendingIterator(); each.hasNext(); ) {
      Hold hold = each.next();
      if (hold.revision() <= revision) {
        break;
      }
      later.add(hold);
    }
    return later;
  }

  /** Returns whether a write of a thing, made by a revision, is pending. */
  public boolean isPending(String thing, long byRevision, long floor) {
    return latestPending(thing, byRevision, floor) > 0;
  }

  /** Returns the revision that the last such write waits for, or zero if none is pending. */
  public long latestPending(String thing, long byRevision, long floor) {
    long latest = 0;
    for (Hold hold : byThing.getOrDefault(thing, List.of())) {
      if (hold.writtenAt() <= byRevision && !isMet(hold, floor)) {
        latest = Math.max(latest, hold.revision());
      }
    }
    return latest;
  }

  /** Returns the things that have a pending write of a client, in order. */
  public List<String> things(long floor) {
    return Stream.concat(unsettled.stream(), after(floor).stream())
        .filter(hold -> hold.scope() != Hold.Scope.EACH_OF_OWNED && !isMet(hold, floor))
        .flatMap(hold -> hold.things().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether a relay would help some hold by requiring a revision. */
  public boolean wouldHelp(int zone, String relay, long revision) {
    return witnesses.wouldOutdateAny(zone, relay, revision);
  }

  /** Returns whether a zone's witnesses may vouch for a copy that lacks a revision. */
  public boolean mayLack(int zone, long revision, long floor) {
    return witnesses.oldestIn(zone, floor) < revision;
  }

  private boolean isMet(Hold hold, long floor) {
    boolean concernsAll = hold.scope() == Hold.Scope.EVERY_ZONE || hold.reshapedAt() > floor;
    return hold.revision() <= floor
        || isMet(hold, floor, concernsAll ? witnesses.oldestAnywhere(floor) : floor);
  }

  private boolean isMet(Hold hold, long floor, long oldestAnywhere) {
    long revision = hold.revision();
    if (revision == Hold.UNSETTLED || oldestAnywhere < hold.reshapedAt()) {
      return false;
    }
    return switch (hold.scope()) {
      case ANY_OF -> hasZone(hold, floor, /* lacking= */ false);
      case EACH_OF, EACH_OF_OWNED -> !hasZone(hold, floor, /* lacking= */ true);
      case EVERY_ZONE -> oldestAnywhere >= revision;
    };
  }

  private boolean hasZone(Hold hold, long floor, boolean lacking) {
    BitSet zones = hold.zones();
    for (int zone = zones.length() - 1; zone >= 0; zone = zones.previousSetBit(zone - 1)) {
      if (mayLack(zone, hold.revision(), floor) == lacking) {
        return true;
      }
    }
    return false;
  }

  List<String> witnessesOf(int zone) {
    return witnesses.of(zone);
  }

  /** An earlier pair is told of its replacement at once, while one of the two may still run. */
  void setWitnesses(int zone, List<String> relays, long revision) {
    if (witnesses.set(zone, relays, revision)) {
      BitSet zones = new BitSet();
      zones.set(zone);
      add(new Hold(revision, revision, Hold.Scope.EACH_OF, zones, 0, List.of()));
    }
  }

  /** Notes a new zone, or new pins. Earlier copies do not know which queries need the zone. */
  void onReshaped(int zone, long revision) {
    if (holdEverywhere(revision, List.of())) {
      reshapedAt.put(zone, revision);
    }
    // A copy may now have these pins beside a roster from before a change that they rule out.
    for (int left = unsettled.size(); left > 0; left--) {
      Hold hold = unsettled.removeFirst();
      unsettled.add(hold.zones().get(zone) ? hold.inEveryZone() : hold);
    }
  }

  /** Holds a write that may change any answer, and returns whether it has to wait. */
  boolean holdEverywhere(long revision, List<String> things) {
    return add(new Hold(revision, revision, Hold.Scope.EVERY_ZONE, new BitSet(), 0, things));
  }

  /** Holds the change of a query, given the zones whose pins allowed it a member. */
  void holdQuery(long revision, BitSet allowing, String thing) {
    BitSet zones = (BitSet) allowing.clone();
    reshapedAt.keySet().forEach(zones::clear);
    if (zones.isEmpty()) {
      // Only a copy that has every zone's pins is sure to need any of these zones.
      long lastReshapedAt = reshapedAt.values().stream().reduce(0L, Math::max);
      Hold.Scope scope = allowing.isEmpty() ? Hold.Scope.EACH_OF : Hold.Scope.ANY_OF;
      add(new Hold(revision, revision, scope, allowing, lastReshapedAt, List.of(thing)));
    } else {
      add(new Hold(revision, revision, Hold.Scope.ANY_OF, zones, 0, List.of(thing)));
    }
  }

  /** Holds a change of the roster, which must then be {@linkplain #onSettled settled}. */
  void holdRoster(long revision, Hold.Scope scope, BitSet zones, List<String> things) {
    long lastReshapedAt =
        zones.stream().mapToLong(zone -> reshapedAt.getOrDefault(zone, 0L)).reduce(0, Math::max);
    Hold hold = new Hold(revision, Hold.UNSETTLED, scope, zones, lastReshapedAt, things);
    unsettled.add(hold);
    index(hold);
  }

  /** Takes the last revision up to which the roster is settled, as of another. */
  void onSettled(long settledUpTo, long revision) {
    while (!unsettled.isEmpty() && unsettled.getFirst().writtenAt() <= settledUpTo) {
      Hold hold = unsettled.removeFirst();
      unindex(hold);
      add(hold.settledAt(revision));
    }
  }

  boolean isBeingForgotten(String coordinator) {
    return forgottenAt.containsKey(coordinator);
  }

  void onForgotten(String coordinator, long revision) {
    if (holdEverywhere(revision, List.of(Edit.ofCoordinator(coordinator)))) {
      forgottenAt.put(coordinator, revision);
    }
  }

  /** Stops waiting for a forgotten coordinator, which has stopped or is listed again. */
  void stopForgetting(String coordinator) {
    if (forgottenAt.remove(coordinator) != null) {
      List<Hold> ended = byThing.getOrDefault(Edit.ofCoordinator(coordinator), List.of());
      holds.removeAll(ended);
      List.copyOf(ended).forEach(this::unindex);
    }
  }

  void apply(Acknowledge news, long revision) {
    witnesses.onAppliedByAll(Math.min(news.appliedByAll(), revision));
    for (Acknowledge.Required one : news.required()) {
      witnesses.onRequired(one.zone(), one.relay(), Math.min(one.revision(), revision));
    }
    long oldest = witnesses.oldestAnywhere(0);
    reshapedAt.values().removeIf(at -> at <= oldest);
    forgottenAt.values().removeIf(at -> at <= oldest);
    for (int left = holds.size(); left > 0; left--) {
      Hold hold = holds.removeFirst();
      if (isMet(hold, 0, oldest)) {
        unindex(hold);
      } else {
        holds.add(hold);
      }
    }
  }

  private boolean add(Hold hold) {
    boolean waits = !isMet(hold, 0);
    if (waits) {
      holds.add(hold);
      index(hold);
    }
    return waits;
  }

  private void index(Hold hold) {
    for (String thing : hold.things()) {
      byThing.computeIfAbsent(thing, first -> new ArrayList<>(1)).add(hold);
    }
  }

  private void unindex(Hold hold) {
    for (String thing : hold.things()) {
      byThing.computeIfPresent(
          thing,
          (same, others) -> {
            others.removeIf(other -> other.writtenAt() == hold.writtenAt());
            return others.isEmpty() ? null : others;
          });
    }
  }

  void write(SnapshotDraft draft) {
    WireWriter out = draft.now();
    witnesses.write(out);
    out.list(reshapedAt.entrySet(), (one, o) -> o.unsigned(one.getKey()).unsigned(one.getValue()));
    out.list(forgottenAt.entrySet(), (one, o) -> o.text(one.getKey()).unsigned(one.getValue()));
    draft.listLater(unsettled, Hold::write);
    draft.listLater(holds, Hold::write);
  }

  void read(WireReader in) {
    witnesses.read(in);
    for (int left = in.length(); left > 0; left--) {
      reshapedAt.put(in.index(), in.unsigned());
    }
    for (int left = in.length(); left > 0; left--) {
      forgottenAt.put(in.text(), in.unsigned());
    }
    unsettled.addAll(in.list(Hold::read));
    holds.addAll(in.list(Hold::read));
    holds.forEach(this::index);
    unsettled.forEach(this::index);
  }
}
