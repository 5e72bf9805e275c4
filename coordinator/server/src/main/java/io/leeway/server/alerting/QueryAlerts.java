package io.leeway.server.alerting;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Schema;
import io.leeway.server.alerting.AlertStates.Verdict;
import io.leeway.server.series.LabelOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One query's alerts by its latest answer: one for each group, and one for being unknown. */
final class QueryAlerts {
  private final StandingQuery query;
  private final Answer answer;
  private final AlertSnapshot snapshot;
  private final AlertMessages messages;
  private final @Nullable Instant unknownSince;

  /** How many members the query had when it was last seen to have data, or else zero. */
  private final int membersWithData;

  /** By the labels of each firing group. */
  private final Map<Map<String, String>, Instant> firingSince = LabelOrder.newMap();

  /** The same by the labels of its page, which are costly to make and seldom needed. */
  private final Map<Map<String, String>, Instant> pagesFiringSince = LabelOrder.newMap();

  /** Worked out only for a query that has active alerts. */
  private @Nullable PageVerdicts verdicts;

  QueryAlerts(
      @Nullable QueryAlerts earlier,
      AlertSnapshot.Entry entry,
      AlertSnapshot snapshot,
      AlertMessages messages) {
    this.query = entry.query();
    this.answer = entry.answer();
    this.snapshot = snapshot;
    this.messages = messages;
    Instant now = snapshot.now();
    boolean unknown =
        answer.result().alert() == AlertState.UNKNOWN
            || !groupsThatAre(AlertState.UNKNOWN).isEmpty();
    Instant since = earlier == null ? null : earlier.unknownSince;
    this.unknownSince = unknown ? Objects.requireNonNullElse(since, now) : null;
    int membersBefore = earlier == null ? 0 : earlier.membersWithData;
    this.membersWithData = answer.status() == Status.UNAVAILABLE ? membersBefore : answer.members();
    for (Answer.Group group : groupsThatAre(AlertState.FIRING)) {
      Map<String, String> labels = group.labels();
      firingSince.put(
          labels, earlier == null ? now : earlier.firingSince.getOrDefault(labels, now));
    }
  }

  StandingQuery query() {
    return query;
  }

  int firingGroups() {
    return firingSince.size();
  }

  /** What must be looked at again in Alertmanager when it changes, besides what is firing. */
  record Doubts(AlertState state, @Nullable Basis basis, int groupsNotClear) {}

  Doubts doubts() {
    AlertDecision whole = Objects.requireNonNull(answer.result().alertDecision());
    return new Doubts(whole.state(), whole.basis(), AlertOnsets.groupsNotClear(answer).size());
  }

  /** Takes the alerts that are active in Alertmanager, by their labels. */
  List<AlertmanagerAlert> firing(
      Map<Map<String, String>, AlertmanagerAlert> active, Instant until) {
    List<AlertmanagerAlert> firing = new ArrayList<>();
    for (Answer.Group group : groupsThatAre(AlertState.FIRING)) {
      AlertmanagerAlert page = active.get(messages.labels(query, group.labels()));
      List<String> named = page == null ? List.of() : suspectsOf(page, group);
      List<String> servers = ServerRankings.serversOf(query, group, snapshot, named);
      firing.add(messages.firingAlert(query, group, servers, answeredAt(), until));
    }
    return firing;
  }

  /**
   * The servers that a page names. If one member is enough to make it fire and no ranking shows
   * which did, any that has gone missing may be at fault too, and a coordinator that starts later
   * can learn that only from here.
   */
  private List<String> suspectsOf(AlertmanagerAlert page, Answer.Group group) {
    List<String> suspects = new ArrayList<>(namedBy(page));
    if (query.query().isMetByOneMember() && !ServerRankings.hasRanking(query, snapshot)) {
      suspects.addAll(AlertMessages.missingSince(page, query, group.result()));
    }
    return suspects;
  }

  private List<String> namedBy(AlertmanagerAlert page) {
    boolean isHidden = query.metadata().annotations().containsKey(AlertMessages.SERVERS);
    return isHidden ? List.of() : AlertMessages.serversOf(page);
  }

  boolean hasFiredSince(AlertmanagerAlert page, Instant instant) {
    if (pagesFiringSince.isEmpty()) {
      firingSince.forEach(
          (group, since) -> pagesFiringSince.put(messages.labels(query, group), since));
    }
    return pagesFiringSince.getOrDefault(page.labels(), Instant.MAX).isBefore(instant);
  }

  /** One missed beat leaves an alert unknown for its whole {@code for}, so that is allowed too. */
  boolean hasStayedUnknown(Duration allowed, Instant now) {
    long forUs = Objects.requireNonNull(query.query().alert()).forUs();
    return unknownSince != null
        && unknownSince.plus(allowed).plus(forUs, ChronoUnit.MICROS).isBefore(now);
  }

  AlertmanagerAlert unknownAlert(Instant now, Instant until) {
    return messages.unknownAlert(query, answer.result(), now, until);
  }

  /** Of one of its alerts that is not firing. */
  Verdict verdictOn(AlertmanagerAlert page) {
    return new Verdict(hasEnded(page) ? AlertState.CLEAR : AlertState.UNKNOWN, answeredAt());
  }

  private boolean hasEnded(AlertmanagerAlert page) {
    if (AlertMessages.isLeewaysOwn(page)) {
      return unknownSince == null || !page.labels().equals(messages.unknownLabels(query));
    }
    boolean hasNoData =
        answer.status() == Status.UNAVAILABLE
            && (answer.reason() == Reason.NO_MEMBERS || answer.reason() == Reason.NO_SERIES);
    return hasNoData ? isEndedByOperator(page) : verdicts().hasEnded(page);
  }

  /**
   * An exporter that serves an empty page leaves a query without data too, so that ends a page only
   * if the query has been changed, or the page's servers are no longer members.
   */
  private boolean isEndedByOperator(AlertmanagerAlert page) {
    if (answer.members() == 0 || AlertMessages.isOfAnotherText(page, query)) {
      return true;
    }
    boolean namesMembers = !query.query().expression().replacedLabels().contains(Schema.INSTANCE);
    List<String> named = namesMembers ? namedBy(page) : List.of();
    if (named.stream().anyMatch(snapshot::isMember)) {
      return false;
    }
    MissingMembers missing = answer.result().coverage().missing();
    boolean overlooksNobody =
        missing.areAllListed() && AlertMessages.missingOf(page).containsAll(missing.sources());
    return named.isEmpty()
        ? overlooksNobody && answer.members() < membersWithData
        : overlooksNobody || named.contains(page.labels().getOrDefault(Schema.INSTANCE, ""));
  }

  PageVerdicts verdicts() {
    if (verdicts == null) {
      verdicts = new PageVerdicts(query, answer, groups(), messages);
    }
    return verdicts;
  }

  /** A query without groups counts as one group, unless it has nothing left to be about. */
  private List<Answer.Group> groups() {
    Result whole = answer.result();
    if (query.query().expression().hasLabels() || whole.members() == 0) {
      return answer.groups();
    }
    return List.of(new Answer.Group(Collections.emptySortedMap(), whole));
  }

  private List<Answer.Group> groupsThatAre(AlertState state) {
    return groups().stream().filter(group -> group.result().alert() == state).toList();
  }

  private Instant answeredAt() {
    return AlertSnapshot.instantOf(answer.timestampUs());
  }
}
