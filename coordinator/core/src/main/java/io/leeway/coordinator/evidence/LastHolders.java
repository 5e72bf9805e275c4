package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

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

    final Set<Recall.Item> unanswered;
    long askAtUs = Long.MIN_VALUE;
    boolean isHolder;

    /** When a holder last had the series. One that only names their metrics may have them still. */
    long lastHeldUs = Long.MIN_VALUE;

    boolean wasHeardWithout;

    /** Whether its maintenance began just as the series were seen to go. */
    boolean isSuspected;

    Inquiry(int zone, long heldUs, Recall.Item item) {
      this.zone = zone;
      this.heldUs = heldUs;
      this.unanswered = new LinkedHashSet<>(List.of(item.inAnySession(), item.beforeLoss()));
    }

    void take(Recalled.LastValue last, @Nullable Pick pick) {
      if (!hasSeries(last, pick)) {
        wasHeardWithout |= last.count() > 0;
      } else if (last.instantUs() >= heldUs) {
        // A reply that only names the metrics has no instant, so it counts only if nothing is
        // known.
        isHolder = true;
        lastHeldUs = Math.max(lastHeldUs, last.isOnlyNamed() ? UNDATED : last.instantUs());
      }
    }

    /** Returns whether it is suspected, though its relay does not show that it had the series. */
    boolean mayBeBystander() {
      return isSuspected && !isHolder && unanswered.isEmpty();
    }

    /** Returns whether it had the series at a known time, which need not have been the last. */
    boolean mayHaveBeenSucceeded() {
      return isHolder && heldUs == Long.MIN_VALUE && lastHeldUs != UNDATED && unanswered.isEmpty();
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
  private final long awaitedUntilUs;

  private boolean wereSeen;
  private @Nullable Roster known;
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
   * it had them until about this instant, or each former holder in turn would hold back a page.
   */
  static LastHolders unknownAt(long instantUs, long lagUs) {
    return new LastHolders(
        instantUs - lagUs, 1, Long.MIN_VALUE, instantUs + AnswerTimes.FIRST_REPORTS_US);
  }

  /** Turns to those of the term's servers that a roster has in maintenance. */
  void follow(Roster roster, ResolvedTerm term) {
    if (roster == known) {
      return;
    }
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
                  reply.ifPresent(last -> inquiry.take(last, pick));
                  if (inquiry.mayHaveBeenSucceeded()) {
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

  /** Takes servers that count as holders until one in service is found to have been the last. */
  void suspect(Set<String> servers) {
    if (wereSeen) {
      byServer.forEach((id, inquiry) -> inquiry.isSuspected = servers.contains(id));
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
      return inServiceUs >= heldUs;
    }
    return inquiry.mayHaveBeenSucceeded()
        && (inquiry.lastHeldUs < Math.max(inServiceUs, latestRestingUs)
            || (inquiry.lastHeldUs == inServiceUs && inquiry.wasHeardWithout));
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

  boolean awaitsRecordsAt(long instantUs) {
    return instantUs < awaitedUntilUs
        && byServer.values().stream().anyMatch(inquiry -> !inquiry.unanswered.isEmpty());
  }

  private static boolean hasSeries(Recalled.LastValue last, @Nullable Pick pick) {
    return last.values().stream().anyMatch(value -> pick == null || value.key().equals(pick.key()));
  }
}
