package io.leeway.server.series;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.server.series.TrackIndex.Listed;
import io.leeway.server.series.TrackIndex.Track;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  /** By query, the time until which some of its tracks have been evicted. */
  private final Map<String, Long> incompleteUntilUs = new HashMap<>();

  private final UnlistedSpans unlisted = new UnlistedSpans();

  /** Points are numbered as they come, and the ring holds the last of them. */
  private long count;

  /** The number of the oldest point that is held. */
  private long oldest;

  private long newestUs;

  /** Takes the memory as it is needed. The index of tracks may take as much again. */
  public History(long maxBytes) {
    long pageCount = Math.max(1, maxBytes / (Page.POINTS * Page.BYTES_PER_POINT));
    capacity = Math.toIntExact(pageCount * Page.POINTS);
    index = new TrackIndex((long) capacity * Page.BYTES_PER_POINT, this::onEvicted);
  }

  @Override
  public synchronized void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      add(answer);
      newestUs = answer.timestampUs();
      rankings.add(answer);
      unlisted.add(answer);
    }
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public synchronized void onDeleted(String query) {
    rankings.remove(query);
    unlisted.remove(query);
    incompleteUntilUs.remove(query);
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

  /** Returns the instant of the answer that came last. */
  synchronized long newestUs() {
    return newestUs;
  }

  synchronized List<Map<String, String>> tracks() {
    return index.labels();
  }

  synchronized List<RecentRankings.Shown> rankings() {
    return rankings.all();
  }

  /** Returns the queries that lack some series, for want of room, at an instant or after it. */
  synchronized List<String> incompleteFrom(long instantUs) {
    return incompleteUntilUs.entrySet().stream()
        .filter(until -> until.getValue() > instantUs)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Says that an answer comes without its groups, so that reads of them are warned. */
  public synchronized void noteIncomplete(Answer answer) {
    incompleteUntilUs.merge(answer.query(), answer.expiresUs(), Math::max);
  }

  /** Returns what is known of the labels of the groups that a query's answer may have lacked. */
  synchronized List<Map<String, String>> unlistedAt(String query, long instantUs) {
    return unlisted.at(query, instantUs);
  }

  private void onEvicted(String query, Track track) {
    Page page = page(track.newest);
    long untilUs =
        Math.min(page.endUs(slot(track.newest)), page.get(slot(track.newest)).expiresUs());
    incompleteUntilUs.merge(query, untilUs, Math::max);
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
    Listed last = whole == null ? Listed.NOTHING : whole.listed;
    endPartsOf(last, answer.timestampUs());
    whole =
        add(whole, () -> Series.trackOf(answer.query()), Series.pointOf(answer, answer.result()));
    List<Listed> leaders = addLeaders(answer, Map.of(), answer.result(), last);
    List<Listed> groups = new ArrayList<>(answer.groups().size());
    for (Answer.Group group : answer.groups()) {
      Listed known = Listed.near(last.groups(), groups.size(), group.labels());
      Track track =
          add(
              known.track(),
              () -> Series.trackOf(answer, group),
              Series.pointOf(answer, group.result()));
      groups.add(
          new Listed(
              group.labels(),
              track,
              addLeaders(answer, group.labels(), group.result(), known),
              List.of()));
    }
    whole.listed =
        leaders.isEmpty() && groups.isEmpty()
            ? Listed.NOTHING
            : new Listed(Map.of(), whole, leaders, groups);
  }

  private void endPartsOf(Listed whole, long atUs) {
    for (List<Listed> parts : List.of(whole.leaders(), whole.groups())) {
      for (Listed part : parts) {
        long newest = requireNonNull(part.track()).newest;
        if (newest >= oldest) {
          page(newest).end(slot(newest), atUs);
        }
        endPartsOf(part, atUs);
      }
    }
  }

  private List<Listed> addLeaders(
      Answer answer, Map<String, String> group, Result ranking, Listed last) {
    if (ranking.ranking().isEmpty()) {
      return List.of();
    }
    List<Listed> leaders = new ArrayList<>();
    for (Ranked leader : ranking.ranking()) {
      if (Series.hasTrack(leader)) {
        Track track =
            add(
                Listed.near(last.leaders(), leaders.size(), leader.labels()).track(),
                () -> RankSeries.entry(answer, group, leader).track(),
                Series.pointOf(answer, ranking, leader.range(), leader.reported()));
        leaders.add(new Listed(leader.labels(), track, List.of(), List.of()));
      }
    }
    return leaders;
  }

  /** Adds a point to a track, whose labels are asked for only if the track is not at hand. */
  private Track add(@Nullable Track known, Supplier<Map<String, String>> labels, Point point) {
    Track track = known != null && known.isIndexed() ? known : index.find(labels.get());
    // An answer for the same instant is a better one, and takes the earlier one's place.
    if (track == null || track.newestUs != point.timestampUs()) {
      track = extend(track, labels);
    }
    track.newestUs = point.timestampUs();
    track.deleted = false;
    page(track.newest).set(slot(track.newest), point);
    return track;
  }

  /** Gives the next place in the ring to a track. */
  private Track extend(@Nullable Track known, Supplier<Map<String, String>> labels) {
    if (count - oldest == capacity) {
      dropOldest();
    }
    long number = count++;
    if (number < capacity && slot(number) == 0) {
      pages.add(new Page());
    }
    Page page = page(number);
    Track track = known != null && known.isIndexed() ? known : index.add(labels.get());
    track.isRefreshed = track == known;
    page.tracks[slot(number)] = track;
    page.distancesBack[slot(number)] = track == known ? (int) (number - track.newest) : 0;
    track.newest = number;
    return track;
  }

  private void dropOldest() {
    if (oldest % capacity == 0) {
      long horizonUs = page(oldest).get(slot(oldest)).timestampUs();
      incompleteUntilUs.values().removeIf(untilUs -> untilUs < horizonUs);
    }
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
