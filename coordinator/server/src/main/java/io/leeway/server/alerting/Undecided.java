package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.model.query.Query;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Since when one alert has been unknown, and why.
 *
 * @param causedAt when that cause was last seen
 * @param excusedAt when maintenance last explained it, or else {@code since}
 */
record Undecided(Instant since, Reason cause, Instant causedAt, Instant excusedAt) {
  /** A cause outlasts this long a spell of others, so that one odd beat starts no new page. */
  static final Duration CAUSE_MEMORY = Duration.ofSeconds(15);

  /** Returns why each of an alert's unknown groups is so, those that are not listed too. */
  static Set<Reason> causesIn(AlertSnapshot.Entry alert) {
    Answer answer = alert.answer();
    boolean isReadInTurns = Alerts.readsTheRestInTurns(alert.query().query(), answer);
    Stream<Result> unlisted =
        Stream.concat(
                answer.unlisted().gone().stream().map(Answer.Group::result),
                answer.unlisted().others().stream().map(UnlistedAlerts.Others::result))
            .filter(result -> !isReadInTurns || !result.coverage().tolerated());
    return Stream.of(
            Stream.of(answer.result()),
            answer.groups().stream().map(Answer.Group::result),
            unlisted)
        .flatMap(results -> results)
        .filter(result -> result.alert() == AlertState.UNKNOWN)
        .map(Undecided::causeOf)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Until the alert is overdue, the gravest of the recent causes is taken. */
  Undecided after(Set<Reason> causes, boolean isOverdue, Query query, Instant now) {
    Reason gravest = Collections.max(causes);
    boolean isOutdone = !isOverdue && gravest.compareTo(cause) > 0;
    Instant lastSeen = causes.contains(cause) ? now : causedAt;
    // An answer that only waits out its "for" has no reason, and so looks too wide.
    long waitUs = gravest == Reason.TOO_WIDE ? requireNonNull(query.alert()).forUs() : 0;
    Instant forgotten = lastSeen.plus(CAUSE_MEMORY).plus(waitUs, ChronoUnit.MICROS);
    // A zone that has gone dark will soon have a page of its own.
    boolean hasPassed = forgotten.isBefore(now) && gravest != Reason.ZONE_SILENT;
    return isOutdone || hasPassed
        ? new Undecided(since, gravest, now, excusedAt)
        : new Undecided(since, cause, lastSeen, excusedAt);
  }

  Undecided excusedUntil(Instant now) {
    return new Undecided(since, cause, causedAt, now);
  }

  Undecided postponed(Duration by) {
    return new Undecided(since.plus(by), cause, causedAt.plus(by), excusedAt.plus(by));
  }

  /** Returns by when its "for" should have run. */
  Instant dueAt(Query query) {
    return excusedAt.plus(requireNonNull(query.alert()).forUs(), ChronoUnit.MICROS);
  }

  private static Reason causeOf(Result result) {
    Reason reason = result.reason();
    return reason == null || reason == Reason.SOURCE_LATE ? Reason.TOO_WIDE : reason;
  }
}
