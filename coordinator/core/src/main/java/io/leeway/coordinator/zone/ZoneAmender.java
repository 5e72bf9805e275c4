package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Amendment;
import io.leeway.catalog.state.Amendment.Seat;
import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.frame.ZoneAmendment;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one zone's {@link Amendment}, as its owner. While the catalog takes no writes, a new run
 * counts under its own description and one that has said goodbye does not, as their records would
 * have it. Neither agent is told so, since nothing here is durable. Each entry lasts until the
 * roster says the same, or the relay stops claiming it. But a new server that has counted may be
 * behind a page, so the owner has it recorded if no relay does.
 */
final class ZoneAmender {
  /** An amendment counts for so many beats without being renewed. */
  private static final int BEATS_VALID = 8;

  /** A relay repeats a claim twice a beat, but a new one must first hear the agents. */
  private static final int BEATS_UNCLAIMED = 4;

  /** The whole amendment is sent this often, in case a peer has taken another owner's last. */
  private static final int BEATS_BETWEEN_WHOLES = 32;

  /**
   * Limits how many runs one owner seats at a beat, since every coordinator must take each in. The
   * others stay missing, and their relays claim them again.
   */
  static final class Seats {
    private static final int AT_EACH_BEAT = 1_000;

    private int left = AT_EACH_BEAT;

    boolean takeIf(BooleanSupplier isDeserved) {
      boolean isTaken = left > 0 && isDeserved.getAsBoolean();
      left -= isTaken ? 1 : 0;
      return isTaken;
    }
  }

  private final int number;

  /** By id, the latest claims that the amendment may have to follow. */
  private final Map<String, List<RunClaim>> unreviewed = new TreeMap<>();

  /** For each id of the amendment, the beats that have closed since it was last claimed. */
  private final Map<String, Integer> unclaimedBeats = new HashMap<>();

  /** The claims of the new servers that have counted, and that no relay claims any more. */
  private final List<RunClaim> orphans = new ArrayList<>();

  private long toldUntilUs = Long.MIN_VALUE;
  private int untilWhole;

  ZoneAmender(int number) {
    this.number = number;
  }

  /** Takes a relay's claims. Unless the catalog is stalled, they can only undo an entry. */
  void onClaims(List<RunClaim> claims, Catalog catalog, boolean isStalled) {
    Amendment present = catalog.rosters().amendments().latestOf(number);
    if (!isStalled && present.isEmpty()) {
      return;
    }
    Map<String, List<RunClaim>> byId = new HashMap<>();
    claims.forEach(
        claim -> byId.computeIfAbsent(claim.member().id(), id -> new ArrayList<>(1)).add(claim));
    byId.forEach(
        (id, ofId) -> {
          boolean isAmended = present.joined().containsKey(id) || present.left().containsKey(id);
          if (isAmended) {
            unclaimedBeats.remove(id);
          }
          if (isAmended || (isStalled && unreviewed.size() < 2 * Zone.MAX_SOURCES)) {
            unreviewed.put(id, ofId);
          }
        });
  }

