package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.protocol.expression.ServerExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A selector, or a function of its window: the series of each feed's {@link Track}, in turn. */
final class Leaf extends Node {
  private final Selection selection;
  private final List<Track> tracks = new ArrayList<>(1);

  /** The parts of the expressions that it is in, all of which work on its series. */
  private int dependents;

  private boolean seriesChanged;

  Leaf(Selection selection) {
    super(List.of());
    this.selection = selection;
  }

  ServerExpression expression() {
    return selection.expression();
  }

  void follow(Feed feed) {
    if (selection.mayFindAnyIn(feed.config())) {
      tracks.add(new Track(selection, feed));
      changed = true;
    }
  }

  void forget(Feed feed) {
    if (tracks.removeIf(track -> track.feed() == feed)) {
      note(Track.Change.SERIES);
    }
  }

  Track.Change take(Feed feed, Scrape scrape, long sampledAtUs) {
    for (Track track : tracks) {
      if (track.feed() == feed) {
        Family family = scrape.family(selection.metric());
        return note(track.take(family, sampledAtUs));
      }
    }
    return Track.Change.NONE;
  }

  void onFailure(Feed feed) {
    changed |= tracks.stream().anyMatch(track -> track.feed() == feed);
  }

  void giveUp() {
    tracks.forEach(Track::giveUp);
    note(Track.Change.SERIES);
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
    for (Track track : tracks) {
      long eachSeries = track.cellsPerSeries() + (long) dependents * SeriesLimits.CELLS_PER_PART;
      cells += eachSeries * track.series().length;
    }
    return cells;
  }

  @Override
  void bind() {
    setSeries(tracks.stream().flatMap(it -> Arrays.stream(it.series())).toArray(Labels[]::new));
  }

  @Override
  void compute() {
    if (seriesChanged) {
      seriesChanged = false;
      bind();
    }
    boolean gaugeIsHidden = tracks.size() > 1 && tracks.stream().anyMatch(Track::hidesGauge);
    int at = 0;
    for (Track track : tracks) {
      if (gaugeIsHidden && track.feed().isOfGauges()) {
        Arrays.fill(values, at, at + track.values().length, Values.ABSENT);
      } else if (track.matters()) {
        dependOn(track.problem(), track.feed().freshUntilUs());
        System.arraycopy(track.values(), 0, values, at, track.values().length);
      }
      at += track.values().length;
    }
  }

  private Track.Change note(Track.Change change) {
    changed |= change != Track.Change.NONE;
    seriesChanged |= change == Track.Change.SERIES;
    return change;
  }
}
