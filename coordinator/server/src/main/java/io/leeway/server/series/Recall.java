package io.leeway.server.series;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Status;
import io.leeway.server.series.Row.Track;
import io.leeway.server.store.Spans;
import io.leeway.server.store.Spans.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinators gave for one read. Their rows may overlap, and this is the one place that
 * chooses among them.
 *
 * @param rows by query, in no order
 * @param unanswered the coordinators that did not reply, or could not read all that they have
 * @param exists whether a query is still registered
 */
public record Recall(
    SortedMap<String, List<Row>> rows, List<String> unanswered, Predicate<String> exists) {
  /** As in Prometheus, a query that has gone quiet shows as unavailable for this long. */
  public static final long LOOKBACK_US = 300_000_000;

  /** Of two answers for one instant, the better comes first. */
  private static final Comparator<Point> BY_MERIT =
      Comparator.comparing(Point::status)
          .thenComparing(Comparator.comparingLong(Point::revision).reversed())
          .thenComparing(point -> point.alert() == AlertState.UNKNOWN)
          .thenComparing(point -> point.actOn() == null)
          .thenComparing(point -> point.members() == 0)
          .thenComparingInt(Point::missing);

  /** A row that speaks for an instant, and the point of its whole answer. */
  record Shown(Row row, Point whole, boolean isExpired) {
    /** Returns a track's point at the instant, which says nothing if it has expired. */
    @Nullable Point of(Track track, long instantUs) {
      return isExpired ? track.points().get(0).asOf(instantUs) : track.at(instantUs);
    }
  }

  /** What is current comes first, then what is finer, whole, later and better. */
  private static final Comparator<Shown> BY_PREFERENCE =
      Comparator.comparing(Shown::isExpired)
          .thenComparing(shown -> shown.row.resolution())
          .thenComparingLong(shown -> shown.whole.summary() == null ? -shown.row.fromUs() : 0)
          .thenComparing(shown -> shown.row.isAbridged())
          .thenComparing(Shown::whole, BY_MERIT);

  /** Returns the row that speaks for each step, or null for a step that has none. */
  @Nullable Shown[] at(String query, Steps steps) {
    @Nullable Shown[] byStep = new Shown[steps.count()];
    boolean lingers = exists.test(query);
    for (Row row : rows.getOrDefault(query, List.of())) {
      for (Point whole : row.whole().points()) {
        offer(new Shown(row, whole, false), whole.timestampUs(), whole.expiresUs(), steps, byStep);
      }
      if (lingers && row.resolution() == Resolution.BEAT) {
        Shown expired = new Shown(row, row.whole().points().get(0), true);
        offer(expired, row.untilUs(), row.untilUs() + LOOKBACK_US, steps, byStep);
      }
    }
    return byStep;
  }

  private static void offer(
      Shown shown, long fromUs, long untilUs, Steps steps, @Nullable Shown[] byStep) {
    for (int step = steps.countBefore(fromUs); step < steps.countBefore(untilUs); step++) {
      Shown other = byStep[step];
      if (other == null || BY_PREFERENCE.compare(shown, other) < 0) {
        byStep[step] = shown;
      }
    }
  }

  /**
   * Returns one track's points, oldest first and one for each timestamp. A summary is given only
   * for the time that no better or finer point covers.
   *
   * @param isWhole whether the track is the whole answer's; otherwise the rows have just one more
   */
  public List<Point> points(String query, boolean isWhole) {
    Map<Resolution, List<Point>> found = new EnumMap<>(Resolution.class);
    for (Row row : rows.getOrDefault(query, List.of())) {
      List<Point> alike = found.computeIfAbsent(row.resolution(), first -> new ArrayList<>());
      row.tracks().stream()
          .filter(track -> track.name().isWhole() == isWhole)
          .forEach(track -> alike.addAll(track.points()));
    }
    List<Point> all = cutAroundBetter(found.values());
    all.sort(
        Comparator.comparingLong(Point::timestampUs)
            .thenComparing(point -> point.summary() != null)
            .thenComparingLong(point -> point.summary() == null ? 0 : -point.expiresUs())
            .thenComparing(BY_MERIT));
    List<Point> kept = new ArrayList<>();
    long coveredUntilUs = Long.MIN_VALUE;
    for (Point point : all) {
      boolean repeats =
          point.summary() != null
              ? point.expiresUs() <= coveredUntilUs
              : !kept.isEmpty() && kept.get(kept.size() - 1).timestampUs() == point.timestampUs();
      if (!repeats) {
        kept.add(point);
        coveredUntilUs = Math.max(coveredUntilUs, point.expiresUs());
      }
    }
    return kept;
  }

  /** One coordinator may have been cut off for an hour in which another answered well. */
  private static List<Point> cutAroundBetter(Collection<List<Point>> finestFirst) {
    List<Point> cut = new ArrayList<>();
    Spans free = Spans.of(Long.MIN_VALUE, Long.MAX_VALUE);
    for (Status status : Status.values()) {
      for (List<Point> points : finestFirst) {
        List<Span> taken = new ArrayList<>();
        for (Point point : points) {
          if (point.status() != status) {
            continue;
          } else if (point.summary() == null) {
            cut.add(point);
          } else {
            free.within(point.timestampUs(), point.expiresUs())
                .forEach(span -> cut.add(point.during(span.from(), span.until())));
          }
          taken.add(new Span(point.timestampUs(), point.expiresUs()));
        }
        free = free.without(taken);
      }
    }
    return cut;
  }
}
