package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.ClockTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the queries that are answered again for an instant shortly after the present beat.
 *
 * <p>A source that is unsure of the time reports every value that it held while the beat might have
 * come. If its value jumped just then, no probe can narrow the answer, but another instant usually
 * can. The owner of that source's zone asks all coordinators for a retry, as a client asks for a
 * fresh answer. Nothing here affects what an answer says.
 */
public final class Retries {
  /** A query whose last answer was not bounded either is retried at one beat in this many. */
  private static final int BEATS_BETWEEN_ATTEMPTS = 4;

  private record Candidate(LiveQuery query, int members, int queriesHelped) {}

  private final LatestAnswers latestAnswers;
  private final boolean proposes;
  private final RetryBudget budget = new RetryBudget();
  private final Set<String> retried = new HashSet<>();
  private final List<Candidate> candidates = new ArrayList<>();
  private long beatUs = Long.MIN_VALUE;
  private long beats;

  public Retries(LatestAnswers latestAnswers) {
    this(latestAnswers, true);
  }

  /** Returns one that only follows the retries that others ask for. */
  public static Retries ofOthers(LatestAnswers latestAnswers) {
    return new Retries(latestAnswers, false);
  }

  private Retries(LatestAnswers latestAnswers, boolean proposes) {
    this.proposes = proposes;
    this.latestAnswers = latestAnswers;
  }

  /** Moves on to a beat, unless it is the present one. */
  public void onBeat(long latestBeatUs) {
    if (latestBeatUs != beatUs) {
      beatUs = latestBeatUs;
      beats++;
      retried.clear();
      candidates.clear();
      budget.onBeat();
    }
  }

  /** The same for all coordinators and queries, so that they share one poll of each source. */
  public long instantUs() {
    return beatUs + ClockTimes.RETRY_INSTANT_US;
  }

  /** A coordinator has asked for the query to be answered at {@link #instantUs}. */
  public void onRetry(LiveQuery query, Roster roster) {
    if (retried.add(query.standing().id())) {
      budget.charge(query, roster);
    }
  }

  /** The proposed queries that the budget allows, smallest first. They count as retried. */
  public List<String> choose(Roster roster) {
    candidates.sort(Comparator.comparingInt(Candidate::members));
    List<String> chosen = new ArrayList<>();
    for (Candidate candidate : candidates) {
      LiveQuery query = candidate.query();
      if (!isRetried(query) && budget.allows(query, candidate.queriesHelped(), roster)) {
        onRetry(query, roster);
        chosen.add(query.standing().id());
      }
    }
    candidates.clear();
    return chosen;
  }

  /** Those of some queries that are too wide which may be proposed at this beat. */
  List<LiveQuery> worthTrying(List<LiveQuery> queries) {
    boolean triesEveryQuery = beats % BEATS_BETWEEN_ATTEMPTS == 0;
    return queries.stream().filter(query -> triesEveryQuery || !fellShort(query)).toList();
  }

  /** These queries share a term, which the readings at that beat keep too wide. */
  void propose(List<LiveQuery> queries, long tooWideAtUs, Roster roster) {
    if (proposes && tooWideAtUs == beatUs) {
      for (LiveQuery query : queries) {
        candidates.add(new Candidate(query, query.membersIn(roster), queries.size()));
      }
    }
  }

  /** Whether the query is being retried after this beat, and has a bounded answer to keep. */
  boolean isWorthWaitingFor(LiveQuery query, long tooWideAtUs) {
    return tooWideAtUs == beatUs && isRetried(query) && !fellShort(query);
  }

  /** Whether the query is answered for this instant only because it is being retried. */
  boolean isRetryOf(LiveQuery query, long instantUs) {
    return instantUs == instantUs() && isRetried(query);
  }

  private boolean isRetried(LiveQuery query) {
    return retried.contains(query.standing().id());
  }

  private boolean fellShort(LiveQuery query) {
    return latestAnswers.fellShort(query.standing().id());
  }
}
