package io.leeway.server.series;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the history's tracks by their labels, in a fixed number of bytes. When it is full, the
 * query that takes most loses its stalest track. So a server whose groups are new at every beat
 * costs other queries nothing, and costs its own query only the groups that have ended.
 */
final class TrackIndex {
  /** About what a track, or one of its labels, takes besides its characters. */
  private static final int ENTRY_BYTES = 140;

  /** A track keeps its points through so many changes of hands. */
  private static final int MOST_STRETCHES = 8;

  /** Some points of a track in one ring, by the number of the last, and those before them. */
  record Stretch(Ring ring, long newest, @Nullable Stretch earlier) {
    private @Nullable Stretch held(int most) {
      return most > 0 && ring.holds(newest)
          ? new Stretch(ring, newest, earlier == null ? null : earlier.held(most - 1))
          : null;
    }
  }

  /** What the index knows of a track. */
  static final class Track {
    /**
     * The rings of its newest point and of its next, which differ if its query has changed hands.
     */
    Ring ring;

    Ring nextRing;

    /** Its points from before it came to this ring. */
    @Nullable Stretch earlier;

    long newest;
    long newestUs;

    /** Whether it has had a point since it took its place among its query's tracks. */
    boolean isRefreshed;

    boolean deleted;

    /** For the track of a whole query, the tracks of its last answer. */
    Listed listed = Listed.NOTHING;

    /** Null once it has left the index, since its points may stay in the ring for longer. */
    private @Nullable TrackKey key;

    private @Nullable Share share;

    Track(Ring ring) {
      this.ring = ring;
      this.nextRing = ring;
    }

    Stretch points() {
      return new Stretch(ring, newest, earlier);
    }

    /** Turns to its next ring, in which it must be given a point at once. */
    void move() {
      earlier = points().held(MOST_STRETCHES);
      ring = nextRing;
    }

    Page newestPage() {
      return ring.page(newest);
    }

    boolean isIndexed() {
      return key != null;
    }

    /** Notes that its query's answers before an instant are no longer whole. */
    void loseUntil(long untilUs) {
      if (share != null) {
        share.wholeFromUs = Math.max(share.wholeFromUs, untilUs);
      }
    }
  }

  /**
   * The track of an answer, of one of its groups or of a leader, under the labels that the answer
   * gave it. The next answer mostly lists the same, whose labels then need not be spelt and looked
   * up again.
   */
  record Listed(
      Map<String, String> labels,
      @Nullable Track track,
      List<Listed> leaders,
      List<Listed> groups) {
    static final Listed NOTHING = new Listed(Map.of(), null, List.of(), List.of());

    /** Leaders seldom move further than this from beat to beat, and nor do groups. */
    private static final int REACH = 4;

    /** Returns the one with these labels, if it is near to a place. */
    static Listed near(List<Listed> all, int place, Map<String, String> labels) {
      for (int step = 0; step <= 2 * REACH; step++) {
        int index = place + (step % 2 == 0 ? step / 2 : -(step + 1) / 2);
        if (index >= 0 && index < all.size() && all.get(index).labels.equals(labels)) {
          return all.get(index);
        }
      }
      return NOTHING;
    }
  }

  /** One query's tracks, in the order in which they are considered for removal. */
  private static final class Share {
    final String query;
    final Map<TrackKey, Track> tracks = new LinkedHashMap<>();
    long bytes;
    long wholeFromUs = Long.MIN_VALUE;

    Share(String query) {
      this.query = query;
    }
  }

  private final Map<String, Share> byQuery = new HashMap<>();
  private final NavigableSet<Share> bySize =
      new TreeSet<>(
          Comparator.<Share>comparingLong(share -> share.bytes)
              .thenComparing(share -> share.query));
  private final BiConsumer<String, Track> onEvicted;
  private long bytesLeft;

  /** The listener is told of each track that must make room, with its query. */
  TrackIndex(long maxBytes, BiConsumer<String, Track> onEvicted) {
    this.onEvicted = onEvicted;
    this.bytesLeft = maxBytes;
  }

  List<Map<String, String>> labels() {
    return byQuery.values().stream()
        .flatMap(share -> share.tracks.keySet().stream())
        .map(TrackKey::labels)
        .toList();
  }

  Collection<Track> tracksOf(String query) {
    Share share = byQuery.get(query);
    return share == null ? List.of() : share.tracks.values();
  }

  long wholeFromUs(String query) {
    Share share = byQuery.get(query);
    return share == null ? Long.MAX_VALUE : share.wholeFromUs;
  }

  @Nullable Track find(Map<String, String> labels) {
    Share share = byQuery.get(Series.queryOf(labels));
    return share == null ? null : share.tracks.get(new TrackKey(labels));
  }

  /** Removes a track that is still needed, and tells the listener. */
  void evict(Track track) {
    if (track.share != null) {
      onEvicted.accept(track.share.query, track);
      remove(track);
    }
  }

  void remove(Track track) {
    TrackKey key = track.key;
    if (key != null) {
      Share share = requireNonNull(track.share);
      track.key = null;
      track.share = null;
      track.listed = Listed.NOTHING;
      share.tracks.remove(key);
      resize(share, -bytesOf(key));
    }
  }

  /** Adds a track that it lacks, as its query's freshest. */
  Track add(Map<String, String> labels, Ring ring) {
    TrackKey key = new TrackKey(labels);
    while (bytesLeft < bytesOf(key) && !bySize.isEmpty()) {
      evict(stalestOf(bySize.last()));
    }
    Track track = new Track(ring);
    track.key = key;
    Share share = byQuery.computeIfAbsent(Series.queryOf(key.labels()), Share::new);
    track.share = share;
    share.tracks.put(key, track);
    resize(share, bytesOf(key));
    return track;
  }

  /**
   * Tracks are reordered only here, since to do so at every point would keep the collector busy.
   */
  private static Track stalestOf(Share share) {
    Track first = share.tracks.values().iterator().next();
    while (first.isRefreshed) {
      first.isRefreshed = false;
      TrackKey key = requireNonNull(first.key);
      share.tracks.remove(key);
      share.tracks.put(key, first);
      first = share.tracks.values().iterator().next();
    }
    return first;
  }

  private void resize(Share share, long byBytes) {
    bySize.remove(share);
    share.bytes += byBytes;
    bytesLeft -= byBytes;
    if (share.tracks.isEmpty()) {
      byQuery.remove(share.query);
    } else {
      bySize.add(share);
    }
  }

  private static long bytesOf(TrackKey key) {
    long bytes = ENTRY_BYTES;
    for (Map.Entry<String, String> label : key.labels().entrySet()) {
      bytes +=
          ENTRY_BYTES + Character.BYTES * (label.getKey().length() + label.getValue().length());
    }
    return bytes;
  }
}
