package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.protocol.time.AnswerTimes;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new alert from firing over only the first servers to answer it. Servers are told of it
 * one by one, and their windows fill in the same order. So its first firing awaits the members that
 * are still warming up then, until each has given a value or has had its time.
 */
final class FirstFirings {
  private static final long NOT_YET = Long.MAX_VALUE;

  private long firstDecidedUs = NOT_YET;

  /** Those that have been warming up ever since the first firing, or null until that. */
  private @Nullable Set<String> awaited;

  Answer withoutHasty(StandingQuery query, Answer answer) {
    long instantUs = answer.timestampUs();
    if (answer.result().alert() != AlertState.UNKNOWN) {
      firstDecidedUs = Math.min(firstDecidedUs, instantUs);
    }
    if (answer.result().alert() != AlertState.FIRING || !isNewAt(instantUs, query)) {
      return answer;
    }
    Set<String> warming = warmingIn(answer.result());
    if (awaited != null) {
      warming.retainAll(awaited);
    }
    awaited = warming;
    return warming.isEmpty()
        ? answer
        : answer.withAlerts(
            group -> unlessHasty(group.result(), warming), rest -> unlessHasty(rest, warming));
  }

  /** The wait of a "for" has given the servers that much of their time already. */
  private boolean isNewAt(long instantUs, StandingQuery query) {
    long filledUs = query.sinceUs() + query.query().expression().reachUs();
    long forUs = requireNonNull(query.query().alert()).forUs();
    return firstDecidedUs < filledUs + AnswerTimes.FIRST_FIRING_US
        && instantUs < firstDecidedUs + AnswerTimes.FIRST_FIRING_US - forUs;
  }

  private static AlertDecision unlessHasty(Result result, Set<String> awaited) {
    AlertDecision decision = requireNonNull(result.alertDecision());
    boolean isHasty =
        decision.state() == AlertState.FIRING
            && decision.basis() == Basis.REPORTED
            && awaited.stream().anyMatch(result.coverage().missing().sources()::contains);
    return isHasty ? AlertDecision.UNKNOWN : decision;
  }

  private static Set<String> warmingIn(Result result) {
    return result.coverage().missing().living().stream()
        .filter(part -> part.reason() == Reason.WARMING_UP)
        .flatMap(MissingMembers.Part::ids)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
