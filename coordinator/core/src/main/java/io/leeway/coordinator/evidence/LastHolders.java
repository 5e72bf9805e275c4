package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Pick;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.AnswerTimes;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from their relays whether servers in maintenance were the last with a term's series.
 */
final class LastHolders {
  private static final int MOST_SERVERS = 1_000;
  private static final long UNDATED = Long.MAX_VALUE;

  /** One server, for as long as it is in maintenance. */
  private static final class Inquiry {
    final int zone;

    /** It is a holder if it had the series at this instant or after it. */
    final long heldUs;

    final Recall.Item latest;
    final Set<Recall.Item> unanswered;
    long askAtUs = Long.MIN_VALUE;
    boolean isHolder;

    /** When a holder last had the series. One that only names their metrics may have them still. */
    long lastHeldUs = Long.MIN_VALUE;

    /** When it was last heard with them, whatever the names of its metrics say. */
    long heardWithUs = Long.MIN_VALUE;

    boolean wasHeardWithout;

    /** Whether its maintenance began just as the series were seen to go. */
    boolean isSuspected;

    Inquiry(int zone, long heldUs, Recall.Item item) {
      this.zone = zone;
      this.heldUs = heldUs;
      this.latest = item.inAnySession();
      this.unanswered = new LinkedHashSet<>(List.of(latest, item.beforeLoss()));
    }

    /** Takes a record, of which the instant does not matter if it shows series never lost. */
    void take(Recalled.LastValue last, @Nullable Pick pick, boolean isOfAnyAge) {
      if (!hasSeries(last, pick)) {
        wasHeardWithout |= last.count() > 0;
      } else if (isOfAnyAge || last.instantUs() >= heldUs) {
        // A reply that only names the metrics has no instant, so it counts only if nothing is
        // known.
        isHolder = true;
        lastHeldUs = Math.max(lastHeldUs, last.isOnlyNamed() ? UNDATED : last.instantUs());
        heardWithUs = last.isOnlyNamed() ? heardWithUs : Math.max(heardWithUs, last.instantUs());
      }
    }

    /** Returns whether it is suspected, though its relay does not show that it had the series. */
    boolean mayBeBystander() {
      return isSuspected && !isHolder && unanswered.isEmpty();
    }

    /** Returns whether it had the series at some time, which need not have been the last. */
    boolean mayHaveBeenSucceeded() {
      return isHolder && (heldUs == Long.MIN_VALUE || lastHeldUs < heldUs) && unanswered.isEmpty();
    }

    /** Returns whether a record has the values with which the server was last heard. */
    boolean isLatest(Recalled.LastValue last) {
      return last.item().equals(latest) && !last.isOnlyNamed();
    }

    boolean isUndated() {
      return lastHeldUs == UNDATED;
    }
  }

  private final Map<String, Inquiry> byServer = new LinkedHashMap<>(0);

  /** The series went no earlier than this. */
  private final long heldUs;

  /** At least so many servers had them then. */
  private final int holders;

  /** Stands for {@link #heldUs} for the servers that are in maintenance from the start. */
  private final long heldAtStartUs;

  /** Until then, the term is in doubt while a relay has not replied. */
  private long awaitedUntilUs;

  private boolean wereSeen;
  private boolean areAllFound;
  private @Nullable Roster known;
  private List<MissingMembers.Part> missing = List.of();
  private @Nullable FormerHolders inService;

  /** The latest known instant at which one that has been in maintenance had the series. */
  private long latestRestingUs = Long.MIN_VALUE;

  private LastHolders(long heldUs, int holders, long heldAtStartUs, long awaitedUntilUs) {
    this.heldUs = heldUs;
    this.heldAtStartUs = heldAtStartUs;
    this.holders = holders;
    this.awaitedUntilUs = awaitedUntilUs;
  }

  /** Starts from a result that has series. */
  static LastHolders of(TermResult result) {
    KeyedSummary values = result.summary().values();
    int holders = IntStream.range(0, values.size()).map(values::possibly).max().orElse(1);
    LastHolders seen =
        new LastHolders(result.instantUs(), holders, result.instantUs(), Long.MIN_VALUE);
    seen.wereSeen = true;
    return seen;
  }

  /** Starts without having seen the series, which are known to have lasted until an instant. */
  static LastHolders since(long heldUs) {
    return new LastHolders(heldUs, 1, heldUs, Long.MIN_VALUE);
  }

  /**
   * Starts with nothing known of the series. A server whose maintenance begins later counts only if
   * it had them until about this instant or until it fell silent, or each former holder in turn
   * would hold back a page.
   */
  static LastHolders unknownAt(long instantUs, long lagUs) {
    return new LastHolders(
        instantUs - lagUs, 1, Long.MIN_VALUE, instantUs + AnswerTimes.FIRST_REPORTS_US);
  }

