package io.leeway.server.http.gateway;

import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest answers of some queries, taken at one moment on the coordinator's thread.
 *
 * @param answers one for each of the queries that exists
 * @param problem why clients should turn to another coordinator, if they should
 */
public record Snapshot(List<Answer> answers, @Nullable String problem) {
  /** No ids means all. */
  public static Snapshot take(CoordinatorApi coordinatorApi, Set<String> ids) {
    return new Snapshot(
        coordinatorApi.queries(ids).stream().map(coordinatorApi::latest).toList(),
        coordinatorApi.problem());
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
