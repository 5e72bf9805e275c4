package io.leeway.coordinator.alert;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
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
    Loss at(Zone version, BitSet slots) {
      return new Loss(version, slots, before, answer);
    }

    boolean includes(String server) {
      int position = zone.positionOf(server);
      return position >= 0 && positions.get(position);
    }
  }

  private Map<Integer, List<Loss>> byZone = new HashMap<>();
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
   * @param missing its missing members. The sets become this object's own
   * @param versions gives the answer's version of the zone with a number, if that is known
   * @param before gives the earlier version of a zone in which a server is newly missing
   */
  void follow(
      Map<Zone, BitSet> missing,
      IntFunction<@Nullable Zone> versions,
      Function<Zone, @Nullable Zone> before) {
    Map<Integer, @Nullable Zone> listed = new HashMap<>();
    for (Zone zone : missing.keySet()) {
      // If a zone is listed in several versions, its servers are all looked for by their ids.
      listed.put(zone.number(), listed.containsKey(zone.number()) ? null : zone);
    }
    Map<Integer, List<Loss>> earlier = byZone;
    byZone = new HashMap<>();
    answers++;
    Map<String, Loss> displaced = new HashMap<>();
    earlier.forEach(
        (number, losses) -> {
          Zone zone = listed.containsKey(number) ? listed.get(number) : versions.apply(number);
          BitSet unplaced = missing.get(zone);
          for (Loss shared : losses) {
            Loss loss = shared.at(shared.zone(), (BitSet) shared.positions().clone());
            takeDisplaced(loss, zone, displaced);
            if (zone != null && unplaced != null) {
              carryOver(loss.at(zone, loss.positions()), unplaced);
            }
          }
        });
    missing.forEach(
        (zone, unplaced) -> {
          placeDisplaced(displaced, zone, unplaced);
          add(new Loss(zone, unplaced, before.apply(zone), answers));
        });
  }

  /** Returns the loss that a server is part of, looking first in the zone that it is likely in. */
  @Nullable Loss find(String server, @Nullable Zone likely) {
    List<Loss> near = likely == null ? null : byZone.get(likely.number());
    return Stream.concat(Stream.ofNullable(near), byZone.values().stream())
        .flatMap(List::stream)
        .filter(loss -> loss.includes(server))
        .findFirst()
        .orElse(null);
  }

  /**
   * Takes those servers out of a loss that do not have the same slot in the zone's next version.
   */
  private static void takeDisplaced(Loss loss, @Nullable Zone next, Map<String, Loss> displaced) {
    if (next == loss.zone()) {
      return;
    }
    BitSet positions = loss.positions();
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

  /** Carries over the displaced servers that are now missing in this zone. */
  private void placeDisplaced(Map<String, Loss> displaced, Zone zone, BitSet unplaced) {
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
        carryOver(origin.at(zone, position), unplaced);
      }
    }
  }

  /** Keeps those of a loss that are still missing, and takes them out of the unplaced. */
  private void carryOver(Loss loss, BitSet unplaced) {
    loss.positions().and(unplaced);
    unplaced.andNot(loss.positions());
    add(loss);
  }

  private void add(Loss loss) {
    if (!loss.positions().isEmpty()) {
      byZone.computeIfAbsent(loss.zone().number(), first -> new ArrayList<>()).add(loss);
    }
  }
}
