package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.metric.Range;
import io.leeway.model.query.Query;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a query at one instant.
 *
 * @param expiresUs from when it must not be shown as current
 * @param estimate its interval and label or, if it has groups, their combined status. Unlike an
 *     {@link Estimate}, it is not a guess
 * @param groups every group that has members at the instant, in the order of their labels' values
 */
public record Answer(
    String query,
    long revision,
    long timestampUs,
    long expiresUs,
    Result estimate,
    List<Group> groups) {

  /** The members that share these values of the labels in a query's {@code by}. */
  public record Group(SortedMap<String, String> labels, Result estimate) {}

  public static Answer unavailable(
      StandingQuery query, long timestampUs, long expiresUs, Reason reason) {
    Result none = Result.unavailable(reason);
    Result estimate = query.query().alert() == null ? none : none.withAlert(AlertDecision.UNKNOWN);
    return new Answer(query.id(), query.revision(), timestampUs, expiresUs, estimate, List.of());
  }

  /** A query without {@code by} must have one group, which becomes its whole answer. */
  public static Answer of(
      StandingQuery query, long timestampUs, long expiresUs, List<Group> groups) {
    boolean grouped = query.query().expression().isGrouped();
    return new Answer(
        query.id(),
        query.revision(),
        timestampUs,
        expiresUs,
        grouped
            ? sumUp(query.query(), groups.stream().map(Group::estimate).toList())
            : groups.get(0).estimate(),
        grouped ? groups : List.of());
  }

  public Status status() {
    return estimate.status();
  }

  public @Nullable Range range() {
    return estimate.range();
  }

  public @Nullable Reason reason() {
    return estimate.reason();
  }

  public int members() {
    return estimate.members();
  }

  public int missing() {
    return estimate.missing();
  }

  public List<String> missingSources() {
    return estimate.missingSources();
  }

  public @Nullable Range reported() {
    return estimate.reported();
  }

  /** How much it leaves open. Of two that are otherwise alike, the one with less is the better. */
  public int doubts() {
    int doubts = estimate.doubts();
    for (Group group : groups) {
      doubts += group.estimate().doubts();
    }
    return doubts;
  }

  private static Result sumUp(Query query, List<Result> groups) {
    Result all = Result.ofGroups(groups);
    if (query.alert() == null) {
      return all;
    }
    return all.withAlert(
        AlertDecision.ofGroups(
            groups.stream().map(group -> requireNonNull(group.alertDecision())).toList()));
  }
}
