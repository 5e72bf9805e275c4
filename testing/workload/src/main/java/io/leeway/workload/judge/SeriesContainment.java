package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerDetails;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The promise that what is said about series is true. */
final class SeriesContainment {

  private SeriesContainment() {}

  static void check(History history, Truth truth, Offences offences) {
    long longestWindowUs =
        history.queries.values().stream().mapToLong(it -> it.question.windowUs()).max().orElse(0);
    SeriesTruth series = new SeriesTruth(history.workload, truth, longestWindowUs);
    RollCalls rolls = new RollCalls(history);
    List<SeriesQuery> queries =
        history.queries.values().parallelStream()
            .map(query -> new SeriesQuery(query, history, series, rolls, offences))
            .toList();
    claimsByInstant(history, offences)
        .forEach(
            (instantUs, claims) -> {
              series.moveTo(instantUs);
              rolls.forget();
              queries.parallelStream()
                  .forEach(it -> it.check(instantUs, claims.getOrDefault(it.query, List.of())));
            });
  }

  /** It has every beat since before the start, since an alert speaks of earlier beats too. */
  private static Map<Long, Map<QueryHistory, List<ReceivedAnswer>>> claimsByInstant(
      History history, Offences offences) {
    TreeMap<Long, Map<QueryHistory, List<ReceivedAnswer>>> claims = new TreeMap<>();
    for (QueryHistory query : history.queries.values()) {
      for (ReceivedAnswer answer : query.answers().filter(SeriesContainment::claims).toList()) {
        if (answer.timestampUs() == ReceivedAnswer.NONE
            || answer.timestampUs() > Containment.latestStampUs(answer, history)) {
          offences.add(Offence.NONSENSE, answer, "it has no timestamp, or one after it arrived");
        } else {
          claims
              .computeIfAbsent(answer.timestampUs(), instant -> new HashMap<>())
              .computeIfAbsent(query, first -> new ArrayList<>())
              .add(answer);
        }
      }
    }
    long earliestUs = history.run.startUs() - AlertTruth.BEAT_US;
    for (long stampUs : List.copyOf(claims.keySet())) {
      for (long beatUs = AlertTruth.beatAtOrBefore(stampUs);
          beatUs >= earliestUs;
          beatUs -= AlertTruth.BEAT_US) {
        claims.putIfAbsent(beatUs, Map.of());
      }
    }
    return claims;
  }

  private static boolean claims(ReceivedAnswer answer) {
    AnswerDetails details = answer.row().details();
    return answer.claimsAnInterval() || (details != null && Quality.isDecided(details));
  }
}
