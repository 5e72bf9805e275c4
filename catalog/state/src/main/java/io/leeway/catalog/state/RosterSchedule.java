package io.leeway.catalog.state;

import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterCodec;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says from when each version of the roster counts.
 *
 * <p>A change is first <em>proposed</em>, for a beat that follows from its proposer's stamp. That
 * stamp may be wrong, and the entry may have been committed after the beat was answered. So no
 * answer goes by the change, and nobody is told that it is made, until it is <em>settled</em> by a
 * coordinator that says when it saw the change in the log. If that was before the beat, the beat
 * stands. Otherwise the change counts from the beat after it was seen. Answers wait a little for
 * the settling, and then go on by the settled roster.
 */
final class RosterSchedule {
  /** Longer than any instant is worked on after the change that replaces its roster is made. */
  private static final int VERSIONS_KEPT = 4;

  /** Beyond this many, a new proposal takes in the last, and so postpones it. */
  private static final int MAX_PROPOSALS = 8;

  /** So many starts are remembered for the clients that retry a write. */
  private static final int STARTS_KEPT = 1_000;

  /** The changes of some consecutive revisions, and the roster that results. */
  private record Proposal(long firstRevision, long lastRevision, long startUs, Roster roster) {
    Proposal notBefore(long instantUs) {
      return new Proposal(firstRevision, lastRevision, Math.max(startUs, instantUs), roster);
    }
  }

  private final NavigableMap<Long, Roster> settled = new TreeMap<>();

  /** Oldest first. Their starts never fall. */
  private final Deque<Proposal> proposals = new ArrayDeque<>();

  /** The start that the changes from each revision on were given when they were settled. */
  private final NavigableMap<Long, Long> startsByRevision = new TreeMap<>();

  RosterSchedule(long startUs, Roster roster) {
    settled.put(startUs, roster);
  }

  /** Takes each proposal to stand. Null for an instant too far in the past. */
  @Nullable Roster at(long instantUs) {
    Roster roster = settledAt(instantUs);
    for (Proposal proposal : proposals) {
      roster = proposal.startUs() <= instantUs ? proposal.roster() : roster;
    }
    return roster;
  }

  @Nullable Roster settledAt(long instantUs) {
    Map.Entry<Long, Roster> entry = settled.floorEntry(instantUs);
    return entry == null ? null : entry.getValue();
  }

  Roster latest() {
    return proposals.isEmpty() ? settled.lastEntry().getValue() : proposals.getLast().roster();
  }

  /** Returns the slots of a zone that are occupied at any instant whose roster is still known. */
  BitSet slotsInUse(Zone zone) {
    BitSet slots = new BitSet();
    settled.values().forEach(roster -> slots.or(roster.versionOf(zone).occupied()));
    proposals.forEach(proposal -> slots.or(proposal.roster().versionOf(zone).occupied()));
    return slots;
  }

  long latestStartUs() {
    return proposals.isEmpty() ? settled.lastKey() : proposals.getLast().startUs();
  }

  boolean isSettledAt(long instantUs) {
    return proposals.isEmpty() || instantUs < proposals.getFirst().startUs();
  }

  long unsettledFromUs() {
    return proposals.isEmpty() ? Long.MAX_VALUE : proposals.getFirst().startUs();
  }

  long settledRevision(long latest) {
    return proposals.isEmpty() ? latest : proposals.getFirst().firstRevision() - 1;
  }

  boolean isSettledUpTo(long revision) {
    return proposals.isEmpty() || revision < proposals.getFirst().firstRevision();
  }

  long settledStartUs(long revision, long proposedUs) {
    Map.Entry<Long, Long> start = startsByRevision.floorEntry(revision);
    return start == null || !isSettledUpTo(revision) ? proposedUs : start.getValue();
  }

  /** Replaces every version that was to count from this start or later. */
  private void putSettled(long startUs, Roster roster) {
    settled.tailMap(startUs).clear();
    settled.put(startUs, roster);
    if (settled.size() > VERSIONS_KEPT) {
      settled.pollFirstEntry();
    }
  }