  /**
   * Turns to those of the term's servers that a roster has in maintenance. If one that was missing
   * is now among them, its record is awaited, since it may have fallen silent with the series.
   */
  void follow(Roster roster, ResolvedTerm term, TermResult result) {
    if (roster != known) {
      follow(roster, term);
      if (missing.stream().flatMap(MissingMembers.Part::ids).anyMatch(byServer::containsKey)) {
        awaitedUntilUs = result.instantUs() + AnswerTimes.FIRST_REPORTS_US;
      }
    }
    missing = result.missingMembers().parts();
  }

  private void follow(Roster roster, ResolvedTerm term) {
    long fromUs = known == null ? heldAtStartUs : heldUs;
    known = roster;
    Set<String> resting = roster.inMaintenance(List.of(term.term()));
    byServer.keySet().retainAll(resting);
    for (Zone zone : roster.zones()) {
      List<String> ids = zone.maintenance().keySet().stream().filter(resting::contains).toList();
      if (ids.isEmpty() || zone.isOfUnenrolled()) {
        continue;
      }
      long question = term.questions().apply(zone).key();
      for (String id : ids) {
        if (byServer.size() < MOST_SERVERS) {
          byServer.computeIfAbsent(
              id, first -> new Inquiry(zone.number(), fromUs, new Recall.Item(id, question)));
        }
      }
    }
  }

  /** Asks for the records that have not come. The pick is null unless the term is shared. */
  void ask(
      String query, ResolvedTerm term, long instantUs, @Nullable Pick pick, PastValues relays) {
    for (Inquiry inquiry : byServer.values()) {
      if (instantUs < inquiry.askAtUs) {
        continue;
      }
      for (Recall.Item item : List.copyOf(inquiry.unanswered)) {
        boolean isAsked =
            relays.ask(
                query,
                instantUs,
                inquiry.zone,
                item,
                /* isSmall= */ true,
                reply -> {
                  inquiry.unanswered.remove(item);
                  reply.ifPresent(
                      last -> inquiry.take(last, pick, inquiry.isLatest(last) && knowsNothing()));
                  if (inquiry.mayHaveBeenSucceeded() && !inquiry.isUndated()) {
                    latestRestingUs = Math.max(latestRestingUs, inquiry.lastHeldUs);
                  }
                });
        if (isAsked) {
          inquiry.askAtUs = instantUs + AnswerTimes.RECALL_US;
        }
      }
    }
    if (byServer.values().stream()
        .filter(inquiry -> inquiry.mayHaveBeenSucceeded() || inquiry.mayBeBystander())
        .anyMatch(inquiry -> !wasSucceeded(inquiry))) {
      inService = inService == null ? new FormerHolders(term, requireNonNull(known)) : inService;
      inService.ask(query, instantUs, last -> hasSeries(last, pick), relays);
    }
  }

  /** Takes servers that count as holders until others are found to have been the last. */
  void suspect(Set<String> servers) {
    if (wereSeen) {
      byServer.forEach((id, inquiry) -> inquiry.isSuspected = servers.contains(id));
      areAllFound = !resting().isEmpty();
    }
  }

  /** Returns whether another server is known to have had the series after one in maintenance. */
  boolean wasSucceeded(String server) {
    Inquiry inquiry = byServer.get(server);
    return inquiry != null && wasSucceeded(inquiry);
  }

  /**
   * A server that lost them in service, together with one that is there still, explains nothing.
   */
  private boolean wasSucceeded(Inquiry inquiry) {
    long inServiceUs = inService == null ? Long.MIN_VALUE : inService.latestUs();
    if (inquiry.mayBeBystander()) {
      return areAllFound || inServiceUs >= heldUs;
    }
    return inquiry.mayHaveBeenSucceeded()
        && (inquiry.lastHeldUs < Math.max(inServiceUs, latestRestingUs)
            || (inquiry.lastHeldUs == inServiceUs && inquiry.wasHeardWithout));
  }

  /**
   * Returns whether only the names of its metrics speak for a server in maintenance, though one in
   * service was heard with the series more recently.
   */
  boolean isOnlyNamedBesideAHolder(String server) {
    Inquiry inquiry = byServer.get(server);
    return inquiry != null
        && inquiry.mayHaveBeenSucceeded()
        && inquiry.isUndated()
        && inService != null
        && inService.latestUs() > inquiry.heardWithUs;
  }

  /** Returns the last holders if all of them are in maintenance, and otherwise nobody. */
  Set<String> resting() {
    Set<String> found = new HashSet<>();
    byServer.forEach(
        (id, inquiry) -> {
          if (inquiry.isHolder) {
            found.add(id);
          }
        });
    return found.size() >= holders ? found : Set.of();
  }

  private boolean knowsNothing() {
    return heldAtStartUs == Long.MIN_VALUE;
  }

  boolean awaitsRecordsAt(long instantUs) {
    return instantUs < awaitedUntilUs
        && byServer.values().stream().anyMatch(inquiry -> !inquiry.unanswered.isEmpty());
  }

  private static boolean hasSeries(Recalled.LastValue last, @Nullable Pick pick) {
    return last.values().stream().anyMatch(value -> pick == null || value.key().equals(pick.key()));
  }
}
