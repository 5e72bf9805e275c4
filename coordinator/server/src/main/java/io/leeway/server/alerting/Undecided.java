package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.model.query.Syntax;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Since when one alert has been unknown, and why.
 *
 * @param causedAt when that cause was last seen
 * @param warmedAt when a window was last found to be filling, or else {@code since}
 * @param excusedAt when maintenance last explained it, or else {@code since}
 */
record Undecided(
    Instant since, Reason cause, Instant causedAt, Instant warmedAt, Instant excusedAt) {
  /** A cause outlasts this long a spell of others, so that one odd beat starts no new page. */
  static final Duration CAUSE_MEMORY = Duration.ofSeconds(15);

  /** Returns why each of an answer's unknown groups is so. */
  static Set<Reason> causesIn(Answer answer) {
    return Stream.concat(
            Stream.of(answer.result()),
            AlertOnsets.groupsNotClear(answer).stream().map(Answer.Group::result))
        .filter(result -> result.alert() == AlertState.UNKNOWN)
        .map(Undecided::causeOf)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Until the alert is overdue, the gravest of the recent causes is taken. */
  Undecided after(Set<Reason> causes, boolean isOverdue, Instant now) {
    Reason gravest = Collections.max(causes);
    boolean isOutdone = !isOverdue && gravest.compareTo(cause) > 0;
    Instant lastSeen = causes.contains(cause) ? now : causedAt;
    Instant lastWarming = causes.contains(Reason.WARMING_UP) ? now : warmedAt;
    // A zone that has gone dark will soon have a page of its own.
    boolean hasPassed = lastSeen.plus(CAUSE_MEMORY).isBefore(now) && gravest != Reason.ZONE_SILENT;
    return isOutdone || hasPassed
        ? new Undecided(since, gravest, now, lastWarming, excusedAt)
        : new Undecided(since, cause, lastSeen, lastWarming, excusedAt);
  }

  Undecided excusedUntil(Instant now) {
    return new Undecided(since, cause, causedAt, now, now);
  }

  Undecided postponed(Duration by) {
    return new Undecided(
        since.plus(by), cause, causedAt.plus(by), warmedAt.plus(by), excusedAt.plus(by));
  }

  /** Returns by when its windows should have filled, and its "for" should have run. */
  Instant dueAt(Query query) {
    Instant filled = Collections.min(List.of(warmedAt, excusedAt.plus(reachOf(query))));
    return filled.plus(requireNonNull(query.alert()).forUs(), ChronoUnit.MICROS);
  }

  private static Reason causeOf(Result result) {
    Reason reason = result.reason();
    return reason == null || reason == Reason.SOURCE_LATE ? Reason.TOO_WIDE : reason;
  }

  private static Duration reachOf(Query query) {
    return query
        .expression()
        .syntax()
        .parts()
        .map(
            part ->
                part instanceof Syntax.Series it ? it.window().plus(it.offset()) : Duration.ZERO)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }
}
