package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One feed's recent scrapes, compressed without loss. A new window is filled by playing them to it,
 * so it holds just what it would if its query had been put that much earlier.
 */
public final class Recording {
  /** A window of 15 minutes needs a sample from before its start. */
  public static final long KEPT_US = 16 * 60_000_000L;

  /** This is enough for the shortest interval at which the daemon reads. */
  private static final int MOST_SCRAPES = 10_240;

  private static final Track NO_TRACK = new Track("", 0);

  /** The same tracks twice: for any thread to look up, and for each scrape to walk. */
  private final Map<String, Track> byMetric = new ConcurrentHashMap<>();

  private final List<Track> tracks = new ArrayList<>(0);
  private final Timeline timeline;

  /** The windows of an earlier run that no expression has asked for yet. */
  private final List<SavedWindow> windows = new ArrayList<>(0);

  /** From this scrape on, a metric without a track has had no series. */
  private long othersKnownFrom;

  private long weight;

  /** Only the thread that records changes this, after the series that it stands for. */
  private volatile long editionOfSeries;

  Recording() {
    this(new Timeline(), 0);
  }

  private Recording(Timeline timeline, long othersKnownFrom) {
    this.timeline = timeline;
    this.othersKnownFrom = othersKnownFrom;
  }

  static Recording read(WireReader in, Iterator<byte[]> parts, Feed feed) {
    Recording recording = new Recording(Timeline.read(in, feed), in.unsigned());
    in.list(one -> Track.read(one, parts)).forEach(recording::keep);
    recording.windows.addAll(in.list(one -> SavedWindow.read(one, parts)));
    return recording;
  }

  /** Writes itself, with the windows that it could not fill again. */
  void write(WireWriter out, List<byte[]> parts, List<SavedWindow> longWindows) {
    timeline.write(out);
    out.unsigned(othersKnownFrom).list(tracks, (track, to) -> track.write(to, parts));
    List<SavedWindow> all = Stream.concat(longWindows.stream(), windows.stream()).toList();
    out.list(all, (window, to) -> window.write(to, parts));
  }

  /** Hands over a window of an earlier run, if every scrape since is recorded. */
  public @Nullable SavedWindow takeWindow(Supplier<String> savedName) {
    forgetStrandedWindows();
    String text = windows.isEmpty() ? "" : savedName.get();
    for (int i = 0; i < windows.size(); i++) {
      if (windows.get(i).leaf().equals(text)) {
        return windows.remove(i);
      }
    }
    return null;
  }

  public boolean hasSavedWindows() {
    return !windows.isEmpty();
  }

  /** Returns whether it holds anything of a metric. */
  boolean has(String metric) {
    return byMetric.containsKey(metric)
        || windows.stream().anyMatch(it -> it.metric().equals(metric));
  }

  private void forgetStrandedWindows() {
    windows.removeIf(window -> window.needed() < knownFrom(window.metric()));
  }

  private void keep(Track track) {
    tracks.add(track);
    byMetric.put(track.metric(), track);
    weight += track.weight();
  }

  /**
   * Shortens the largest tracks of some recordings until they all fit in so many bytes. If their
   * metrics' names alone take more, the largest recording starts again.
   */
  public static void fit(List<Recording> recordings, long mostBytes) {
    record Owned(Recording owner, Track track) {}
    PriorityQueue<Owned> largest =
        new PriorityQueue<>(Comparator.comparingLong(it -> -it.track().weight()));
    recordings.forEach(one -> one.tracks.forEach(track -> largest.add(new Owned(one, track))));
    long excess = recordings.stream().mapToLong(Recording::weight).sum() - mostBytes;
    while (excess > 0 && !largest.isEmpty()) {
      Owned it = largest.remove();
      long before = it.track().weight();
      if (it.track().shorten(it.owner().next())) {
        excess -= before - it.track().weight();
        it.owner().weight -= before - it.track().weight();
        largest.add(it);
      }
    }
    if (excess > 0) {
      Collections.max(recordings, Comparator.comparingLong(Recording::weight)).startAgain();
    }
  }

  long prefetch() {
    long sum = 0;
    for (int i = 0; i < tracks.size(); i++) {
      sum += tracks.get(i).prefetch();
    }
    return sum;
  }