  /**
   * Returns what every coordinator is to be told, once a beat, or null if there is nothing.
   *
   * @param isHeard whether the zone has an active relay, whose claims the catalog can take
   * @param wouldBeRecorded tests whether the catalog would record a new run
   */
  @Nullable ZoneAmendment afterBeat(
      Catalog catalog,
      boolean isHeard,
      Seats seats,
      Predicate<RunClaim> wouldBeRecorded,
      TimeFix now) {
    orphans.clear();
    Amendment present = catalog.rosters().amendments().latestOf(number);
    Roster settled = catalog.rosters().settledAt(now.time().earliestUs());
    if (settled == null || (present.isEmpty() && unreviewed.isEmpty())) {
      return null;
    }
    Review review = new Review(catalog, settled, present, now.time().earliestUs());
    review.dropWhatIsOver(isHeard, wouldBeRecorded);
    Predicate<RunClaim> isSeated = claim -> seats.takeIf(() -> wouldBeRecorded.test(claim));
    unreviewed.forEach((id, claims) -> review.follow(id, claims, isSeated));
    unreviewed.clear();
    Amendment next = present.with(review.dropped, review.added);
    if (present.isEmpty() && next.isEmpty()) {
      return null;
    }
    Timetable timetable = catalog.settings().timetable();
    long fromUs = timetable.beatAfter(now.time().latestUs() + CatalogTimes.ROSTER_NOTICE_US);
    boolean isWhole = untilWhole-- == 0 || next.isEmpty() || fromUs >= toldUntilUs;
    untilWhole = isWhole ? BEATS_BETWEEN_WHOLES + number % BEATS_BETWEEN_WHOLES : untilWhole;
    toldUntilUs = fromUs + BEATS_VALID * timetable.beatUs();
    return isWhole
        ? new ZoneAmendment(number, fromUs, toldUntilUs, true, List.of(), next)
        : new ZoneAmendment(
            number, fromUs, toldUntilUs, false, List.copyOf(review.dropped), review.added);
  }

  /** Returns the claims that the last beat left to the owner to propose. */
  List<RunClaim> orphans() {
    return List.copyOf(orphans);
  }

  /** Returns what a peer on a new link is to be told. */
  Stream<ZoneAmendment> greeting(Catalog catalog) {
    return catalog.rosters().amendments().historyOf(number).entrySet().stream()
        .filter(any -> toldUntilUs != Long.MIN_VALUE)
        .map(
            one ->
                new ZoneAmendment(
                    number, one.getKey(), toldUntilUs, true, List.of(), one.getValue()));
  }

  /** Works out one beat's change of the amendment. */
  private final class Review {
    final Set<String> dropped = new LinkedHashSet<>();
    final Amendment added = new Amendment(new TreeMap<>(), new TreeMap<>());
    private final Catalog catalog;
    private final Roster settled;
    private final Zone latest;
    private final Zone recorded;
    private final Amendment present;
    private final long nowUs;

    /** The slots that a roster or an amendment has lately used. */
    private final BitSet taken;

    Review(Catalog catalog, Roster settled, Amendment present, long nowUs) {
      this.catalog = catalog;
      this.settled = settled;
      this.latest = requireNonNull(catalog.rosters().latest().zone(number));
      this.recorded = settled.versionOf(latest);
      this.present = present;
      this.nowUs = nowUs;
      this.taken = catalog.rosters().slotsInUse(latest);
      for (Amendment kept : catalog.rosters().amendments().historyOf(number).values()) {
        kept.joined().values().forEach(seat -> taken.set(seat.slot()));
      }
    }

    void dropWhatIsOver(boolean isHeard, Predicate<RunClaim> wouldBeRecorded) {
      for (Seat seat : present.joined().values()) {
        String id = seat.member().id();
        boolean isOnItsWay = !isNeededIn(latest, seat);
        if (!isNeededIn(recorded, seat)
            || catalog.fleet().runs().hasEnded(seat.claim())
            || (!isOnItsWay && seat.isOfNewServer() && isResting(id))) {
          drop(id);
        } else if (!isOnItsWay && isUnclaimed(id, isHeard)) {
          if (seat.isOfNewServer() && wouldBeRecorded.test(seat.claim())) {
            orphans.add(seat.claim());
          } else {
            drop(id);
          }
        }
      }
      for (String id : present.left().keySet()) {
        if (recorded.positionOf(id) < 0
            || (latest.positionOf(id) >= 0 && isUnclaimed(id, isHeard))) {
          drop(id);
        }
      }
    }

    private static boolean isNeededIn(Zone zone, Seat seat) {
      return seat.isOfNewServer()
          ? zone.positionOf(seat.member().id()) < 0
          : seat.replacesRecordIn(zone);
    }

