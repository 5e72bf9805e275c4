package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Schema;
import io.leeway.server.series.LabelOrder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the trouble behind a page, an alert that is active in Alertmanager, has ended.
 * The page follows its {@link Episode}. It has none if the catalog had no room, or if its query has
 * been changed, and then one answer must decide.
 *
 * <pre>
 * the page's episode   the page's group          the page ends
 * open                 any                       never
 * ended since          any                       at once, unless it overlooked a server at fault
 * none                 unknown                   never
 * none                 clear over all            at once
 * none                 clear over the reported   if this coordinator has seen all of its firing,
 *                                                or the overflow that stood for it has ended
 * none                 not in the answer         once no group that it could be of is in doubt
 * </pre>
 */
final class PageVerdicts {
  /**
   * A group that a page may be of.
   *
   * @param labels its own, or those of its members if it stands for their unlisted groups
   * @param isOneServers whether it is sure to be clear unless the page's own server is missing
   */
  private record Candidate(
      Map<String, String> labels,
      boolean isUnlisted,
      Result result,
      @Nullable Episode episode,
      boolean isOneServers) {}

  private final StandingQuery query;
  private final Answer answer;
  private final Episodes.OfQuery recorded;
  private final AlertMessages messages;

  /** By the labels of their pages. */
  private final Map<Map<String, String>, Episode> episodes = LabelOrder.newMap();

  /** By the labels of their pages. */
  private final Map<Map<String, String>, List<Candidate>> byLabels = LabelOrder.newMap();

  /** With the unlisted groups, by the labels that stay when an operator changes the query's own. */
  private final GroupIndex<Candidate> byGroupLabels = new GroupIndex<>();

  PageVerdicts(AlertSnapshot.Entry alert, List<Answer.Group> listed, AlertMessages messages) {
    this.query = alert.query();
    this.answer = alert.answer();
    this.recorded = alert.episodes();
    this.messages = messages;
    Stream.concat(recorded.ended().values().stream(), recorded.open().values().stream())
        .forEach(episode -> episodes.put(messages.labels(query, episode.group()), episode));
    for (List<Answer.Group> groups : List.of(listed, answer.unlisted().gone())) {
      for (Answer.Group group : groups) {
        Candidate candidate =
            new Candidate(
                group.labels(),
                false,
                group.result(),
                recorded.get(Labels.of(group.labels())),
                false);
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
          new Candidate(
              others.labels(),
              true,
              others.result(),
              null,
              namesServers && others.onlyOfMissing()));
    }
  }

  /** Null unless the page has the query's present labels, and its episode is open. */
  @Nullable Episode openEpisodeOf(AlertmanagerAlert page) {
    Episode episode = episodes.get(page.labels());
    return episode != null && episode.isOpen() ? episode : null;
  }

  /** Whether the catalog's episode has ended since the page began. */
  boolean hasEpisodeEnded(AlertmanagerAlert page) {
    return hasEndedDuring(page, episodes.get(page.labels()));
  }

  /** Of a page that this coordinator does not find firing, and that has no episode of its own. */
  boolean hasEnded(AlertmanagerAlert page) {
    Result whole = answer.result();
    boolean hidesGroups =
        whole.status() == Status.UNAVAILABLE || whole.reason() == Reason.CATALOG_UNCONFIRMED;
    if (hidesGroups && !byLabels.containsKey(page.labels())) {
      return false;
    }
    return candidatesFor(page).allMatch(candidate -> ends(page, candidate));
  }

  /**
   * Returns an episode for a page that has none and has not ended, if its group is clear over the
   * members that report. Only the page then shows that it has fired, as after an upgrade, or the
   * crash of its sender. Nothing says who was missing all along, so nobody is excused.
   *
   * @param wasShown whether the page has shown one before, which has made its group unknown
   */
  @Nullable Episode episodeShownBy(AlertmanagerAlert page, boolean wasShown) {
    SortedMap<String, String> group = messages.groupOf(query, page.labels());
    if (group == null
        || !(wasShown || (isOverlooked(page) && !mayHaveOverflowed(page, group)))
        || AlertMessages.isOfAnotherQuestion(page, query)) {
      return null;
    }
    long firedUs = ChronoUnit.MICROS.between(Instant.EPOCH, page.startsAt());
    Episode ended = recorded.get(Labels.of(group));
    // A later episode has ended but for the servers that the page blames, and those need no other.
    return ended != null && AlertSnapshot.instantOf(ended.endedUs()).isAfter(page.startsAt())
        ? Episode.after(ended, group, firedUs, withoutTheBlamed(page, ended.excused()))
        : Episode.after(ended, group, firedUs, Map.of()).omittingExcused();
  }

