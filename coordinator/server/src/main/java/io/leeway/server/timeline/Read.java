package io.leeway.server.timeline;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.series.Point;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.Row;
import io.leeway.server.series.Steps;
import io.leeway.server.series.TrackFilter;
import io.leeway.server.store.Spans;
import io.leeway.server.store.Spans.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Asks for the rows that speak for some instants. Those are numbered in steps from the first, and a
 * read of a whole span has a step of one microsecond. It shrinks as rows are found, so that the
 * disk is asked only for what memory lacks, and a peer only for what the disk lacks.
 *
 * @param queries their ids, or none for all that the filter may pass
 * @param finest finer rows are summed up to this, and coarser ones stand in where there are none
 * @param lingers whether a row that has expired is wanted too, for the steps just after it
 * @param left the steps that are still wanted, of each query for which some rows have been found
 */
public record Read(
    List<String> queries,
    TrackFilter filter,
    Resolution finest,
    long firstUs,
    long stepUs,
    long steps,
    boolean lingers,
    Map<String, Spans> left) {

  /** Asks for what was current at each step. */
  public static Read at(Set<String> queries, TrackFilter filter, Steps steps) {
    return new Read(
        List.copyOf(queries),
        filter,
        Resolution.BEAT,
        steps.startUs(),
        steps.stepUs(),
        steps.count(),
        /* lingers= */ true,
        Map.of());
  }

  /** Asks for all that was current from one instant until before another. */
  public static Read between(
      String query, TrackFilter filter, Resolution finest, long fromUs, long untilUs) {
    long steps = Math.max(0, untilUs - fromUs);
    return new Read(
        List.of(query), filter, finest, fromUs, 1, steps, /* lingers= */ false, Map.of());
  }

  Spans wantedOf(String query) {
    Spans some = left.get(query);
    return some == null ? Spans.of(0, steps) : some;
  }

  boolean wants(Spans wanted, long fromUs, long untilUs) {
    return wanted.intersects(stepsBefore(fromUs), stepsBefore(untilUs));
  }

  boolean isSatisfied() {
    return !queries.isEmpty() && queries.stream().allMatch(query -> wantedOf(query).isEmpty());
  }

  /** Returns the steps that are still wanted once some rows have been found. */
  Spans without(Spans wanted, Collection<Row> rows) {
    return without(wanted, rows, (row, point) -> true);
  }

  /** Returns what is still wanted once some rows have been found. */
  Read without(Map<String, List<Row>> found) {
    return without(found, (row, point) -> true);
  }

  /**
   * Returns what the peers are to be asked. They may have finer rows than those that were found, or
   * usable answers from a time when this coordinator was cut off.
   */
  Read forPeers(Map<String, List<Row>> found, long nowUs) {
    return without(
        found,
        (row, point) ->
            point.actOn() != null
                && point.alert() != AlertState.UNKNOWN
                && isFinestKept(row, nowUs));
  }

  private Read without(Map<String, List<Row>> found, BiPredicate<Row, Point> suffices) {
    Map<String, Spans> rest = new TreeMap<>(left);
    found.forEach((query, rows) -> rest.put(query, without(wantedOf(query), rows, suffices)));
    return new Read(queries, filter, finest, firstUs, stepUs, steps, lingers, rest);
  }

  private Spans without(Spans wanted, Collection<Row> rows, BiPredicate<Row, Point> suffices) {
    List<Span> covered = new ArrayList<>();
    for (Row row : rows) {
      for (Point point : row.whole().points()) {
        if (suffices.test(row, point)) {
          covered.add(new Span(stepsBefore(point.timestampUs()), stepsBefore(point.expiresUs())));
        }
      }
    }
    return wanted.without(covered);
  }

  private boolean isFinestKept(Row row, long nowUs) {
    int level = row.resolution().ordinal();
    return level <= finest.ordinal()
        || row.fromUs() < nowUs - Resolution.values()[level - 1].keptUs();
  }

  private long stepsBefore(long atUs) {
    return atUs <= firstUs ? 0 : (atUs - firstUs - 1) / stepUs + 1;
  }

  void write(WireWriter out) {
    filter.write(out.texts(queries));
    out.choice(finest).signed(firstUs).unsigned(stepUs).unsigned(steps).flag(lingers);
    out.list(left.entrySet(), (one, to) -> one.getValue().write(to.text(one.getKey())));
  }

  static Read read(WireReader in) {
    return new Read(
        in.texts(),
        TrackFilter.read(in),
        in.choice(Resolution.values()),
        in.signed(),
        in.unsigned(),
        in.unsigned(),
        in.flag(),
        readLeft(in));
  }

  private static Map<String, Spans> readLeft(WireReader in) {
    Map<String, Spans> left = new TreeMap<>();
    for (int count = in.length(); count > 0; count--) {
      left.put(in.text(), Spans.read(in));
    }
    return left;
  }
}
