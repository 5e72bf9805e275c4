package io.leeway.server.timeline;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leeway.server.store.Entry;
import io.leeway.server.store.Spans;
import io.leeway.server.store.Spans.Span;
import io.leeway.server.timeline.Timeline.Transitions;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Makes one list of what the coordinators have recorded of a span. A coordinator records a query's
 * state whenever it begins to answer it, which is a transition only if the state before was
 * another. So the list needs each query's last record from before it, too.
 */
final class TransitionReader {
  /** This many entries fit in a peer's reply. */
  private static final int MOST_ENTRIES = 40_004;

  private static final int GROWTH = 16;

  /** A query that changes often is found within this time, so its older records are not read. */
  private static final long NEAR_US = Kind.TRANSITIONS.periodUs;

  /** The coordinators' disks. Each gives its parcel under its id. */
  interface Disks {
    CompletableFuture<Map<String, Parcel>> find(TransitionSearch search);

    CompletableFuture<Map<String, Parcel>> find(RecordSearch search);

    /** Leaves out those of another cluster. */
    List<Transition> decode(Stream<Entry> entries);
  }

  private final Disks disks;
  private final List<String> queries;
  private final long fromUs;
  private final long untilUs;
  private final int limit;

  /** The steps of a read follow one another, so no two threads use it at once. */
  private final Set<String> unanswered = new TreeSet<>();

  TransitionReader(Disks disks, Set<String> queries, long fromUs, long untilUs, int limit) {
    this.disks = disks;
    this.queries = List.copyOf(queries);
    this.fromUs = fromUs;
    this.untilUs = untilUs;
    this.limit = limit;
  }

  /** Takes the instant before which every answer has had the time to be recorded. */
  CompletableFuture<Transitions> read(long dueUs) {
    // Most are stored twice, and several coordinators may have seen the same.
    return latest(4 * limit + 4).thenCompose(found -> withGaps(found, dueUs));
  }

  private CompletableFuture<Transitions> latest(int each) {
    return disks
        .find(new TransitionSearch(queries, fromUs, untilUs, each, /* isOfEach= */ false))
        .thenCompose(
            replies -> {
              long wholeFromUs = wholeFrom(replies, each);
              long floorUs = Math.max(fromUs, wholeFromUs);
              List<Transition> recorded =
                  disks.decode(entriesIn(replies).filter(entry -> entry.fromUs() >= floorUs));
              return changesAmong(recorded, floorUs)
                  .thenCompose(all -> orMore(all, wholeFromUs != Long.MIN_VALUE, each));
            });
  }

  /** Records that are no changes may have taken the room of those that are. */
  private CompletableFuture<Transitions> orMore(List<Transition> all, boolean isPartial, int each) {
    if (isPartial && all.size() < limit && each < MOST_ENTRIES) {
      return latest(Math.min(MOST_ENTRIES, GROWTH * each));
    }
    List<Transition> last = all.subList(Math.max(0, all.size() - limit), all.size());
    return completedFuture(
        new Transitions(last, isPartial || all.size() > limit, List.of(), List.of()));
  }

  /**
   * A coordinator that gave all that it was allowed may have more of its first instant, and from
   * before it. A part of an instant would make the changes after it look like repeats.
   */
  private static long wholeFrom(Map<String, Parcel> replies, int each) {
    return replies.values().stream()
        .filter(reply -> reply.entries().size() >= each)
        .map(reply -> reply.entries().stream().mapToLong(Entry::fromUs).summaryStatistics())
        .mapToLong(times -> times.getMin() + (fillsAnyReply(times) ? 0 : 1))
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** An instant that has more entries than any reply holds can be listed only in part. */
  private static boolean fillsAnyReply(LongSummaryStatistics times) {
    return times.getCount() >= MOST_ENTRIES && times.getMin() == times.getMax();
  }

  private CompletableFuture<List<Transition>> changesAmong(List<Transition> some, long floorUs) {
    List<Transition> all = new ArrayList<>(some);
    Set<String> unplaced = new TreeSet<>();
    some.forEach(one -> unplaced.add(one.query()));
    long nearUs = Math.max(0, floorUs - NEAR_US);
    return addLast(unplaced, nearUs, floorUs, all)
        .thenCompose(near -> addLast(unplaced, 0, nearUs, all))
        .thenApply(
            far ->
                Transition.merge(all).stream()
                    .filter(one -> one.timestampUs() >= floorUs)
                    .toList());
  }

  /**
   * Adds the last records that some queries have in a span, and strikes out those that have any. A
   * coordinator that cannot read them is not named, since the list lacks nothing for that.
   */
  private CompletableFuture<Void> addLast(
      Set<String> unplaced, long startUs, long endUs, List<Transition> all) {
    if (unplaced.isEmpty() || startUs >= endUs) {
      return CompletableFuture.allOf();
    }
    return disks
        .find(TransitionSearch.lastOfEach(unplaced, startUs, endUs))
        .thenAccept(
            replies -> {
              for (Transition earlier :
                  disks.decode(
                      replies.values().stream().flatMap(reply -> reply.entries().stream()))) {
                all.add(earlier);
                unplaced.remove(earlier.query());
              }
            });
  }

  /** A list that is cut has gaps only from its first transition on. */
  private CompletableFuture<Transitions> withGaps(Transitions found, long dueUs) {
    boolean startsLate = found.isCut() && !found.all().isEmpty();
    long startUs = startsLate ? found.all().get(0).timestampUs() : fromUs;
    Spans wanted = Spans.of(startUs, Math.max(startUs, Math.min(untilUs, dueUs)));
    return disks
        .find(new RecordSearch(queries, wanted))
        .thenApply(
            replies -> {
              List<Span> recorded =
                  entriesIn(replies).map(one -> new Span(one.fromUs(), one.untilUs())).toList();
              return new Transitions(
                  found.all(),
                  found.isCut(),
                  wanted.without(recorded).all(),
                  List.copyOf(unanswered));
            });
  }

  /** Notes those that did not give all that they have. */
  private Stream<Entry> entriesIn(Map<String, Parcel> replies) {
    unanswered.addAll(Timeline.unansweredIn(replies));
    return replies.values().stream().flatMap(reply -> reply.entries().stream());
  }
}