  void add(Scrape scrape, ScrapeContext context) {
    long number = next();
    if (context.atUs() <= timeline.lastAtUs()) {
      startAgain();
    }
    timeline.add(context);
    if (number % Timeline.SCRAPES_PER_CHUNK == 0) {
      timeline.expire(context.atUs() - KEPT_US, MOST_SCRAPES);
      tracks.removeIf(it -> it.expire(timeline.first()) && byMetric.remove(it.metric(), it));
      forgetStrandedWindows();
    }
    weight = 0;
    int listed = 0;
    boolean hasOtherSeries = false;
    boolean mayAnyBeOld = !scrape.mayBeOld().isEmpty();
    for (Track track : tracks) {
      Family family = scrape.metrics().get(track.metric());
      listed += family == null ? 0 : 1;
      boolean mayBeOld = mayAnyBeOld && scrape.mayBeOld().contains(track.metric());
      hasOtherSeries |= track.add(number, family == null ? scrape.others() : family, mayBeOld);
      weight += track.weight();
    }
    if (listed < scrape.metrics().size()) {
      addNewMetrics(number, scrape);
      hasOtherSeries = true;
    }
    if (hasOtherSeries) {
      editionOfSeries = number + 1;
    }
    if (scrape.others().problem() != null) {
      othersKnownFrom = number + 1;
    }
  }

  /** Returns the number that the next scrape will have. */
  public long next() {
    return timeline.next();
  }

  /** Returns about how many bytes it keeps in memory. */
  public long weight() {
    return weight;
  }

  /** Returns a metric's present series. Any thread may call. */
  public List<Labels> seriesOf(String metric) {
    Track track = byMetric.get(metric);
    return track == null ? List.of() : track.series();
  }

  /** Returns a number that changes when some metric has come to have other series. */
  long editionOfSeries() {
    return editionOfSeries;
  }

  /** Returns the number from which it has all that the scrapes said of a metric. */
  public long knownFrom(String metric) {
    Track track = byMetric.get(metric);
    return Math.max(timeline.first(), track == null ? othersKnownFrom : track.knownFrom());
  }

  /**
   * Returns the scrape with which a window must begin if it is to look back so far, and to know
   * each series that may come back after so long an absence.
   */
  public long startFor(String metric, long reachUs, long absenceUs, Feed feed, WorkBudget budget) {
    long start = startFor(metric, reachUs, feed);
    Track track = byMetric.get(metric);
    long earliest = reachUs == 0 ? start : startFor(metric, reachUs + absenceUs, feed);
    return earliest == start || track == null
        ? start
        : track.startBeforeAbsences(earliest, start, budget);
  }

  private long startFor(String metric, long reachUs, Feed feed) {
    long start =
        timeline.lastUntil(
            timeline.lastAtUs() - Math.min(reachUs, KEPT_US), knownFrom(metric), feed);
    return start < next() && ageUs(start, feed) > KEPT_US ? start + 1 : start;
  }

  /** Returns whether a new window that looks back so far would be filled. */
  public boolean reaches(String metric, long reachUs, Feed feed) {
    long start = startFor(metric, reachUs, feed);
    return start < next() && ageUs(start, feed) >= reachUs;
  }

  /**
   * Plays one metric's scrapes, from a number that is {@linkplain #knownFrom known}, until the
   * listener returns false.
   */
  public void play(
      String metric,
      String creationMetric,
      long from,
      Feed feed,
      BiPredicate<Scrape, ScrapeContext> listener) {
    Track.Cursor samples = cursorOf(metric);
    Track.Cursor creations = cursorOf(creationMetric);
    List<ScrapeContext> times = List.of();
    for (long number = from; number < next(); number++) {
      int index = (int) (number % Timeline.SCRAPES_PER_CHUNK);
      times = times.isEmpty() || index == 0 ? timeline.chunkOf(number, feed) : times;
      Map<String, Family> families =
          Map.of(metric, samples.read(number), creationMetric, creations.read(number));
      Set<String> mayBeOld = samples.mayBeOld() ? Set.of(metric) : Set.of();
      if (!listener.test(new Scrape(families, Family.NONE, mayBeOld), times.get(index))) {
        return;
      }
    }
  }

  private long ageUs(long number, Feed feed) {
    int index = (int) (number % Timeline.SCRAPES_PER_CHUNK);
    return timeline.lastAtUs() - timeline.chunkOf(number, feed).get(index).atUs();
  }

  private Track.Cursor cursorOf(String metric) {
    return byMetric.getOrDefault(metric, NO_TRACK).new Cursor();
  }

  private void addNewMetrics(long number, Scrape scrape) {
    for (String metric : scrape.metrics().keySet()) {
      if (!byMetric.containsKey(metric)) {
        Track track = new Track(metric, othersKnownFrom);
        track.add(number, scrape.family(metric), scrape.mayBeOld().contains(metric));
        keep(track);
      }
    }
  }

  public void startAgain() {
    tracks.clear();
    byMetric.clear();
    othersKnownFrom = next();
    weight = 0;
  }
}
