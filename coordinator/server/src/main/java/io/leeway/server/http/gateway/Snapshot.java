package io.leeway.server.http.gateway;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest answers of some queries, taken at one moment on the coordinator's thread.
 *
 * @param answers one for each of the queries that exists
 * @param queries the query of each answer, in the same order
 * @param problem why clients should turn to another coordinator, if they should
 */
public record Snapshot(
    List<Answer> answers, List<StandingQuery> queries, @Nullable String problem) {
  /** No ids means all. */
  public static Snapshot take(CoordinatorApi coordinatorApi, Set<String> ids) {
    List<StandingQuery> queries = List.copyOf(coordinatorApi.queries(ids));
    return new Snapshot(
        queries.stream().map(coordinatorApi::latest).toList(), queries, coordinatorApi.problem());
  }

  /** Returns the answers in one list for each token that owns some of the queries. */
  public Collection<List<Answer>> answersByOwner() {
    Map<String, List<Answer>> byOwner = new TreeMap<>();
    for (int i = 0; i < answers.size(); i++) {
      byOwner
          .computeIfAbsent(queries.get(i).owner(), first -> new ArrayList<>())
          .add(answers.get(i));
    }
    return byOwner.values();
  }

  /** Has the queries answered from now on, and takes the answers that there are already. */
  public static Snapshot startWatch(CoordinatorApi coordinatorApi, Set<String> ids) {
    coordinatorApi.watch(ids);
    return take(coordinatorApi, ids);
  }

  /** Whether it was made from evidence, and does not merely stand in for the lack of an answer. */
  public static boolean wasPublished(Answer answer) {
    return answer.reason() != Reason.NO_CURRENT_ANSWER;
  }
}
