package io.leeway.cli.client;

import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.MissingMembers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Warns of queries that some server's agent cannot evaluate within its limits. Only the agents can
 * tell, so this follows the queries' first answers for a few seconds.
 */
final class LimitWarnings {
  private static final String OVER_LIMIT = "over_limit";
  private static final String NAMED_LIMIT = "over the limit on ";
  private static final Set<String> TOO_EARLY = Set.of("warming_up", "no_current_answer");
  private static final int MOST_QUERIES = 100;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** An agent takes about two beats to evaluate a new query, and longer to name a limit. */
  private static final Duration FOR_AN_ANSWER = Duration.ofSeconds(5);

  private static final Duration FOR_A_NAME = Duration.ofSeconds(13);

  private LimitWarnings() {}

  static void tell(Collection<String> queries, LeewayClient client, Consumer<String> remark)
      throws InterruptedException {
    long beganNs = System.nanoTime();
    List<String> open = new ArrayList<>(queries.stream().limit(MOST_QUERIES).toList());
    try {
      while (true) {
        open.removeIf(
            id -> isSettled(id, Duration.ofNanos(System.nanoTime() - beganNs), client, remark));
        if (open.isEmpty()) {
          return;
        }
        Thread.sleep(PAUSE.toMillis());
      }
    } catch (LeewayException e) {
      // The queries are applied, and a token may write queries that it cannot read the answers of.
    }
  }

  private static boolean isSettled(
      String id, Duration waited, LeewayClient client, Consumer<String> remark) {
    String reason = String.valueOf(client.answer(id).reason());
    if (!reason.equals(OVER_LIMIT)) {
      return !TOO_EARLY.contains(reason) || waited.compareTo(FOR_AN_ANSWER) > 0;
    }
    List<MissingMembers.Source> over =
        client.listMissing(id).sources().stream()
            .filter(it -> it.reason().equals(OVER_LIMIT))
            .toList();
    List<String> limits =
        over.stream()
            .flatMap(source -> source.failingInputs().stream())
            .filter(input -> input.startsWith(NAMED_LIMIT))
            .distinct()
            .toList();
    if (limits.isEmpty() && waited.compareTo(FOR_A_NAME) < 0) {
      return false;
    }
    remark.accept(
        "warning: %s: %s is %s. See 'leeway query missing %s', and that agent's log"
            .formatted(
                id,
                over.isEmpty() ? "a server" : over.get(0).id(),
                limits.isEmpty() ? "over a limit" : String.join(" and ", limits),
                id));
    return true;
  }
}
