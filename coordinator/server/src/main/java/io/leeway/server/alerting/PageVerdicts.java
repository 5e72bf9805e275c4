package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.model.query.Schema;
import io.leeway.server.series.LabelOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides by one answer whether the trouble behind a page, an alert that is active in Alertmanager,
 * has ended. Another coordinator may have started the page, and may know more of it.
 *
 * <pre>
 * the page's group is       the page ends
 * unknown                   never
 * clear over all            at once
 * clear over the reported   unless one of the missing may have made it fire
 * not in the answer         once no group that it could be of is in doubt
 * </pre>
 */
final class PageVerdicts {
  /**
   * Missing servers that may have made a page fire, and that a group's tolerance has overlooked.
   */
  record Overlooked(String query, Map<String, String> group, Set<String> servers) {}

  /**
   * A group that a page may be of.
   *
   * @param isOneServers whether it is sure to be clear unless the page's own server is missing
   */
  private record Candidate(Map<String, String> labels, Result result, boolean isOneServers) {}

  private final StandingQuery query;
  private final Answer answer;

  /** By the labels of their pages. */
  private final Map<Map<String, String>, List<Candidate>> byLabels = LabelOrder.newMap();

  /** With the unlisted groups, by the labels that stay when an operator changes the query's own. */
  private final GroupIndex<Candidate> byGroupLabels = new GroupIndex<>();

  PageVerdicts(
      StandingQuery query, Answer answer, List<Answer.Group> listed, AlertMessages messages) {
    this.query = query;
    this.answer = answer;
    for (List<Answer.Group> groups : List.of(listed, answer.unlisted().gone())) {
      for (Answer.Group group : groups) {
        Candidate candidate = new Candidate(group.labels(), group.result(), false);
        byLabels
            .computeIfAbsent(messages.labels(query, group.labels()), unused -> new ArrayList<>())
            .add(candidate);
        byGroupLabels.add(messages.groupLabels(query, group.labels()), candidate);
      }
    }
    boolean namesServers = !query.metadata().labels().containsKey(Schema.INSTANCE);
    for (UnlistedAlerts.Others others : answer.unlisted().others()) {
      byGroupLabels.add(
          messages.groupLabels(query, others.labels()),
          new Candidate(others.labels(), others.result(), namesServers && others.onlyOfMissing()));
    }
  }

  /** Of a page that this coordinator does not find firing. */
  boolean hasEnded(AlertmanagerAlert page) {
    Result whole = answer.result();
    boolean hidesGroups =
        whole.status() == Status.UNAVAILABLE || whole.reason() == Reason.CATALOG_UNCONFIRMED;
    if (hidesGroups && !byLabels.containsKey(page.labels())) {
      return false;
    }
    return candidatesFor(page).allMatch(candidate -> ends(page, candidate));
  }

  /** What the page knows and this coordinator's answers do not. */
  Stream<Overlooked> overlookedIn(AlertmanagerAlert page) {
    return candidatesFor(page)
        .map(group -> new Overlooked(query.id(), group.labels(), overlooked(page, group)))
        .filter(overlooked -> !overlooked.servers().isEmpty());
  }

  private Stream<Candidate> candidatesFor(AlertmanagerAlert page) {
    List<Candidate> own = byLabels.get(page.labels());
    return own != null ? own.stream() : byGroupLabels.matching(page.labels());
  }

  private boolean ends(AlertmanagerAlert page, Candidate group) {
    String server = serverOf(page, group);
    if (server != null) {
      return AlertMessages.isOfAnotherText(page, query)
          || !group.result().coverage().missing().mayInclude(server);
    }
    AlertDecision.Failure failure = failureOf(group);
    if (failure == null) {
      // A group that fires has a page under its present labels, which takes over from this one.
      return group.result().alert() != AlertState.UNKNOWN;
    }
    return isDuring(page, failure.atUs())
        && failure.missing().areAllListed()
        && overlooked(page, group).isEmpty();
  }

  /**
   * A coordinator that saw the condition hold during the page has waited for those that reported
   * then. One that did not, as after a restart, may overlook only those that the page says were
   * missing already. Neither may overlook a server that the page names as at fault.
   */
  private Set<String> overlooked(AlertmanagerAlert page, Candidate group) {
    AlertDecision.Failure failure = failureOf(group);
    if (failure == null
        || !isDuring(page, failure.atUs())
        || AlertMessages.isOfAnotherText(page, query)) {
      return Set.of();
    }
    String server = serverOf(page, group);
    Set<String> missing = failure.missing().sources();
    Set<String> overlooked =
        new HashSet<>(server == null ? AlertMessages.serversOf(page) : List.of(server));
    overlooked.retainAll(missing);
    if (server == null && !isDuring(page, failure.heldUntilUs())) {
      Set<String> missingAlready = AlertMessages.missingOf(page);
      missing.stream().filter(id -> !missingAlready.contains(id)).forEach(overlooked::add);
    }
    return overlooked;
  }

  private static @Nullable String serverOf(AlertmanagerAlert page, Candidate group) {
    return group.isOneServers() ? page.labels().get(Schema.INSTANCE) : null;
  }

  private static AlertDecision.@Nullable Failure failureOf(Candidate group) {
    return requireNonNull(group.result().alertDecision()).failure();
  }

  private static boolean isDuring(AlertmanagerAlert page, long instantUs) {
    return !AlertSnapshot.instantOf(instantUs).isBefore(page.startsAt());
  }
}
