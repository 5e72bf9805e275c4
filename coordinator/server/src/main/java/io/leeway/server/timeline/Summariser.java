package io.leeway.server.timeline;

import io.leeway.protocol.time.Timetable;
import io.leeway.server.series.Point;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.Row;
import io.leeway.server.series.Row.Track;
import io.leeway.server.series.TrackName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sums up one query's rows by the minute or the hour. Answers that are alike become one point, so a
 * single widened beat keeps its own time and interval, and spoils no others. Only short runs that
 * follow each other are mixed, which leaves a track that keeps changing with about one point.
 */
final class Summariser {
  /** A run is short if it is under one such part of the minute or hour. */
  private static final int PARTS_OF_SHORT_RUN = 4;

  /** A break in the record that is over one such part is never mixed away. */
  private static final int PARTS_OF_SHORT_BREAK = 60;

  private static final int MAX_UNLISTED = 16;

  /** Besides twice as many tracks as the largest of its rows has, a summary may have so many. */
  private static final int SPARE_TRACKS = 8;

  private static final class Runs {
    final List<Run> all = new ArrayList<>(1);
    boolean isRanking;
    int bestRank = Integer.MAX_VALUE;
    int worstRank;

    int answers() {
      return all.stream().mapToInt(Run::answers).sum();
    }
  }

  private final Resolution resolution;
  private final Consumer<Row> summaries;
  private final Map<TrackName, Runs> tracks = new LinkedHashMap<>();
  private final Set<Map<String, String>> unlisted = new LinkedHashSet<>();

  /** The first row of the summary that is being made. */
  private @Nullable Row first;

  /** The latest row, whose end is not known until the next comes. */
  private @Nullable Row pending;

  private boolean isAbridged;
  private int mostTracks;

  Summariser(Resolution resolution, Consumer<Row> summaries) {
    this.resolution = resolution;
    this.summaries = summaries;
  }

  /** Rows must come in order of time. One takes the place of another that starts with it. */
  void add(Row row) {
    if (pending != null && row.fromUs() < pending.fromUs()) {
      finish();
    } else if (pending != null && row.fromUs() > pending.fromUs()) {
      fold(pending, row.fromUs() <= pending.untilUs() ? row.fromUs() : endOfLast(pending));
    }
    pending = row;
  }

  void finish() {
    if (pending != null) {
      fold(pending, endOfLast(pending));
      pending = null;
    }
    emit();
  }

  /** An answer expires after the next beat, of which a summary that ends with it says nothing. */
  private static long endOfLast(Row row) {
    return row.resolution() == Resolution.BEAT
        ? Math.max(row.fromUs() + 1, row.untilUs() - Timetable.PREVIOUS_EXPIRY_US)
        : Long.MAX_VALUE;
  }

  private void fold(Row row, long endUs) {
    if (first != null
        && (first.fromUs() / resolution.spanUs() != row.fromUs() / resolution.spanUs()
            || first.revision() != row.revision()
            || !first.history().equals(row.history()))) {
      emit();
    }
    first = first == null ? row : first;
    isAbridged |= row.isAbridged();
    mostTracks = Math.max(mostTracks, row.tracks().size());
    if (unlisted.size() <= MAX_UNLISTED) {
      row.unlisted().stream().limit(MAX_UNLISTED + 1).forEach(unlisted::add);
    }
    for (Track track : row.tracks()) {
      Runs runs = tracks.computeIfAbsent(track.name(), name -> new Runs());
      runs.isRanking |= track.isRanking();
      runs.bestRank = Math.min(runs.bestRank, track.bestRank());
      runs.worstRank = Math.max(runs.worstRank, track.worstRank());
      for (Point point : track.points()) {
        if (point.timestampUs() < endUs) {
          extend(runs.all, new Run(point, endUs));
        }
      }
    }
    if (tracks.size() > 2 * maxTracks()) {
      dropRarest();
    }
  }

  private static void extend(List<Run> runs, Run next) {
    if (!runs.isEmpty() && runs.get(runs.size() - 1).goesOnIn(next)) {
      runs.get(runs.size() - 1).add(next);
    } else {
      runs.add(next);
    }
  }

  private int maxTracks() {
    return 2 * mostTracks + SPARE_TRACKS;
  }

  /** The whole answer's track is in every row and came first, so it always stays. */
  private void dropRarest() {
    List<TrackName> rarest =
        tracks.entrySet().stream()
            .sorted(Comparator.comparingInt(track -> -track.getValue().answers()))
            .skip(maxTracks())
            .map(Map.Entry::getKey)
            .toList();
    rarest.forEach(tracks::remove);
    isAbridged = true;
  }

  private void emit() {
    if (first == null) {
      return;
    } else if (tracks.size() > maxTracks()) {
      dropRarest();
    }
    List<Track> all = new ArrayList<>(tracks.size());
    tracks.forEach(
        (name, runs) -> {
          if (!runs.all.isEmpty()) {
            List<Point> points = pointsOf(runs.all, name.isWhole());
            all.add(new Track(name, points, runs.isRanking, runs.bestRank, runs.worstRank));
          }
        });
    List<Map<String, String>> lacking =
        unlisted.size() > MAX_UNLISTED ? List.of(Map.of()) : List.copyOf(unlisted);
    summaries.accept(new Row(first.query(), first.history(), resolution, all, lacking, isAbridged));
    tracks.clear();
    unlisted.clear();
    first = null;
    isAbridged = false;
    mostTracks = 0;
  }

  private List<Point> pointsOf(List<Run> runs, boolean isWhole) {
    long shortUs = resolution.spanUs() / PARTS_OF_SHORT_RUN;
    long shortBreakUs = isWhole ? resolution.spanUs() / PARTS_OF_SHORT_BREAK : shortUs;
    List<Run> kept = new ArrayList<>(1);
    boolean followsShort = false;
    for (Run run : runs) {
      boolean isShort = run.untilUs - run.fromUs < shortUs;
      if (isShort
          && followsShort
          && run.fromUs - kept.get(kept.size() - 1).untilUs <= shortBreakUs) {
        kept.get(kept.size() - 1).add(run);
      } else {
        kept.add(run);
      }
      followsShort = isShort;
    }
    return kept.stream().map(Run::toPoint).toList();
  }
}
