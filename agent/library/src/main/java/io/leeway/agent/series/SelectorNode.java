package io.leeway.agent.series;

import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leaf of the graph: a selector, or a function of its window. It has each feed's {@link
 * SelectedSeries} in turn.
 */
final class SelectorNode extends Node {
  /** A gauge whose present value is one of the node's series, which has this index. */
  record Gauge(String name, int index) {}

  private Selection selection;
  private final List<SelectedSeries> byFeed = new ArrayList<>(1);
  private boolean seriesChanged;
  private boolean keepsSpans;
  private @Nullable Gauge gauge;

  SelectorNode(Selection selection) {
    super(List.of());
    this.selection = selection;
  }

  void follow(Feed feed) {
    if (selection.mayFindAnyIn(feed.config())) {
      byFeed.add(new SelectedSeries(selection, feed));
      changed = true;
    }
  }

  /** Gives the series new labels of their server, unless those would select other series. */
  boolean tryToRelabel(Labels server) {
    if (!selection.isUnaffectedBy(server)) {
      return false;
    }
    selection = selection.withServer(server);
    byFeed.forEach(selected -> selected.relabel(selection));
    note(SelectedSeries.Change.SERIES);
    return true;
  }

  void take(Feed feed, Scrape scrape, ScrapeContext context) {
    for (SelectedSeries selected : byFeed) {
      if (selected.feed() == feed) {
        // An input that was in doubt may turn out to have no bearing, which is a change too.
        changed |= problem != null;
        note(selected.take(scrape, context, keepsSpans));
      }
    }
  }

  /** Fills what is new from the feeds' recordings, without waiting for their next scrapes. */
  void catchUp(long nowUs) {
    for (SelectedSeries selected : byFeed) {
      if (selected.canCatchUp(nowUs)) {
        note(SelectedSeries.Change.SERIES);
        selected.catchUp(keepsSpans);
      }
    }
  }

  /** Adds each feed that it follows, with its window if a recording could not fill that again. */
  void saveLongWindows(Map<Feed, List<SavedWindow>> windows) {
    for (SelectedSeries selected : byFeed) {
      selected.saveIfLong(windows.computeIfAbsent(selected.feed(), feed -> new ArrayList<>()));
    }
  }

  void onFailure(Feed feed) {
    changed |= byFeed.stream().anyMatch(selected -> selected.feed() == feed);
  }

  void forgetClosedFeeds(long nowUs) {
    if (byFeed.removeIf(selected -> selected.isOver(nowUs))) {
      note(SelectedSeries.Change.SERIES);
    }
  }

  @Nullable Gauge gauge() {
    return gauge;
  }

  @Override
  void keepSpans() {
    keepsSpans = true;
  }

  @Override
  boolean readsGauge() {
    return gauge != null;
  }

  @Override
  long cells() {
    long cells = super.cells();
    for (SelectedSeries selected : byFeed) {
      cells += selected.cells();
    }
    return cells;
  }

  @Override
  void bind() {
    setSeries(byFeed.stream().flatMap(it -> Arrays.stream(it.series())).toArray(Labels[]::new));
  }

  @Override
  void compute() {
    if (seriesChanged) {
      seriesChanged = false;
      bind();
    }
    boolean gaugeIsHidden =
        byFeed.size() > 1 && byFeed.stream().anyMatch(SelectedSeries::hidesGauge);
    values.clear();
    gauge = null;
    int at = 0;
    for (SelectedSeries selected : byFeed) {
      if (selected.isRelevant() && !(gaugeIsHidden && selected.feed().isOfGauges())) {
        dependOn(selected.problem(), selected.feed().freshUntilUs());
        values.copy(at, selected.values(), 0, selected.series().length);
        if (selected.isPresentValueOfGauge()) {
          gauge = new Gauge(selection.metric(), at);
        }
      } else if (selected.feed().config().gainsMetricsUnread()) {
        // That it lacks the metric is known only while it is being read.
        Feed feed = selected.feed();
        dependOn(feed.hasFailed() ? Unknown.INPUT_FAILED : null, feed.freshUntilUs());
      }
      at += selected.series().length;
    }
  }

  private void note(SelectedSeries.Change change) {
    changed |= change != SelectedSeries.Change.NONE;
    seriesChanged |= change == SelectedSeries.Change.SERIES;
  }
}
