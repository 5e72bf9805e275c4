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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
 * none                 clear over the reported   if this coordinator has seen all of its firing
 * none                 not in the answer         once no group that it could be of is in doubt
 * </pre>
 */
final class PageVerdicts {
  /**
   * A group that a page may be of.
   *
   * @param isOneServers whether it is sure to be clear unless the page's own server is missing
   */
  private record Candidate(Result result, @Nullable Episode episode, boolean isOneServers) {}

  private final StandingQuery query;
  private final Answer answer;

  /** By the labels of their pages. */
  private final Map<Map<String, String>, Episode> episodes = LabelOrder.newMap();

  /** By the labels of their pages. */
  private final Map<Map<String, String>, List<Candidate>> byLabels = LabelOrder.newMap();

  /** With the unlisted groups, by the labels that stay when an operator changes the query's own. */
  private final GroupIndex<Candidate> byGroupLabels = new GroupIndex<>();

  PageVerdicts(AlertSnapshot.Entry alert, List<Answer.Group> listed, AlertMessages messages) {
    this.query = alert.query();
    this.answer = alert.answer();
    Episodes.OfQuery recorded = alert.episodes();
    Stream.concat(recorded.ended().values().stream(), recorded.open().values().stream())
        .forEach(episode -> episodes.put(messages.labels(query, episode.group()), episode));
    for (List<Answer.Group> groups : List.of(listed, answer.unlisted().gone())) {
      for (Answer.Group group : groups) {
        Candidate candidate =
            new Candidate(group.result(), recorded.get(Labels.of(group.labels())), false);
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
          new Candidate(others.result(), null, namesServers && others.onlyOfMissing()));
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
    boolean sawAllOfIt =
        failure.hasSeenFiring()
            && !AlertSnapshot.instantOf(failure.firedFromUs()).isAfter(page.startsAt())
            && isDuring(page, failure.heldUntilUs());
    return isDuring(page, failure.atUs())
        && (sawAllOfIt
            || hasEndedDuring(page, group.episode())
            || AlertMessages.isOfAnotherQuestion(page, query));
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
