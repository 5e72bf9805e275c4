package io.leeway.coordinator.page;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.answer.Answer;
import io.leeway.link.Recall;
import io.leeway.link.Recalled;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Zone;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says what the missing members of one alert count for, when it is asked whether a page may end.
 */
final class Absentees {
  private static final int NO_ZONE = -1;

  private final Recalls recalls;

  /** The zone in which each missing server went missing, or null while they are not followed. */
  private @Nullable Map<String, Integer> lostIn;

  Absentees(Recalls recalls) {
    this.recalls = recalls;
  }

  /** Takes each answer while the alert has pages. */
  void follow(Answer answer, Catalog catalog) {
    if (answer.members() == 0) {
      return;
    }
    Map<String, Integer> next = new HashMap<>();
    for (String server : answer.result().coverage().missing().sources()) {
      int zone = zoneOf(server, catalog);
      if (zone != NO_ZONE) {
        next.put(server, lostIn == null ? NO_ZONE : lostIn.getOrDefault(server, zone));
      }
    }
    lostIn = next;
  }

  void stopFollowing() {
    lostIn = null;
  }

  /**
   * Returns a missing server's last values: none if it has no record or has given none yet, and
   * null if they are not known. A server that is new to its zone may have been heard in another.
   */
  Recalled.@Nullable LastValue valueOf(
      String server, Function<Zone, Question> question, Answer answer, Catalog catalog) {
    Zone home = catalog.rosters().zoneOf(server);
    if (home == null || home.isOfUnenrolled()) {
      return nothingOf(server);
    }
    int zone = home.number();
    Recalled.LastValue last =
        recalls.find(
            answer.query(),
            answer.timestampUs(),
            zone,
            new Recall.Item(server, question.apply(home).key()));
    boolean mayHaveMoved = lostIn == null || lostIn.getOrDefault(server, NO_ZONE) != zone;
    return last == null || (last.count() == 0 && mayHaveMoved) ? null : last;
  }

  static Recalled.LastValue nothingOf(String server) {
    return Recalled.LastValue.nothingOf(new Recall.Item(server, 0));
  }

  private static int zoneOf(String server, Catalog catalog) {
    Zone zone = catalog.rosters().zoneOf(server);
    return zone == null || zone.isOfUnenrolled() ? NO_ZONE : zone.number();
  }
}
