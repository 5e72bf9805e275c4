package io.leeway.server.alerting;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.RecordEpisodes;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Expression;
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
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One query's alerts by its latest answer: one for each group, and one for being unknown. */
final class QueryAlerts {
  private final AlertSnapshot.Entry entry;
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

  private final OverflowedGroups overflowed;

  /** Worked out only for a query that has active alerts. */
  private @Nullable PageVerdicts verdicts;

  /** Of the listed groups and those that have gone, worked out only if there are episodes. */
  private final Map<Labels, Result> results = new TreeMap<>();

  QueryAlerts(
      @Nullable QueryAlerts earlier,
      AlertSnapshot.Entry entry,
      AlertSnapshot snapshot,
      AlertMessages messages) {
    this.entry = entry;
    this.query = entry.query();
    this.answer = entry.answer();
    this.snapshot = snapshot;
    this.messages = messages;
    Instant now = snapshot.now();
    boolean unknown =
        answer.result().alert() == AlertState.UNKNOWN
            || AlertOnsets.groupsNotClear(answer).stream()
                .anyMatch(group -> group.result().alert() == AlertState.UNKNOWN);
    Instant since = earlier == null ? null : earlier.unknownSince;
    this.unknownSince = unknown ? Objects.requireNonNullElse(since, now) : null;
    int membersBefore = earlier == null ? 0 : earlier.membersWithData;
    this.membersWithData = answer.status() == Status.UNAVAILABLE ? membersBefore : answer.members();
    for (Answer.Group group : groupsThatAre(AlertState.FIRING)) {
      Map<String, String> labels = group.labels();
      firingSince.put(
          labels, earlier == null ? now : earlier.firingSince.getOrDefault(labels, now));
    }
    this.overflowed =
        earlier != null && earlier.query.sinceUs() == query.sinceUs()
            ? earlier.overflowed
            : new OverflowedGroups();
    overflowed.update(entry, groupsThatAre(AlertState.FIRING), this::stateOf);
  }

  StandingQuery query() {
    return query;
  }

  int firingGroups() {
    return firingSince.size();
  }

  /** What must be looked at again in Alertmanager when it changes, besides what is firing. */
  record Doubts(AlertState state, @Nullable Basis basis, int groupsNotClear, int openEpisodes) {}

  Doubts doubts() {
    AlertDecision whole = Objects.requireNonNull(answer.result().alertDecision());
    int groupsNotClear = AlertOnsets.groupsNotClear(answer).size();
    return new Doubts(whole.state(), whole.basis(), groupsNotClear, entry.episodes().open().size());
  }

  /** Takes the alerts that are active in Alertmanager, by their labels. */
  List<AlertmanagerAlert> firing(
      Map<Map<String, String>, AlertmanagerAlert> active, Instant until) {
    List<AlertmanagerAlert> firing = new ArrayList<>();
    for (Answer.Group group : groupsThatAre(AlertState.FIRING)) {
      Episode episode = entry.episodes().get(Labels.of(group.labels()));
      if (episode != null && hasEndedSinceTheAnswer(episode)) {
        continue;
      }
      AlertmanagerAlert page = active.get(messages.labels(query, group.labels()));
      List<String> named =
          page == null || AlertMessages.isOfAnotherQuestion(page, query)
              ? List.of()
              : suspectsOf(page, episode);
      List<String> servers = ServerRankings.serversOf(query, group, snapshot, named);
      AlertmanagerAlert alert = messages.firingAlert(query, group, servers, answeredAt(), until);
      firing.add(episode != null && episode.isOpen() ? withHolders(alert, episode) : alert);
    }
    return firing;
  }

  /**
   * The servers that a page names. If one member is enough to make it fire and no ranking shows
   * which did, any that has gone missing may be at fault too.
   */
  private List<String> suspectsOf(AlertmanagerAlert page, @Nullable Episode episode) {
    List<String> suspects = new ArrayList<>(namedBy(page));
    if (episode != null
        && episode.isOpen()
        && !episode.omitsExcused()
        && query.query().isMetByOneMember()
        && ServerRankings.rankingOf(query, snapshot) == null) {
      holdersOf(episode).forEach(suspects::add);
    }
    return suspects;
  }

  /** A coordinator that has a later answer has ended it. A time to come is a wrong clock's. */
  private boolean hasEndedSinceTheAnswer(Episode episode) {
    return !episode.isOpen()
        && episode.endedUs() > answer.timestampUs()
        && episode.endedUs() < answer.expiresUs();
  }

  /** The pages of the open episodes whose groups are unknown, if this coordinator can tell. */
  Stream<AlertmanagerAlert> undecided(Instant until) {
    return undecided(entry.episodes().open().values().stream(), until);
  }

  /** The same for the groups that found no room for an episode, as far as they are known here. */
  Stream<AlertmanagerAlert> undecidedWithoutRoom(Instant until) {
    return undecided(overflowed.episodes(entry), until);
  }

  /** The labels of the pages of both kinds, whether or not they are undecided. */
  Stream<Map<String, String>> labelsOfOpenPages() {
    return Stream.concat(entry.episodes().open().values().stream(), overflowed.episodes(entry))
        .map(episode -> messages.labels(query, episode.group()));
  }

  boolean hasOverflowed() {
    return entry.episodes().openOverflow() != null;
  }

  private Stream<AlertmanagerAlert> undecided(Stream<Episode> episodes, Instant until) {
    if (!canJudge()) {
      return Stream.empty();
    }
    return episodes
        .filter(this::isUnknown)
        .map(episode -> withHolders(messages.openAlert(query, episode, until), episode));
  }

