package io.leeway.agent.series.graph;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Recording;
import io.leeway.agent.series.SeriesTests;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.agent.series.window.Checkpoints;
import io.leeway.protocol.expression.WindowCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The expressions that have no nodes yet, because their inputs are too new for their rates to have
 * a value. They are set up a block at a time, in scrapes that have nothing else to set up, and
 * their windows are then filled from the recordings. So no result comes later for it, and an
 * input's first scrape does not pay for all.
 */
final class Backlog {
  /** Each scrape that an expression waits for must be played to it, so none waits for more. */
  private static final int MOST_SCRAPES = 16;

  /** A recording that is larger than this might be shortened before it is played. */
  private static final long MOST_RECORDED_BYTES = SeriesLimits.RECORDED_BYTES / 16;

  /** Each of these will be a block, and the shortest windows are first. */
  private final List<List<Root>> groups = new ArrayList<>(0);

  /** Whether the present scrape has already found that they all may wait. */
  private boolean isJustChecked;

  boolean isEmpty() {
    return groups.isEmpty();
  }

  /** Empties it, and returns what it held. */
  List<Root> takeAll() {
    return takeFirst(groups.size());
  }

  /** Returns the expressions that a quiet scrape is to set up. */
  List<Root> takeNext() {
    return takeFirst(1 + groups.size() / MOST_SCRAPES);
  }

  /** Keeps those of some expressions that may wait, and returns the others. It must be empty. */
  List<Root> keepPatient(List<Root> roots, Block[] blocks, Graph graph) {
    List<Root> due = new ArrayList<>();
    for (List<Root> group : Block.groupsOf(roots)) {
      if (mayWait(group, graph) && !Block.overlap(blocks, group)) {
        groups.add(group);
      } else {
        due.addAll(group);
      }
    }
    groups.sort(Comparator.comparingLong(group -> group.get(0).strands().get(0).reachUs()));
    isJustChecked = !groups.isEmpty();
    return due;
  }

  /** Returns the expressions that may wait no longer. Each scrape calls it, unless it is empty. */
  List<Root> takeOverdue(Graph graph) {
    List<Root> due = new ArrayList<>(0);
    groups.removeIf(group -> !isJustChecked && !mayWait(group, graph) && due.addAll(group));
    isJustChecked = false;
    return due;
  }

  /** Gives each expression that has just begun to wait the result that its nodes would. */
  void logResults() {
    groups.forEach(group -> group.forEach(Root::logWaiting));
  }

  private List<Root> takeFirst(int count) {
    List<Root> taken = new ArrayList<>();
    groups.subList(0, count).forEach(taken::addAll);
    groups.subList(0, count).clear();
    return taken;
  }

  private static boolean mayWait(List<Root> group, Graph graph) {
    Predicate<LeafPlan> test = leaf -> mayWait(leaf, graph);
    for (Root root : group) {
      if (!root.readsOnly(test)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a leaf would only say that it is filling, now and at the next scrape. */
  private static boolean mayWait(LeafPlan leaf, Graph graph) {
    if (!(leaf.expression instanceof WindowCall call && call.function() == WindowCall.Function.RATE)
        || leaf.reachUs > leaf.windowUs
        || leaf.hasMarks()
        || graph.hasClosedFeeds()) {
      return false;
    }
    boolean isRead = false;
    for (Feed feed : graph.feeds()) {
      if (feed.mayHave(leaf.metric)) {
        if (!isTooNewFor(leaf, feed, graph.server())) {
          return false;
        }
        isRead = true;
      }
    }
    return isRead;
  }

  private static boolean isTooNewFor(LeafPlan leaf, Feed feed, Labels server) {
    Recording recording = feed.recording();
    long filledUs = leaf.windowUs - leaf.windowUs / Checkpoints.STEPS;
    return recording != null
        && feed.scrapes() < MOST_SCRAPES
        && recording.next() == feed.scrapes()
        && recording.weight() < MOST_RECORDED_BYTES
        && recording.knownFrom(leaf.metric) == 0
        && !recording.seriesOf(leaf.metric).isEmpty()
        && !(feed.hasFailed() || feed.isOfGauges() || feed.hasSenders())
        && feed.sampledForUs() + feed.maxAgeUs() / 2 < filledUs
        && SeriesTests.mayFindAny(leaf.selector, feed.config().originOn(server));
  }
}
