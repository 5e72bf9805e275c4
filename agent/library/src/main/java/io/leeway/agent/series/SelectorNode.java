package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.protocol.expression.ServerExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A leaf of the graph: a selector, or a function of its window. It has each feed's {@link
 * SelectedSeries} in turn.
 */
final class SelectorNode extends Node {
  private final Selection selection;
  private final List<SelectedSeries> byFeed = new ArrayList<>(1);

  /** The parts of the expressions that it is in, all of which work on its series. */
  private int dependents;

  private boolean seriesChanged;

  SelectorNode(Selection selection) {
    super(List.of());
    this.selection = selection;
  }

  ServerExpression expression() {
    return selection.expression();
  }

  void follow(Feed feed) {
    if (selection.mayFindAnyIn(feed.config())) {
      byFeed.add(new SelectedSeries(selection, feed));
      changed = true;
    }
  }

  void forget(Feed feed) {
    if (byFeed.removeIf(selected -> selected.feed() == feed)) {
      note(SelectedSeries.Change.SERIES);
    }
  }

  SelectedSeries.Change take(Feed feed, Scrape scrape, long sampledAtUs) {
    for (SelectedSeries selected : byFeed) {
      if (selected.feed() == feed) {
        Family family = scrape.family(selection.metric());
        return note(selected.take(family, sampledAtUs));
      }
    }
    return SelectedSeries.Change.NONE;
  }

  void onFailure(Feed feed) {
    changed |= byFeed.stream().anyMatch(selected -> selected.feed() == feed);
  }

  void giveUp() {
    byFeed.forEach(SelectedSeries::giveUp);
    note(SelectedSeries.Change.SERIES);
    setSeries(NO_SERIES);
  }

  void clearDependents() {
    dependents = 0;
  }

  void addDependents(int parts) {
    dependents += parts;
  }

  /** The most that it can come to hold for its present series. */
  long cells() {
    long cells = 0;
    for (SelectedSeries selected : byFeed) {
      long eachSeries = selected.cellsPerSeries() + (long) dependents * SeriesLimits.CELLS_PER_PART;
      cells += eachSeries * selected.series().length;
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
    int at = 0;
    for (SelectedSeries selected : byFeed) {
      if (gaugeIsHidden && selected.feed().isOfGauges()) {
        Arrays.fill(values, at, at + selected.values().length, Values.ABSENT);
      } else if (selected.isRelevant()) {
        dependOn(selected.problem(), selected.feed().freshUntilUs());
        System.arraycopy(selected.values(), 0, values, at, selected.values().length);
      }
      at += selected.values().length;
    }
  }

  private SelectedSeries.Change note(SelectedSeries.Change change) {
    changed |= change != SelectedSeries.Change.NONE;
    seriesChanged |= change == SelectedSeries.Change.SERIES;
    return change;
  }
}
