package io.leeway.server.series;

import static io.leeway.server.series.Ring.slot;
import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.server.series.TrackIndex.Listed;
import io.leeway.server.series.TrackIndex.Stretch;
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
 * <p>The tracks of a token's queries share one ring, in order of arrival, and each point links back
 * to the one before it on its track. So nothing is moved when queries come and go: the more a token
 * has, the less far back they reach.
 */
public final class History implements AnswerListener {
  /** Is shown a point, which says nothing from {@code endUs} on, and returns whether to go on. */
  interface Visitor {
    boolean visit(Point point, long endUs);
  }

  private final RecentRankings rankings = new RecentRankings();
  private final Rings rings;
  private final TrackIndex index;

  /** By query, the token that it is charged to. */
  private final Map<String, String> owners = new HashMap<>();

  /** By query, the time until which some of its tracks have been evicted. */
  private final Map<String, Long> incompleteUntilUs = new HashMap<>();

  private final UnlistedSpans unlisted = new UnlistedSpans();

  private long newestUs;

  /** Takes the memory as it is needed. The index of tracks may take as much again. */
  public History(long maxBytes) {
    long pageCount = Math.max(1, maxBytes / (Page.POINTS * Page.BYTES_PER_POINT));
    int capacity = Math.toIntExact(pageCount * Page.POINTS);
    rings = new Rings((int) pageCount, this::onDropped);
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
  public synchronized void onCharged(String query, String owner) {
    if (!owner.equals(owners.put(query, owner))) {
      index.tracksOf(query).forEach(track -> track.nextRing = rings.of(owner));
    }
  }

  @Override
  public synchronized void onDeleted(String query) {
    owners.remove(query);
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

  /** Returns the instant before which a query's answers have lost some of their series to age. */
  synchronized long wholeFromUs(String query) {
    return index.wholeFromUs(query);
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
    incompleteUntilUs.merge(query, endOf(track), Math::max);
  }

  /** Returns the instant from which a track's last point says nothing. */
  private static long endOf(Track track) {
    Page page = track.newestPage();
    return Math.min(page.endUs(slot(track.newest)), page.get(slot(track.newest)).expiresUs());
  }

  synchronized boolean isDeleted(Map<String, String> labels) {
    Track track = index.find(Series.trackOf(Series.queryOf(labels)));
    return track == null || track.deleted;
  }

  /** Shows a track's points, newest first, for as long as the visitor returns true. */
  synchronized void walkBack(Map<String, String> labels, Visitor visitor) {
    Track track = index.find(labels);
    Stretch stretch = track == null ? null : track.points();
    while (stretch != null && walkToStartOf(stretch, visitor)) {
      stretch = stretch.earlier();
    }
  }

  /** Returns false if the visitor has had enough, or the stretch has lost its first points. */
  private static boolean walkToStartOf(Stretch stretch, Visitor visitor) {
    long number = stretch.newest();
    while (stretch.ring().holds(number)) {
      Page page = stretch.ring().page(number);
      if (!visitor.visit(page.get(slot(number)), page.endUs(slot(number)))) {
        return false;
      }
      int distance = page.distancesBack[slot(number)];
      if (distance == 0) {
        return true;
      }
      number -= distance;
    }
    return false;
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
        Track track = requireNonNull(part.track());
        if (track.ring.holds(track.newest)) {
          track.newestPage().end(slot(track.newest), atUs);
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
      track = extend(track, labels, point.timestampUs());
    }
    track.newestUs = point.timestampUs();
    track.deleted = false;
    track.newestPage().set(slot(track.newest), point);
    return track;
  }

  /** Gives a track the next place in its ring, for a point of this instant. */
  private Track extend(@Nullable Track known, Supplier<Map<String, String>> labels, long atUs) {
    Ring ring =
        known != null
            ? known.nextRing
            : rings.of(owners.getOrDefault(Series.queryOf(labels.get()), ""));
    if (ring.needsPage()) {
      long horizonUs = rings.oldestUs();
      incompleteUntilUs.values().removeIf(untilUs -> untilUs < horizonUs);
      rings.supply(ring, atUs);
    }
    long number = ring.next();
    Page page = ring.page(number);
    Track track = known != null && known.isIndexed() ? known : index.add(labels.get(), ring);
    track.isRefreshed = track == known;
    page.tracks[slot(number)] = track;
    boolean goesOn = track == known && track.ring == ring;
    page.distancesBack[slot(number)] = goesOn ? (int) (number - track.newest) : 0;
    if (track.ring != ring) {
      track.move();
    }
    track.newest = number;
    return track;
  }

  private void onDropped(Track track, Ring ring, long number) {
    long endUs = ring.page(number).endUs(slot(number));
    if (endUs != Long.MAX_VALUE) {
      track.loseUntil(Math.min(endUs, newestUs));
    }
    if (track.ring != ring || track.newest != number) {
      return;
    }
    if (endOf(track) > newestUs) {
      index.evict(track);
    } else {
      track.loseUntil(endOf(track));
      index.remove(track);
    }
  }
}
