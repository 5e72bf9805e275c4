package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Asks the relays, a few zones at a time, when a term's members in service last had its series. */
final class FormerHolders {
  /** No further zone is begun while so many records are awaited, two of each server. */
  private static final int MOST_AWAITED = 4_000;

  private static final class Request {
    final int zone;
    long askAtUs = Long.MIN_VALUE;

    Request(int zone) {
      this.zone = zone;
    }
  }

  private final ResolvedTerm term;
  private final Deque<Slice> unasked;
  private final Map<Recall.Item, Request> awaited = new LinkedHashMap<>();
  private long latestUs = Long.MIN_VALUE;

  FormerHolders(ResolvedTerm term, Roster roster) {
    this.term = term;
    this.unasked = new ArrayDeque<>(term.resolveMembers(roster).slices());
    unasked.removeIf(slice -> slice.zone().isOfUnenrolled());
  }

  /** Returns the latest instant at which one of them is so far known to have had the series. */
  long latestUs() {
    return latestUs;
  }

  void ask(
      String query, long instantUs, Predicate<Recalled.LastValue> hasSeries, PastValues relays) {
    while (awaited.size() < MOST_AWAITED && !unasked.isEmpty()) {
      await(unasked.remove());
    }
    for (Recall.Item item : List.copyOf(awaited.keySet())) {
      Request request = awaited.get(item);
      if (request != null
          && request.askAtUs <= instantUs
          && relays.ask(
              query,
              instantUs,
              request.zone,
              item,
              /* isSmall= */ true,
              reply -> {
                awaited.remove(item);
                reply
                    .filter(last -> !last.isOnlyNamed() && hasSeries.test(last))
                    .ifPresent(last -> latestUs = Math.max(latestUs, last.instantUs()));
              })) {
        request.askAtUs = instantUs + AnswerTimes.RECALL_US;
      }
    }
  }

  private void await(Slice members) {
    long question = term.questions().apply(members.zone()).key();
    members.positions().stream()
        .mapToObj(members.zone()::member)
        .map(server -> new Recall.Item(server.id(), question))
        // One that is silent has not been heard to lose them, so only its last values show them.
        .flatMap(item -> Stream.of(item.beforeLoss(), item.inAnySession()))
        .forEach(item -> awaited.put(item, new Request(members.zone().number())));
  }
}
