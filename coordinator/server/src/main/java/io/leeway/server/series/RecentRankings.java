package io.leeway.server.series;

import io.leeway.coordinator.answer.Answer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last two answers of each query that has a ranking. A ranking is too large for the history's
 * ring, and one answer is too few for a client whose "now" is a moment old.
 */
final class RecentRankings {
  /** An answer, and until when it is the one to show. */
  record Shown(Answer answer, long untilUs) {}

  private record LastTwo(@Nullable Answer previous, Answer latest) {}

  private final Map<String, LastTwo> byQuery = new HashMap<>();

  void add(Answer answer) {
    LastTwo old = byQuery.get(answer.query());
    if (old != null) {
      boolean replaces = old.latest().timestampUs() == answer.timestampUs();
      byQuery.put(answer.query(), new LastTwo(replaces ? old.previous() : old.latest(), answer));
    } else if (RankSeries.hasRanking(answer)) {
      byQuery.put(answer.query(), new LastTwo(null, answer));
    }
  }

  void remove(String query) {
    byQuery.remove(query);
  }

  /** Each query's are in order of time. */
  List<Shown> all() {
    List<Shown> all = new ArrayList<>();
    for (LastTwo two : byQuery.values()) {
      Answer previous = two.previous();
      if (previous != null) {
        all.add(new Shown(previous, Math.min(previous.expiresUs(), two.latest().timestampUs())));
      }
      all.add(new Shown(two.latest(), two.latest().expiresUs()));
    }
    return all;
  }
}
