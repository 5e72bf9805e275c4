package io.leeway.server.series;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the history's tracks by their labels, in a fixed number of bytes. When it is full, the
 * query that takes most loses its stalest track. So a server whose groups are new at every beat
 * costs other queries nothing, and costs its own query only the groups that have ended.
 */
final class TrackIndex {
  /** About what a track, or one of its labels, takes besides its characters. */
  private static final int ENTRY_BYTES = 140;

  /** What the index knows of a track. */
  static final class Track {
    long newest;
    long newestUs;
    boolean deleted;

    /** For the track of a whole query, those of the groups and leaders of its last answer. */
    List<Track> listed = List.of();

    /** Null once it has left the index, since its points may stay in the ring for longer. */
    private @Nullable TrackKey key;
  }

  /** One query's tracks, with the stalest first. */
  private static final class Share {
    final String query;
    final Map<TrackKey, Track> tracks = new LinkedHashMap<>();
    long bytes;

    Share(String query) {
      this.query = query;
    }
  }

  private final Map<String, Share> byQuery = new HashMap<>();
  private final NavigableSet<Share> bySize =
      new TreeSet<>(
          Comparator.<Share>comparingLong(share -> share.bytes)
              .thenComparing(share -> share.query));
  private long bytesLeft;

  TrackIndex(long maxBytes) {
    this.bytesLeft = maxBytes;
  }

  List<Map<String, String>> labels() {
    return byQuery.values().stream()
        .flatMap(share -> share.tracks.keySet().stream())
        .map(TrackKey::labels)
        .toList();
  }

  @Nullable Track find(Map<String, String> labels) {
    Share share = byQuery.get(Series.queryOf(labels));
    return share == null ? null : share.tracks.get(new TrackKey(labels));
  }

  /** Finds or adds a track that is about to get a point, which makes it its query's freshest. */
  Track refresh(Map<String, String> labels) {
    TrackKey key = new TrackKey(labels);
    Share share = byQuery.get(Series.queryOf(labels));
    Track track = share == null ? null : share.tracks.remove(key);
    if (share == null || track == null) {
      return add(key);
    }
    share.tracks.put(requireNonNull(track.key), track);
    return track;
  }

  void remove(Track track) {
    TrackKey key = track.key;
    if (key != null) {
      track.key = null;
      Share share = requireNonNull(byQuery.get(Series.queryOf(key.labels())));
      share.tracks.remove(key);
      resize(share, -bytesOf(key));
    }
  }

  private Track add(TrackKey key) {
    while (bytesLeft < bytesOf(key) && !bySize.isEmpty()) {
      remove(bySize.last().tracks.values().iterator().next());
    }
    Track track = new Track();
    track.key = key;
    Share share = byQuery.computeIfAbsent(Series.queryOf(key.labels()), Share::new);
    share.tracks.put(key, track);
    resize(share, bytesOf(key));
    return track;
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
