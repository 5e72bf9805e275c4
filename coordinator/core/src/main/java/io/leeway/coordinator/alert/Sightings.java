package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Excusable;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Zone;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Reads what one answer shows of each group. */
final class Sightings {
  private record Assumed(Silence silence, Excused excused) {}

  private final Expression expression;
  private final boolean excusesTheSilent;
  private final Answer answer;
  private final Catalog catalog;
  private final Absentees absentees;

  /* Groups of series share their members, so what follows from those is worked out once. */
  private final Map<MissingMembers, Excusable> silent = new HashMap<>();
  private final Map<Assumed, Silence.Outcome> outcomes = new HashMap<>();

  Sightings(Query query, Answer answer, Catalog catalog, Absentees absentees) {
    this.expression = query.expression();
    this.excusesTheSilent =
        !query.tolerance().isNone() && !requireNonNull(query.alert()).countsSilence();
    this.answer = answer;
    this.catalog = catalog;
    this.absentees = absentees;
  }

  /** Returns the groups that the answer speaks of. One without labels is its own only group. */
  List<Answer.Group> groups() {
    if (hasNoData()) {
      return List.of();
    } else if (!expression.hasLabels() && answer.hasSubject(expression)) {
      return List.of(new Answer.Group(Collections.emptySortedMap(), answer.result()));
    }
    return answer.unlisted().gone().isEmpty()
        ? answer.groups()
        : Stream.concat(answer.groups().stream(), answer.unlisted().gone().stream()).toList();
  }

  Sighting of(Result result) {
    return of(result, this::failsAsLastHeard);
  }

  /**
   * Returns the sighting of all the groups that are not listed, which only the missing may have.
   */
  Sighting ofUnlisted(Result result) {
    return of(result, (found, excused) -> asLastReported(found, excused).failsThroughout());
  }

  private Sighting of(Result result, BiPredicate<Finding, Excused> fails) {
    AlertDecision decision = requireNonNull(result.alertDecision());
    MissingMembers missing = result.coverage().missing();
    return new Sighting(
        answer.timestampUs(),
        decision,
        list -> list.equals(Excused.NOBODY) ? list : excusableIn(result).among(list),
        decision.state() == AlertState.FIRING || result.members() > 0 ? answer.members() : 0,
        excused -> missing.areAllAmong(excused) || fails.test(Finding.of(decision), excused));
  }

  Excusable excusableIn(Result result) {
    return excusesTheSilent
        ? silent.computeIfAbsent(result.coverage().missing(), all -> all.excusable(expression))
        : Excusable.NOBODY;
  }

  /** Returns a sighting that says only who is silent. */
  Sighting undecided() {
    return of(answer.result().withAlert(AlertDecision.UNKNOWN));
  }

  /** Returns the sighting of a row's group that is not among the {@link #groups}. */
  Sighting ofAbsent(Page row) {
    boolean isOver =
        hidesGroups()
            ? hasNoData() && wasEndedByOperator(row)
            : !row.isAGroupOf(expression)
                || answer.unlisted().others().stream()
                    .noneMatch(
                        members -> row.group().entrySet().containsAll(members.labels().entrySet()));
    return isOver ? Sighting.clear(answer.timestampUs()) : Sighting.unknown(answer.timestampUs());
  }

  /** Returns whether a page's condition fails, since an operator has left a term without data. */
  boolean hasLostItsSubject(Page row, Sighting seen) {
    return row.isActive() && seen.finding().failsButLacksData() && wasEndedByOperator(row);
  }

  /**
   * Returns whether a page's own group fails with the missing as they last reported, although the
   * alert is unknown because of which series they hold.
   */
  boolean failsAsLastReported(Page row, Sighting seen) {
    // An edit excuses everybody only for a condition that is found to fail.
    Excused excused = row.excused().equals(Excused.EVERYBODY) ? Excused.NOBODY : row.excused();
    return row.isActive() && failsAsLastHeard(seen.finding(), excused);
  }

  boolean hidesGroups() {
    return answer.status() == Status.UNAVAILABLE || answer.reason() == Reason.CATALOG_UNCONFIRMED;
  }

  private boolean failsAsLastHeard(Finding found, Excused excused) {
    return asLastReported(found, excused).of(found.series()) == Truth.FALSE;
  }

  private Silence.Outcome asLastReported(Finding found, Excused excused) {
    Silence silence = found.silence();
    Silence.Memory memory = (server, origin) -> absentees.valueOf(server, origin, answer, catalog);
    return silence == null
        ? Silence.Outcome.UNKNOWN
        : outcomes.computeIfAbsent(
            new Assumed(silence, excused), first -> silence.asLastReported(excused, memory));
  }

  private boolean hasNoData() {
    return answer.status() == Status.UNAVAILABLE
        && (answer.reason() == Reason.NO_MEMBERS || answer.reason() == Reason.NO_SERIES);
  }

  /**
   * Exporters that are starting leave a query without data too, so that ends a page only if the
   * query has been changed, or the page's servers are no longer members.
   */
  private boolean wasEndedByOperator(Page row) {
    if (answer.members() == 0 || row.excused().equals(Excused.EVERYBODY)) {
      return true;
    }
    String own = row.labels().get(Schema.INSTANCE);
    if (!own.isEmpty() && !expression.replacedLabels().contains(Schema.INSTANCE)) {
      return !isMember(own);
    }
    return answer.result().coverage().missing().areAllAmong(row.excused())
        && (row.servers().isEmpty()
            ? answer.members() < row.members()
            : row.servers().stream().noneMatch(this::isMember));
  }

  private boolean isMember(String server) {
    Zone zone = catalog.rosters().homeOf(server);
    return zone != null && !zone.maintenance().containsKey(server);
  }
}
