package io.leeway.server.series;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.server.series.TrackIndex.Track;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The most recent answers, in a fixed number of bytes. Any thread may call.
 *
 * <p>All tracks share one ring, in order of arrival, and each point links back to the one before it
 * on its track. So nothing is divided up or moved when queries come and go: the more there are, the
 * less far back they all reach.
 */
public final class History implements AnswerListener {
  /** Is shown a point, which says nothing from {@code endUs} on, and returns whether to go on. */
  interface Visitor {
    boolean visit(Point point, long endUs);
  }

  private final int capacity;
  private final RecentRankings rankings = new RecentRankings();
  private final List<Page> pages = new ArrayList<>();
  private final TrackIndex index;

  /** Points are numbered as they come, and the ring holds the last of them. */
  private long count;

  /** The number of the oldest point that is held. */
  private long oldest;

  /** Takes the memory as it is needed. The index of tracks may take as much again. */
  public History(long maxBytes) {
    long pageCount = Math.max(1, maxBytes / (Page.POINTS * Page.BYTES_PER_POINT));
    capacity = Math.toIntExact(pageCount * Page.POINTS);
    index = new TrackIndex((long) capacity * Page.BYTES_PER_POINT);
  }

  @Override
  public synchronized void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      add(answer);
      rankings.add(answer);
    }
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public synchronized void onDeleted(String query) {
    rankings.remove(query);
    Track track = index.find(Series.trackOf(query));
    if (track != null) {
      track.deleted = true;
    }
  }

  /** The last points of a track between two instants, both included, oldest first. */
  public List<Point> between(Map<String, String> track, long fromUs, long untilUs, int limit) {
    List<Point> points = new ArrayList<>();
    walkBack(
        track,
        (point, endUs) -> {
          boolean wanted = point.timestampUs() >= fromUs && points.size() < limit;
          if (wanted && point.timestampUs() <= untilUs) {
            points.add(point);
          }
          return wanted;
        });
    Collections.reverse(points);
    return points;
  }

  synchronized List<Map<String, String>> tracks() {
    return index.labels();
  }

  synchronized List<RecentRankings.Shown> rankings() {
    return rankings.all();
  }

  synchronized boolean isDeleted(Map<String, String> labels) {
    Track track = index.find(Series.trackOf(Series.queryOf(labels)));
    return track == null || track.deleted;
  }

  /** Shows a track's points, newest first, for as long as the visitor returns true. */
  synchronized void walkBack(Map<String, String> labels, Visitor visitor) {
    Track track = index.find(labels);
    if (track == null) {
      return;
    }
    long number = track.newest;
    while (number >= oldest
        && visitor.visit(page(number).get(slot(number)), page(number).endUs(slot(number)))) {
      int distance = page(number).distancesBack[slot(number)];
      if (distance == 0) {
        return;
      }
      number -= distance;
    }
  }

  /** A group or a leader ends with the first answer that lacks it, as it does in a scrape. */
  private void add(Answer answer) {
    Track whole = index.find(Series.trackOf(answer.query()));
    for (Track track : whole == null ? List.<Track>of() : whole.listed) {
      if (track.newest >= oldest) {
        page(track.newest).end(slot(track.newest), answer.timestampUs());
      }
    }
    List<Track> tracks = new ArrayList<>();
    Series.samplesOf(answer).forEach(sample -> tracks.add(add(sample.track(), sample.point())));
    tracks.get(0).listed = List.copyOf(tracks.subList(1, tracks.size()));
  }

  private Track add(Map<String, String> labels, Point point) {
    Track track = index.find(labels);
    // An answer for the same instant is a better one, and takes the earlier one's place.
    if (track == null || track.newestUs != point.timestampUs()) {
      track = extend(labels);
    }
    track.newestUs = point.timestampUs();
    track.deleted = false;
    page(track.newest).set(slot(track.newest), point);
    return track;
  }

  /** Gives the next place in the ring to a track. */
  private Track extend(Map<String, String> labels) {
    if (count - oldest == capacity) {
      dropOldest();
    }
    long number = count++;
    if (number < capacity && slot(number) == 0) {
      pages.add(new Page());
    }
    Page page = page(number);
    boolean known = index.find(labels) != null;
    Track track = index.refresh(labels);
    page.tracks[slot(number)] = track;
    page.distancesBack[slot(number)] = known ? (int) (number - track.newest) : 0;
    track.newest = number;
    return track;
  }

  private void dropOldest() {
    Track track = page(oldest).removeTrack(slot(oldest));
    if (track.newest == oldest) {
      index.remove(track);
    }
    oldest++;
  }

  private Page page(long number) {
    return pages.get((int) (number % capacity) / Page.POINTS);
  }

  private static int slot(long number) {
    return (int) (number % Page.POINTS);
  }
}
