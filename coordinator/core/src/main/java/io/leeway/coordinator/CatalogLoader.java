package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.HistoryId;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Takes in a snapshot's queries a few at a time, so that a large one does not hold the thread.
 * Whatever the log says meanwhile waits, so nothing is confirmed until every query is known.
 */
final class CatalogLoader implements CatalogLog.Listener {
  private static final int STEPS_PER_TURN = 200;

  private final CatalogLog.Listener replica;
  private final Consumer<Consumer<CatalogLog.Listener>> copies;
  private final Clock clock;
  private final Deque<Runnable> fromLog = new ArrayDeque<>();
  private Iterator<Runnable> steps = Collections.emptyIterator();

  /** Takes the coordinator's replica, and what tells the other threads' replicas the same. */
  CatalogLoader(
      CatalogLog.Listener replica, Consumer<Consumer<CatalogLog.Listener>> copies, Clock clock) {
    this.copies = copies;
    this.replica = replica;
    this.clock = clock;
  }

  /** Has these steps taken before anything more of the log. */
  void load(Iterator<Runnable> ofSnapshot) {
    steps = ofSnapshot;
  }

  boolean isLoading() {
    if (!steps.hasNext()) {
      // A stream's iterator that has ended is slow to say so, and keeps its snapshot's ids.
      steps = Collections.emptyIterator();
    }
    return steps.hasNext() || !fromLog.isEmpty();
  }

  void takeTurn() {
    long endUs = clock.monotonicUs() + CatalogTimes.LOADING_TURN_US;
    for (int left = STEPS_PER_TURN; left > 0 && isLoading(); left--) {
      (steps.hasNext() ? steps.next() : fromLog.remove()).run();
      if (clock.monotonicUs() >= endUs) {
        return;
      }
    }
  }

  @Override
  public void onHistory(HistoryId history) {
    tellAll(reader -> reader.onHistory(history));
  }

  @Override
  public void onSnapshot(long index, byte[] snapshot) {
    prepare(index, snapshot).run();
  }

  @Override
  public Runnable prepare(long index, byte[] snapshot) {
    Runnable rest = replica.prepare(index, snapshot);
    return () ->
        inOrder(
            () -> {
              copies.accept(copy -> copy.onSnapshot(index, snapshot));
              rest.run();
            });
  }

  @Override
  public void onEntry(long index, byte[] entry) {
    tellAll(reader -> reader.onEntry(index, entry));
  }

  @Override
  public void onCurrent(long token) {
    inOrder(() -> replica.onCurrent(token));
  }

  @Override
  public void onAgreed(long token) {
    inOrder(() -> replica.onAgreed(token));
  }

  private void tellAll(Consumer<CatalogLog.Listener> news) {
    inOrder(
        () -> {
          copies.accept(news);
          news.accept(replica);
        });
  }

  private void inOrder(Runnable event) {
    if (isLoading()) {
      fromLog.add(event);
    } else {
      event.run();
    }
  }
}