  /** The same page, and whom it waits for now if this coordinator can tell. */
  AlertmanagerAlert withHolders(AlertmanagerAlert page) {
    if (!canJudge() || answer.members() == 0) {
      return page;
    }
    Episode episode = verdicts().openEpisodeOf(page);
    return episode == null
        ? AlertMessages.waitingFor(page, verdicts().suspectsOf(page))
        : withHolders(page, episode);
  }

  private AlertmanagerAlert withHolders(AlertmanagerAlert page, Episode episode) {
    return resultOf(episode).members() == 0
        ? page
        : AlertMessages.waitingFor(page, holdersOf(episode));
  }

  private Stream<String> holdersOf(Episode episode) {
    MissingMembers missing = resultOf(episode).coverage().missing();
    String server = episode.labels().get(Schema.INSTANCE);
    if (namesMembers() && missing.sources().contains(server)) {
      return Stream.of(server);
    }
    boolean isHeardFiring =
        namesMembers() && !server.isEmpty() && resultOf(episode).alert() == AlertState.FIRING;
    return isHeardFiring && query.query().expression().formula() instanceof Formula.Leaf
        ? Stream.empty()
        : missing.besides(episode.excused());
  }

  private boolean canJudge() {
    return entry.isCurrent() && snapshot.problem() == null;
  }

  private boolean isUnknown(Episode episode) {
    return resultOf(episode).alert() == AlertState.UNKNOWN;
  }

  /** The whole answer stands in for a group that it hides. */
  private Result resultOf(Episode episode) {
    return results().getOrDefault(episode.labels(), answer.result());
  }

  /** A group that an answer neither has nor hides has no members left, or has long been clear. */
  private AlertState stateOf(Labels group) {
    Result result = results().get(group);
    if (result != null) {
      return Objects.requireNonNull(result.alert());
    }
    return answer.status() == Status.UNAVAILABLE || !entry.isCurrent()
        ? AlertState.UNKNOWN
        : AlertState.CLEAR;
  }

  private Map<Labels, Result> results() {
    if (results.isEmpty()) {
      Stream.concat(answer.unlisted().gone().stream(), groups().stream())
          .forEach(group -> results.put(Labels.of(group.labels()), group.result()));
    }
    return results;
  }

  private boolean namesMembers() {
    return !query.query().expression().replacedLabels().contains(Schema.INSTANCE);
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
    if (!entry.isCurrent() || verdicts().openEpisodeOf(page) != null) {
      return false;
    }
    return verdicts().hasEpisodeEnded(page)
        || (hasNoData() ? isEndedByOperator(page, null) : verdicts().hasEnded(page));
  }

  /** What only a page shows: that an operator has ended its episode, or that it has fired. */
  Optional<RecordEpisodes.Change> changeShownBy(AlertmanagerAlert page, boolean wasShown) {
    Episode open = verdicts().openEpisodeOf(page);
    Episode next = null;
    if (open != null) {
      next =
          hasNoData() && isEndedByOperator(page, open) ? open.endedAt(answer.timestampUs()) : null;
    } else if ((wasShown || (canJudge() && answeredAt().isAfter(page.startsAt())))
        && !hasEnded(page)) {
      next = verdicts().episodeShownBy(page, wasShown);
    }
    return Optional.ofNullable(next).map(episode -> RecordEpisodes.Change.of(query, episode));
  }

  private boolean hasNoData() {
    return answer.status() == Status.UNAVAILABLE
        && (answer.reason() == Reason.NO_MEMBERS || answer.reason() == Reason.NO_SERIES);
  }

  /**
   * An exporter that serves an empty page leaves a query without data too, so that ends a page only
   * if the query has been changed, or the page's servers are no longer members.
   */
  private boolean isEndedByOperator(AlertmanagerAlert page, @Nullable Episode episode) {
    if (answer.members() == 0
        || (episode == null && AlertMessages.isOfAnotherQuestion(page, query))) {
      return true;
    }
    List<String> named = namesMembers() ? namedBy(page) : List.of();
    if (named.stream().anyMatch(snapshot::isMember)) {
      return false;
    }
    MissingMembers missing = answer.result().coverage().missing();
    boolean overlooksNobody =
        missing.areAllListed()
            && (episode == null
                ? AlertMessages.missingOf(page).containsAll(missing.sources())
                : missing.besides(episode.excused()).findAny().isEmpty());
    return named.isEmpty()
        ? overlooksNobody && answer.members() < membersWithData
        : overlooksNobody || named.contains(page.labels().getOrDefault(Schema.INSTANCE, ""));
  }

  private PageVerdicts verdicts() {
    if (verdicts == null) {
      verdicts = new PageVerdicts(entry, groups(), messages);
    }
    return verdicts;
  }

  /** A query without groups counts as one group, unless it has nothing left to be about. */
  private List<Answer.Group> groups() {
    Expression expression = query.query().expression();
    if (expression.hasLabels() || !answer.hasSubject(expression)) {
      return answer.groups();
    }
    return List.of(new Answer.Group(Collections.emptySortedMap(), answer.result()));
  }

  private List<Answer.Group> groupsThatAre(AlertState state) {
    return groups().stream().filter(group -> group.result().alert() == state).toList();
  }

  private Instant answeredAt() {
    return AlertSnapshot.instantOf(answer.timestampUs());
  }
}
