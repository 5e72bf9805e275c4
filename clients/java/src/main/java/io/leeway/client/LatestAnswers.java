package io.leeway.client;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The newest answer to each query that has reached one client, by stream or by read. Callers show
 * what this class gives back and never what they received, so timestamps cannot go back. Any thread
 * may call.
 */
final class LatestAnswers {
  /** For one instant, a newer revision wins, and then the answer that says more. */
  private static final Comparator<Answer> AGE =
      Comparator.comparingLong(Answer::timestampUs)
          .thenComparingLong(Answer::revision)
          .thenComparing(Answer::status)
          .thenComparing(Answer::unknowns, Comparator.reverseOrder());

  /** An answer, and the local time up to which it has certainly not expired. */
  record Held(Answer answer, long goodUntilUs) {
    static Held of(Answer answer, ServerTime time) {
      boolean perishable = answer.status() != Answer.Status.UNAVAILABLE;
      return new Held(
          answer, perishable ? time.earliestLocalUs(answer.expiresUs()) : Long.MAX_VALUE);
    }

    Held at(long localUs) {
      return localUs < goodUntilUs
          ? this
          : new Held(answer.expiredAt(answer.timestampUs()), Long.MAX_VALUE);
    }
  }

  private final int maxQueries;
  private final Map<String, Held> byQuery = new LinkedHashMap<>(16, 0.75f, true);

  /** The greatest timestamp dropped for lack of room: the floor for a query that is not held. */
  private long forgottenUs;

  LatestAnswers(int maxQueries) {
    this.maxQueries = maxQueries;
  }

  synchronized boolean holds(String query) {
    return byQuery.containsKey(query);
  }

  /** Takes in an answer, and returns the newest for its query: this one, or an earlier arrival. */
  synchronized Held admit(Held arrived) {
    Answer answer = arrived.answer();
    Held held = byQuery.get(answer.query());
    Held newest;
    if (held != null) {
      newest = newer(held, arrived);
    } else if (answer.timestampUs() < forgottenUs) {
      newest = new Held(answer.expiredAt(forgottenUs), Long.MAX_VALUE);
    } else {
      newest = arrived;
    }
    byQuery.put(answer.query(), newest);
    makeRoom();
    return newest;
  }

  private static Held newer(Held held, Held arrived) {
    int order = AGE.compare(arrived.answer(), held.answer());
    if (order == 0 && arrived.answer().expiresUs() == held.answer().expiresUs()) {
      // A replay. Both deadlines err towards early, so the later one is the better.
      return new Held(held.answer(), Math.max(held.goodUntilUs(), arrived.goodUntilUs()));
    }
    return order > 0 ? arrived : held;
  }

  private void makeRoom() {
    if (byQuery.size() > maxQueries) {
      Iterator<Held> leastRecentlyUsed = byQuery.values().iterator();
      forgottenUs = Math.max(forgottenUs, leastRecentlyUsed.next().answer().timestampUs());
      leastRecentlyUsed.remove();
    }
  }
}