  /**
   * Takes in the proposals for later beats. It also takes in one for the same beat, unless that is
   * the first, which a stream of changes could otherwise keep from being settled.
   */
  void propose(long revision, long startUs, Roster roster) {
    long firstRevision = revision;
    while (!proposals.isEmpty()
        && (proposals.getLast().startUs() > startUs
            || (proposals.getLast().startUs() == startUs && proposals.size() > 1)
            || proposals.size() >= MAX_PROPOSALS)) {
      firstRevision = proposals.removeLast().firstRevision();
    }
    proposals.add(new Proposal(firstRevision, revision, startUs, roster));
  }

  /** Settles the proposals up to a revision, which the log held by this time. */
  void settle(long revision, long seenUs, Timetable timetable) {
    while (!proposals.isEmpty() && proposals.getFirst().lastRevision() <= revision) {
      Proposal first = proposals.removeFirst();
      boolean stands = seenUs < first.startUs() || hasExpiredBy(first.startUs());
      long startUs = stands ? first.startUs() : timetable.beatAfter(seenUs);
      putSettled(startUs, first.roster());
      remember(first.firstRevision(), startUs);
      for (int left = proposals.size(); left > 0; left--) {
        proposals.add(proposals.removeFirst().notBefore(startUs));
      }
    }
  }

  /** A roster in which a window has ended is replaced at once, and not a beat later. */
  private boolean hasExpiredBy(long instantUs) {
    return settled.lastKey() <= instantUs && settled.lastEntry().getValue().hasExpiredAt(instantUs);
  }

  private void remember(long firstRevision, long startUs) {
    long fromRevision = firstRevision;
    while (!startsByRevision.isEmpty() && startsByRevision.lastEntry().getValue() >= startUs) {
      fromRevision = startsByRevision.pollLastEntry().getKey();
    }
    startsByRevision.put(fromRevision, startUs);
    if (startsByRevision.size() > STARTS_KEPT) {
      startsByRevision.pollFirstEntry();
    }
  }

  RosterSchedule copy() {
    RosterSchedule copy = new RosterSchedule(settled.firstKey(), settled.firstEntry().getValue());
    copy.settled.putAll(settled);
    copy.proposals.addAll(proposals);
    copy.startsByRevision.putAll(startsByRevision);
    return copy;
  }

  void write(WireWriter out) {
    Map.Entry<Long, Roster> first = settled.firstEntry();
    Roster previous = first.getValue();
    RosterCodec.write(previous, out.signed(first.getKey()));
    out.unsigned(settled.size() - 1);
    for (Map.Entry<Long, Roster> next : settled.tailMap(first.getKey(), false).entrySet()) {
      RosterCodec.writeChanges(previous, next.getValue(), out.signed(next.getKey()));
      previous = next.getValue();
    }
    out.unsigned(proposals.size());
    for (Proposal next : proposals) {
      out.unsigned(next.firstRevision()).unsigned(next.lastRevision()).signed(next.startUs());
      RosterCodec.writeChanges(previous, next.roster(), out);
      previous = next.roster();
    }
    out.list(
        startsByRevision.entrySet(), (one, o) -> o.unsigned(one.getKey()).signed(one.getValue()));
  }

  static RosterSchedule read(WireReader in) {
    RosterSchedule schedule = new RosterSchedule(in.signed(), RosterCodec.read(in));
    for (int left = in.length(); left > 0; left--) {
      schedule.settled.put(in.signed(), RosterCodec.readChanges(schedule.latest(), in));
    }
    for (int left = in.length(); left > 0; left--) {
      schedule.proposals.add(
          new Proposal(
              in.unsigned(),
              in.unsigned(),
              in.signed(),
              RosterCodec.readChanges(schedule.latest(), in)));
    }
    for (int left = in.length(); left > 0; left--) {
      schedule.startsByRevision.put(in.unsigned(), in.signed());
    }
    return schedule;
  }
}
