package io.leeway.server.series;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator answered to one revision of a query, at one instant or over part of a minute
 * or an hour. A group that a row lacks was not listed then.
 *
 * @param history that of the catalog which gave out the revision
 * @param tracks the whole answer's comes first, and its points say what time the row covers
 * @param unlisted what is known of the labels of groups that may be lacking, and are not usable
 * @param isAbridged whether some tracks were left out for want of room
 */
public record Row(
    String query,
    HistoryId history,
    Resolution resolution,
    List<Track> tracks,
    List<Map<String, String>> unlisted,
    boolean isAbridged) {

  /**
   * The points of one part of the answers, in order of time.
   *
   * @param isRanking whether it has leaders
   * @param bestRank for a leader, as in {@link Ranked}, and otherwise 0
   */
  public record Track(
      TrackName name, List<Point> points, boolean isRanking, int bestRank, int worstRank) {
    /** Returns the point that is current at an instant, if there is one. */
    @Nullable Point at(long instantUs) {
      for (Point point : points) {
        if (point.timestampUs() <= instantUs && instantUs < point.expiresUs()) {
          return point;
        }
      }
      return null;
    }
  }

  public static Row of(Answer answer, HistoryId history, boolean isAbridged) {
    List<Track> tracks = new ArrayList<>(1 + answer.groups().size());
    add(answer, TrackName.WHOLE, Map.of(), answer.result(), tracks);
    for (Answer.Group group : answer.groups()) {
      add(answer, TrackName.ofGroup(group.labels()), group.labels(), group.result(), tracks);
    }
    List<Map<String, String>> unlisted = new ArrayList<>();
    answer.unlisted().others().stream()
        .filter(some -> some.result().actOn() == null)
        .forEach(some -> unlisted.add(some.labels()));
    return new Row(answer.query(), history, Resolution.BEAT, tracks, unlisted, isAbridged);
  }

  private static void add(
      Answer answer, TrackName name, Map<String, String> group, Result result, List<Track> tracks) {
    boolean isRanking = !result.ranking().isEmpty();
    tracks.add(new Track(name, List.of(Series.pointOf(answer, result)), isRanking, 0, 0));
    for (Ranked leader : result.ranking()) {
      tracks.add(
          new Track(
              TrackName.ofLeader(group, leader),
              List.of(Series.pointOf(answer, result, leader.range(), leader.reported())),
              /* isRanking= */ false,
              leader.bestRank(),
              leader.worstRank()));
    }
  }

  public Track whole() {
    return tracks.get(0);
  }

  public Row withoutGroups() {
    return new Row(query, history, resolution, List.of(whole()), unlisted, isAbridged);
  }

  public long revision() {
    return whole().points().get(0).revision();
  }

  public long fromUs() {
    return whole().points().get(0).timestampUs();
  }

  public long untilUs() {
    return whole().points().get(whole().points().size() - 1).expiresUs();
  }

  public int pointCount() {
    return tracks.stream().mapToInt(track -> track.points().size()).sum();
  }
}
