package io.leeway.server.series;

import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Audience;
import io.leeway.core.answer.Notice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The most recent answers, in a fixed number of bytes. Any thread may call.
 *
 * <p>All tracks share one ring, in order of arrival, and each point links back to the one before it
 * on its track. So nothing is divided up or moved when queries come and go: the more there are, the
 * less far back they all reach.
 */
public final class History implements Audience {
  /** What the index knows of a track. It leaves the index when its newest point is overwritten. */
  static final class Track {
    final Map<String, String> labels;
    long newest;
    long newestUs;
    boolean deleted;

    Track(Map<String, String> labels) {
      this.labels = labels;
    }
  }

  private final int capacity;
  private final List<Page> pages = new ArrayList<>();
  private final Map<Map<String, String>, Track> tracks = new HashMap<>();

  /** Points are numbered as they come, and the ring holds the last of them. */
  private long count;

  /** Takes the memory as it is needed. The index of tracks comes on top. */
  public History(long maxBytes) {
    long pageCount = Math.max(1, maxBytes / (Page.POINTS * Page.BYTES_PER_POINT));
    capacity = Math.toIntExact(pageCount * Page.POINTS);
  }

  @Override
  public synchronized void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      Series.samplesOf(answer).forEach(sample -> add(sample.track(), sample.point()));
    }
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public synchronized void onDeleted(String query) {
    Track track = tracks.get(Series.trackOf(query));
    if (track != null) {
      track.deleted = true;
    }
  }

  /** The last points of a track between two instants, both included, oldest first. */
  public List<Point> between(Map<String, String> track, long fromUs, long untilUs, int limit) {
    List<Point> points = new ArrayList<>();
    walkBack(
        track,
        point -> {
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
    return List.copyOf(tracks.keySet());
  }

  synchronized boolean isDeleted(Map<String, String> labels) {
    Track track = tracks.get(Series.wholeOf(labels));
    return track == null || track.deleted;
  }

  /** Shows a track's points, newest first, for as long as the visitor returns true. */
  synchronized void walkBack(Map<String, String> labels, Predicate<Point> visitor) {
    Track track = tracks.get(labels);
    if (track == null) {
      return;
    }
    long number = track.newest;
    while (number >= count - capacity && visitor.test(page(number).get(slot(number)))) {
      int distance = page(number).distancesBack[slot(number)];
      if (distance == 0) {
        return;
      }
      number -= distance;
    }
  }

  private void add(Map<String, String> labels, Point point) {
    Track track = tracks.get(labels);
    // An answer for the same instant is a better one, and takes the earlier one's place.
    if (track == null || track.newestUs != point.timestampUs()) {
      track = extend(labels);
    }
    track.newestUs = point.timestampUs();
    track.deleted = false;
    page(track.newest).set(slot(track.newest), point);
  }

  /** Gives the next place in the ring to a track. */
  private Track extend(Map<String, String> labels) {
    long number = count++;
    if (number < capacity && slot(number) == 0) {
      pages.add(new Page());
    }
    Page page = page(number);
    Track overwritten = page.tracks[slot(number)];
    if (overwritten != null && overwritten.newest == number - capacity) {
      tracks.remove(overwritten.labels);
    }
    boolean known = tracks.containsKey(labels);
    Track track = tracks.computeIfAbsent(labels, Track::new);
    page.tracks[slot(number)] = track;
    page.distancesBack[slot(number)] = known ? (int) (number - track.newest) : 0;
    track.newest = number;
    return track;
  }

  private Page page(long number) {
    return pages.get((int) (number % capacity) / Page.POINTS);
  }

  private static int slot(long number) {
    return (int) (number % Page.POINTS);
  }
}
