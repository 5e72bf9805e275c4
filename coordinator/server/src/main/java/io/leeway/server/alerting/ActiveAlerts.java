package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The alerts that are firing or unknown at one coordinator, for people to read. Each group is one.
 *
 * @param rules how many queries are alerts
 * @param alerts those that fire first, and then the newest first. They may not be all
 */
public record ActiveAlerts(int rules, int firing, int unknown, List<Item> alerts) {
  private static final AlertMessages MESSAGES = new AlertMessages(Map.of());

  private static final Comparator<Found> ORDER =
      Comparator.comparing((Found found) -> found.state() != AlertState.FIRING)
          .thenComparing(Found::sinceUs, Comparator.reverseOrder())
          .thenComparing(found -> found.entry().query().id());

  /**
   * One group of one alert.
   *
   * @param timestampUs of the answer from which the annotations and the state come
   * @param firingSinceUs kept while it is unknown, if it was firing before
   */
  public record Item(
      String query,
      Map<String, String> group,
      AlertState state,
      long timestampUs,
      @Nullable Long firingSinceUs,
      @Nullable Long unknownSinceUs,
      Map<String, String> labels,
      Map<String, String> annotations,
      List<String> servers) {}

  private record Found(AlertSnapshot.Entry entry, Answer.Group group, AlertOnsets.Onset onset) {
    AlertState state() {
      return requireNonNull(group.result().alert());
    }

    long sinceUs() {
      Long sinceUs = state() == AlertState.FIRING ? onset.firingUs() : onset.unknownUs();
      return Objects.requireNonNullElse(sinceUs, 0L);
    }
  }

  /** Counts them all, and lists at most {@code limit}. */
  public static ActiveAlerts of(AlertSnapshot snapshot, AlertOnsets onsets, long limit) {
    List<Found> all = new ArrayList<>();
    for (AlertSnapshot.Entry entry : snapshot.alerts().values()) {
      for (Answer.Group group : AlertOnsets.groupsNotClear(entry.answer())) {
        all.add(new Found(entry, group, onsets.of(entry.query().id(), group.labels())));
      }
    }
    int firing = (int) all.stream().filter(found -> found.state() == AlertState.FIRING).count();
    List<Item> listed =
        all.stream().sorted(ORDER).limit(limit).map(found -> itemOf(found, snapshot)).toList();
    return new ActiveAlerts(snapshot.alerts().size(), firing, all.size() - firing, listed);
  }

  /** Annotations describe a condition that holds, so an unknown alert has none. */
  private static Item itemOf(Found found, AlertSnapshot snapshot) {
    StandingQuery query = found.entry().query();
    boolean fires = found.state() == AlertState.FIRING;
    List<String> servers =
        fires ? ServerRankings.serversOf(query, found.group(), snapshot) : List.of();
    Map<String, String> annotations = new TreeMap<>();
    if (fires) {
      annotations.putAll(
          MESSAGES
              .firingAlert(query, found.group(), servers, snapshot.now(), snapshot.now())
              .annotations());
      annotations.keySet().retainAll(query.metadata().annotations().keySet());
    }
    return new Item(
        query.id(),
        found.group().labels(),
        found.state(),
        found.entry().answer().timestampUs(),
        found.onset().firingUs(),
        found.onset().unknownUs(),
        query.metadata().labels(),
        annotations,
        servers);
  }
}