  /** Whether the page's own group is clear, or is unlisted where those are. */
  private boolean isOverlooked(AlertmanagerAlert page) {
    List<Candidate> candidates = candidatesFor(page).toList();
    return !candidates.isEmpty()
        && candidates.stream().allMatch(group -> group.result().alert() == AlertState.CLEAR)
        && (byLabels.containsKey(page.labels())
            || candidates.stream().allMatch(Candidate::isUnlisted));
  }

  private boolean mayHaveOverflowed(AlertmanagerAlert page, Map<String, String> group) {
    Episode overflow = recorded.overflow();
    return recorded.overflowOf(query.query(), group) != null
        || (overflow != null && isDuring(page, overflow.lastEndUs()));
  }

  private static Map<String, Set<String>> withoutTheBlamed(
      AlertmanagerAlert page, Map<String, Set<String>> excused) {
    Map<String, Set<String>> rest = new TreeMap<>();
    excused.forEach((value, members) -> rest.put(value, new HashSet<>(members)));
    rest.values().forEach(members -> AlertMessages.serversOf(page).forEach(members::remove));
    rest.values().removeIf(Set::isEmpty);
    return rest;
  }

  /** The missing members that may have made a page fire, which has no episode to say so. */
  Stream<String> suspectsOf(AlertmanagerAlert page) {
    String server = page.labels().getOrDefault(Schema.INSTANCE, "");
    return candidatesFor(page)
        .map(group -> group.result().coverage().missing().sources())
        .flatMap(missing -> missing.contains(server) ? Stream.of(server) : missing.stream())
        .distinct();
  }

  private Stream<Candidate> candidatesFor(AlertmanagerAlert page) {
    List<Candidate> own = byLabels.get(page.labels());
    return own != null ? own.stream() : byGroupLabels.matching(page.labels());
  }

  private boolean ends(AlertmanagerAlert page, Candidate group) {
    String server = group.isOneServers() ? page.labels().get(Schema.INSTANCE) : null;
    if (server != null) {
      return !group.result().coverage().missing().mayInclude(server)
          || AlertMessages.isOfAnotherQuestion(page, query);
    }
    AlertDecision.Failure failure = requireNonNull(group.result().alertDecision()).failure();
    if (failure == null) {
      // A group that fires has a page under its present labels, which takes over from this one.
      return group.result().alert() != AlertState.UNKNOWN;
    }
    // An overflow that the answer did not know of may be of a server that only another has heard.
    boolean sawAllOfIt =
        failure.hasSeenFiring()
            && (failure.overflowVersion() != 0
                || recorded.overflowOf(query.query(), group.labels()) == null)
            && !AlertSnapshot.instantOf(failure.firedFromUs()).isAfter(page.startsAt())
            && isDuring(page, failure.heldUntilUs());
    return isDuring(page, failure.atUs())
        && (sawAllOfIt
            || hasEndedDuring(page, group.episode())
            || hasOverflowEndedDuring(page, group)
            || AlertMessages.isOfAnotherQuestion(page, query));
  }

  /** An overflow that took in the group after the page began may have excused its server. */
  private boolean hasOverflowEndedDuring(AlertmanagerAlert page, Candidate group) {
    Episode overflow = recorded.overflowThatEnded(query.query(), group.labels());
    return overflow != null
        && !AlertSnapshot.instantOf(overflow.firedUs()).isAfter(page.startsAt())
        && AlertSnapshot.instantOf(overflow.lastEndUs()).isAfter(page.startsAt());
  }

  private static boolean isDuring(AlertmanagerAlert page, long instantUs) {
    return !AlertSnapshot.instantOf(instantUs).isBefore(page.startsAt());
  }

  private boolean hasEndedDuring(AlertmanagerAlert page, @Nullable Episode episode) {
    return episode != null
        && !episode.isOpen()
        && AlertSnapshot.instantOf(episode.endedUs()).isAfter(page.startsAt())
        && !blamesTheOverlooked(page, episode);
  }

  /**
   * A page may be older than its episode, as after an upgrade. The episode has then excused a
   * server that had made the page fire and fallen silent.
   */
  private boolean blamesTheOverlooked(AlertmanagerAlert page, Episode ended) {
    Predicate<String> wasOverlooked =
        server ->
            ended.omitsExcused()
                || ended.excused().values().stream().anyMatch(ids -> ids.contains(server));
    return AlertSnapshot.instantOf(ended.firedUs()).isAfter(page.startsAt())
        && !AlertMessages.isOfAnotherQuestion(page, query)
        && AlertMessages.serversOf(page).stream()
            .filter(wasOverlooked)
            .anyMatch(answer.result().coverage().missing()::mayInclude);
  }
}
