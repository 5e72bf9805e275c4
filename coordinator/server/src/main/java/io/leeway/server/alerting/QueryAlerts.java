package io.leeway.server.alerting;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Result;
import io.leeway.server.alerting.AlertStates.Verdict;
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
  private final AlertMessages messages;
  private final @Nullable Instant unknownSince;

  /** Worked out only for a query that has active alerts. */
  private @Nullable PageVerdicts verdicts;

  private QueryAlerts(AlertSnapshot.Entry entry, AlertMessages messages, Instant sinceIfUnknown) {
    this.query = entry.query();
    this.answer = entry.answer();
    this.messages = messages;
    boolean unknown =
        answer.result().alert() == AlertState.UNKNOWN
            || !groupsThatAre(AlertState.UNKNOWN).isEmpty();
    this.unknownSince = unknown ? sinceIfUnknown : null;
  }

  static QueryAlerts following(
      @Nullable QueryAlerts earlier,
      AlertSnapshot.Entry entry,
      AlertMessages messages,
      Instant now) {
    Instant since = earlier == null ? null : earlier.unknownSince;
    return new QueryAlerts(entry, messages, Objects.requireNonNullElse(since, now));
  }

  /** What must be looked at again in Alertmanager when it changes, besides what is firing. */
  record Doubts(AlertState state, @Nullable Basis basis, int groupsNotClear) {}

  Doubts doubts() {
    AlertDecision whole = Objects.requireNonNull(answer.result().alertDecision());
    return new Doubts(whole.state(), whole.basis(), AlertOnsets.groupsNotClear(answer).size());
  }

  /** Takes the alerts that are active in Alertmanager, by their labels. */
  List<AlertmanagerAlert> firing(
      AlertSnapshot snapshot, Map<Map<String, String>, AlertmanagerAlert> active, Instant until) {
    boolean hidesServers = query.metadata().annotations().containsKey(AlertMessages.SERVERS);
    List<AlertmanagerAlert> firing = new ArrayList<>();
    for (Answer.Group group : groupsThatAre(AlertState.FIRING)) {
      AlertmanagerAlert page = active.get(messages.labels(query, group.labels()));
      List<String> named = page == null || hidesServers ? List.of() : AlertMessages.serversOf(page);
      List<String> servers = ServerRankings.serversOf(query, group, snapshot, named);
      firing.add(messages.firingAlert(query, group, servers, answeredAt(), until));
    }
    return firing;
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
    boolean hasEnded =
        AlertMessages.isLeewaysOwn(page)
            ? unknownSince == null || !page.labels().equals(messages.unknownLabels(query))
            : verdicts().hasEnded(page);
    return new Verdict(hasEnded ? AlertState.CLEAR : AlertState.UNKNOWN, answeredAt());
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