    /** What a relay has said stays in force until another could have had it recorded. */
    private boolean isUnclaimed(String id, boolean isHeard) {
      return isHeard && unclaimedBeats.merge(id, 1, Integer::sum) > BEATS_UNCLAIMED;
    }

    private void drop(String id) {
      dropped.add(id);
      unclaimedBeats.remove(id);
    }

    void follow(String id, List<RunClaim> claims, Predicate<RunClaim> wouldBeRecorded) {
      List<RunClaim> living = claims.stream().filter(claim -> !claim.leaving()).toList();
      Seat seat = present.joined().get(id);
      if (recorded.positionOf(id) >= 0) {
        followRecorded(id, claims, living.isEmpty());
        followSuccessor(id, living, wouldBeRecorded);
      } else if (seat != null && living.stream().noneMatch(one -> isOf(seat, one))) {
        drop(id);
      } else if (seat == null && living.size() == 1 && mayJoin(living.get(0), wouldBeRecorded)) {
        int slot = taken.nextClearBit(0);
        taken.set(slot);
        added.joined().put(id, new Seat(living.get(0), slot, Fingerprint.NONE));
      }
    }

    /** A server that the inventory expects stays a member after its goodbye. */
    private void followRecorded(String id, List<RunClaim> claims, boolean areAllLeaving) {
      if (present.left().containsKey(id)) {
        if (!areAllLeaving) {
          drop(id);
        }
      } else if (areAllLeaving
          && !catalog.fleet().inventory().containsKey(id)
          && (latest.positionOf(id) < 0
              || claims.stream()
                  .anyMatch(
                      goodbye -> catalog.fleet().runs().namesRecord(latest.name(), goodbye)))) {
        added.left().put(id, catalog.fleet().runs().of(id).number());
      }
    }

    /**
     * A lone run that has succeeded the recorded one takes its slot. Like a record, it keeps the
     * metrics that its server has had.
     */
    private void followSuccessor(
        String id, List<RunClaim> living, Predicate<RunClaim> wouldBeRecorded) {
      Seat seat = dropped.contains(id) ? null : present.joined().get(id);
      if (seat != null && living.stream().anyMatch(one -> isOf(seat, one))) {
        return;
      } else if (seat != null && (!living.isEmpty() || added.left().containsKey(id))) {
        drop(id);
      }
      Member record = recorded.member(recorded.positionOf(id));
      RunClaim claim = living.size() == 1 ? living.get(0) : null;
      if (claim != null
          && latest.positionOf(id) >= 0
          && !claim.member().fingerprint().equals(record.fingerprint())
          && wouldBeRecorded.test(claim)) {
        MemberMetrics had = (seat == null ? record : seat.member()).metrics();
        Member heir =
            claim.member().withMetrics(claim.member().metrics().keeping(had, settled.metrics()));
        RunClaim kept =
            new RunClaim(heir, claim.number(), claim.replaces(), claim.heardUs(), false);
        added.joined().put(id, new Seat(kept, recorded.positionOf(id), record.fingerprint()));
      }
    }

    private boolean isOf(Seat seat, RunClaim claim) {
      return seat.fingerprint().equals(claim.member().fingerprint());
    }

    private boolean mayJoin(RunClaim claim, Predicate<RunClaim> wouldBeRecorded) {
      Member member = claim.member();
      int size = latest.size() - present.left().size() + present.joined().size();
      return size + added.joined().size() < Zone.MAX_SOURCES
          && taken.nextClearBit(0) < Zone.MAX_SLOTS / 2
          && !isResting(member.id())
          && catalog.rosters().amendments().zoneJoinedBy(member.id()) < 0
          && wouldBeRecorded.test(claim)
          && !catalog.rosters().isIn(settled, member.id());
    }

    private boolean isResting(String id) {
      return catalog.fleet().maintenance().holds(id, nowUs);
    }
  }
}
