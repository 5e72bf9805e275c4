package io.leeway.coordinator.share;

import io.leeway.coordinator.answer.AnswerListener;
import java.util.HashMap;
import java.util.Map;

/** The queries that this coordinator's clients are watching, or have lately asked for. */
final class ClientInterest {
  private final AnswerListener clients;
  private final Map<String, Long> untilUsByQuery = new HashMap<>();
  private long allUntilUs = Long.MIN_VALUE;

  ClientInterest(AnswerListener clients) {
    this.clients = clients;
  }

  void keep(String query, long untilUs) {
    untilUsByQuery.merge(query, untilUs, Math::max);
  }

  void keepAll(long untilUs) {
    allUntilUs = Math.max(allUntilUs, untilUs);
  }

  void forgetExpired(long nowUs) {
    untilUsByQuery.values().removeIf(untilUs -> untilUs <= nowUs);
  }

  boolean includesAll(long nowUs) {
    return nowUs < allUntilUs;
  }

  /** Returns whether a query will be wanted at some time, unless its watches end. */
  boolean includesAt(String query, long atUs) {
    return clients.isWatched(query) || untilUsByQuery.getOrDefault(query, atUs) > atUs;
  }

  boolean includes(String query) {
    return clients.isWatched(query) || untilUsByQuery.containsKey(query);
  }
}
