package io.leeway.server.alerting;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Schema;
import io.leeway.server.alerting.AlertStates.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One query's alerts by its latest answer: one for each group, and one for being unknown. */
final class QueryAlerts {
  private static final Set<Reason> NO_DATA = Set.of(Reason.NO_MEMBERS, Reason.NO_SERIES);

  private final StandingQuery query;
  private final Answer answer;
  private final AlertMessages messages;
  private final @Nullable Instant unknownSince;

  /** Worked out only for a query that has active alerts. */
  private @Nullable Map<Map<String, String>, AlertState> statesByLabels;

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

  boolean isClear() {
    return answer.result().alert() == AlertState.CLEAR;
  }

  List<AlertmanagerAlert> firing(AlertSnapshot snapshot, Instant until) {
    return groupsThatAre(AlertState.FIRING).stream()
        .map(
            group -> {
              List<String> servers = ServerRankings.serversOf(query, group, snapshot);
              return messages.firingAlert(query, group, servers, answeredAt(), until);
            })
        .toList();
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
  Verdict verdictOn(Map<String, String> labels) {
    AlertState state = statesByLabels().get(labels);
    if (state == null) {
      state = mayHide(labels) ? AlertState.UNKNOWN : AlertState.CLEAR;
    }
    return new Verdict(state, answeredAt());
  }

  private Map<Map<String, String>, AlertState> statesByLabels() {
    if (statesByLabels == null) {
      statesByLabels = new HashMap<>();
      for (Answer.Group group : groups()) {
        statesByLabels.put(messages.labels(query, group.labels()), group.result().alert());
      }
      statesByLabels.put(
          messages.unknownLabels(query),
          unknownSince == null ? AlertState.CLEAR : AlertState.UNKNOWN);
    }
    return statesByLabels;
  }

  /** Whether a group that the answer does not list may exist, and be firing. */
  private boolean mayHide(Map<String, String> labels) {
    Result whole = answer.result();
    if (whole.status() == Status.UNAVAILABLE) {
      return whole.missing() > 0 || !NO_DATA.contains(whole.reason());
    } else if (whole.reason() == Reason.CATALOG_UNCONFIRMED) {
      return true;
    } else if (isClear() || query.query().expression().formula().labels().isEmpty()) {
      return false;
    }
    // Only a missing server can hide a group of series, and only that server can hide its own.
    MissingMembers missing = whole.coverage().missing();
    String server = labels.get(Schema.INSTANCE);
    return server == null ? !whole.coverage().tolerated() : missing.mayInclude(server);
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
