package io.leeway.coordinator.alert;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for each server that an alert's answers lack, its zone as it was before the server
 * went missing. Servers are kept as sets of positions, so a zone that falls silent costs about as
 * much as one server does. Only a server that leaves its slot is looked for by its id.
 */
final class LostServers {
  /**
   * A loss is some servers of one zone that went missing together.
   *
   * @param before their zone as it was until then, if that is known
   * @param answer the number of the first answer that lacked them
   */
  record Loss(Zone zone, BitSet positions, @Nullable Zone before, long answer) {

    boolean includes(String server) {
      int position = zone.positionOf(server);
      return position >= 0 && positions.get(position);
    }
  }

  /**
   * The losses of one zone, which never change.
   *
   * @param zone null if they are in several versions of it
   */
  private record InZone(@Nullable Zone zone, Positions missing, List<Loss> losses) {
    InZone and(InZone other) {
      return new InZone(
          null, Positions.NONE, Stream.concat(losses.stream(), other.losses.stream()).toList());
    }
  }

  private Int2ObjectMap<InZone> byZone = Int2ObjectMaps.emptyMap();
  private long answers;

  /** Returns one that goes on from here by itself. */
  LostServers copy() {
    LostServers copy = new LostServers();
    copy.byZone = byZone;
    copy.answers = answers;
    return copy;
  }

  /** Returns the number of the last answer that it has followed. */
  long answers() {
    return answers;
  }

  /**
   * Moves on to the next answer.
   *
   * @param missing its missing members
   * @param versions gives the answer's version of the zone with a number, if that is known
   * @param before gives the earlier version of a zone in which a server is newly missing
   */
  void follow(
      Map<Zone, Positions> missing,
      IntFunction<@Nullable Zone> versions,
      Function<Zone, @Nullable Zone> before) {
    Int2ObjectMap<InZone> earlier = byZone;
    byZone = new Int2ObjectOpenHashMap<>(missing.size());
    answers++;
    Map<Zone, Placing> changed = new LinkedHashMap<>();
    Int2ObjectMap<@Nullable Zone> listed = new Int2ObjectOpenHashMap<>();
    missing.forEach(
        (zone, positions) -> {
          InZone known = earlier.get(zone.number());
          if (known != null && known.zone() == zone && known.missing().equals(positions)) {
            byZone.put(zone.number(), known);
          } else {
            changed.put(zone, new Placing(zone, positions));
            // If a zone is listed in several versions, its servers are all looked for by their ids.
            listed.put(zone.number(), listed.containsKey(zone.number()) ? null : zone);
          }
        });
    if (changed.isEmpty()) {
      return;
    }
    Map<String, Loss> displaced = new HashMap<>();
    for (Int2ObjectMap.Entry<InZone> old : Int2ObjectMaps.fastIterable(earlier)) {
      int number = old.getIntKey();
      if (listed.containsKey(number) || !byZone.containsKey(number)) {
        Zone zone = listed.containsKey(number) ? listed.get(number) : versions.apply(number);
        Placing placing = changed.get(zone);
        for (Loss loss : old.getValue().losses()) {
          BitSet positions = (BitSet) loss.positions().clone();
          takeDisplaced(loss, positions, zone, displaced);
          if (placing != null) {
            placing.carryOver(loss, positions);
          }
        }
      }
    }
    for (Placing placing : changed.values()) {
      placing.placeDisplaced(displaced);
      byZone.merge(
          placing.zone.number(), placing.finish(before.apply(placing.zone), answers), InZone::and);
    }
  }

  /** Returns the loss that a server is part of, looking first in the zone that it is likely in. */
  @Nullable Loss find(String server, @Nullable Zone likely) {
    InZone near = likely == null ? null : byZone.get(likely.number());
    return Stream.concat(Stream.ofNullable(near), byZone.values().stream())
        .flatMap(some -> some.losses().stream())
        .filter(loss -> loss.includes(server))
        .findFirst()
        .orElse(null);
  }

  /**
   * Clears the positions of a loss whose servers do not have the same slot in the zone's next
   * version.
   */
  private static void takeDisplaced(
      Loss loss, BitSet positions, @Nullable Zone next, Map<String, Loss> displaced) {
    if (next == loss.zone()) {
      return;
    }
    for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1)) {
      Member member = loss.zone().member(at);
      Member successor = next == null ? null : next.occupant(at);
      if (!Objects.equals(member, successor)
          && (successor == null || !successor.id().equals(member.id()))) {
        positions.clear(at);
        displaced.put(member.id(), loss);
      }
    }
  }

  /** Finds the losses of one zone whose missing members have changed. */
  private static final class Placing {
    private final Zone zone;
    private final Positions missing;
    private final BitSet unplaced = new BitSet();
    private final List<Loss> losses = new ArrayList<>(2);

    Placing(Zone zone, Positions missing) {
      this.zone = zone;
      this.missing = missing;
      missing.addTo(unplaced);
    }

    /** Keeps those of a loss's positions that are still missing. The set becomes its own. */
    void carryOver(Loss loss, BitSet positions) {
      positions.and(unplaced);
      unplaced.andNot(positions);
      if (!positions.isEmpty()) {
        losses.add(new Loss(zone, positions, loss.before(), loss.answer()));
      }
    }

    /** Carries over the displaced servers that are now missing in this zone. */
    void placeDisplaced(Map<String, Loss> displaced) {
      if (displaced.isEmpty() || unplaced.isEmpty()) {
        return;
      }
      IntStream candidates =
          displaced.size() < unplaced.cardinality()
              ? displaced.keySet().stream().mapToInt(zone::positionOf).filter(at -> at >= 0)
              : unplaced.stream();
      for (int at : candidates.toArray()) {
        Loss origin = displaced.get(zone.member(at).id());
        if (origin != null) {
          BitSet position = new BitSet();
          position.set(at);
          carryOver(origin, position);
        }
      }
    }

    /** Makes a new loss of those that are left. */
    InZone finish(@Nullable Zone before, long answer) {
      if (!unplaced.isEmpty()) {
        losses.add(new Loss(zone, unplaced, before, answer));
      }
      return new InZone(zone, missing, losses);
    }
  }
}
