package io.leeway.coordinator.keeper;

import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.Folder;
import io.leeway.coordinator.step.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of one sequence's steps. While it is <i>open</i> they are in memory, and otherwise
 * only what they fold into is. A step's <i>place</i> is its number less the block's first.
 */
final class Block {
  /** A month of minutes then takes about as much memory in its folds as in its open blocks. */
  static final int SIZE = 256;

  final Sequence sequence;
  final long first;

  /** The places that have held a step or a gap in this process, whether or not they do now. */
  private final BitSet had = new BitSet(SIZE);

  private @Nullable Step @Nullable [] steps;
  private Map<Folder<?>, Folded<?>> folds = Map.of();

  /** Whether it is open, and has all that the disk has. */
  private boolean isRead;

  /** Every keeper has been asked about the places before this one. */
  private int checked;

  private boolean lacksSteps;

  Block(Sequence sequence, long first) {
    this.sequence = sequence;
    this.first = first;
  }

  long timeOf(int place) {
    return (first + place) * sequence.key.stepUs();
  }

  /** Returns the place of a step number, or the nearer end if that is outside the block. */
  int placeOf(long number) {
    return (int) (Math.max(first, Math.min(first + SIZE, number)) - first);
  }

  @Nullable Step get(int place) {
    return steps == null ? null : steps[place];
  }

  /** Merges in a step, or a gap, and returns whether that was news. */
  boolean put(int place, Step step) {
    if (steps == null) {
      steps = new Step[SIZE];
    }
    Step old = steps[place];
    if (old != null && StepCodec.isGap(step)) {
      return false;
    }
    boolean isFirst = old == null || StepCodec.isGap(old);
    Step merged = old == null || isFirst ? step : old.merge(step);
    steps[place] = merged;
    had.set(place);
    return isFirst || !merged.equals(old);
  }

  boolean isRead() {
    return isRead;
  }

  void onRead() {
    isRead = true;
  }

  boolean isOpen() {
    return isRead || steps != null;
  }

  void close() {
    steps = null;
    isRead = false;
  }

  boolean hasHadAny() {
    return !had.isEmpty();
  }

  /** Returns whether a place has been filled, or has been looked for everywhere. */
  boolean isSettled(int place) {
    return place < checked || had.get(place);
  }

  /** Returns the places before one that have a gap, or nothing. */
  BitSet wantedBefore(int until) {
    BitSet wanted = new BitSet(SIZE);
    for (int place = 0; place < until; place++) {
      Step step = get(place);
      wanted.set(place, step == null || StepCodec.isGap(step));
    }
    return wanted;
  }

  /** Returns the places from an instant on that have never held anything in this process. */
  BitSet neverHadFrom(long instantUs) {
    BitSet never = new BitSet(SIZE);
    never.set(placeOf(sequence.key.firstFrom(Math.min(instantUs, timeOf(SIZE)))), SIZE);
    never.andNot(had);
    return never;
  }

  /** Returns whether a keeper that is newly in touch could add to it. */
  boolean lacksSteps() {
    return lacksSteps;
  }

  /**
   * Notes that the keepers have been asked about the places before one.
   *
   * @param isSure whether all could tell, so that what is still lacking is lost
   */
  void onChecked(int until, boolean isSure) {
    checked = isSure ? until : Math.min(checked, until);
    lacksSteps = !wantedBefore(until).isEmpty();
  }

  int checked() {
    return checked;
  }

  boolean hasFolds(Set<Folder<?>> folders) {
    return folds.keySet().containsAll(folders);
  }

  /** Works out what is to stand for its steps once it is closed. */
  void refold(Set<Folder<?>> folders) {
    Map<Folder<?>, Folded<?>> all = new HashMap<>();
    folders.forEach(folder -> all.put(folder, foldSteps(folder, 0, SIZE)));
    folds = Map.copyOf(all);
  }

  @SuppressWarnings("unchecked") // Each value was made by its own folder.
  <F> Folded<F> fold(Folder<F> folder, int from, int until) {
    Folded<?> whole = until - from == SIZE ? folds.get(folder) : null;
    return whole == null ? foldSteps(folder, from, until) : (Folded<F>) whole;
  }

  private <F> Folded<F> foldSteps(Folder<F> folder, int from, int until) {
    List<Step> found = new ArrayList<>();
    int gaps = 0;
    int lost = 0;
    int unloaded = 0;
    int early = 0;
    for (int place = from; place < until; place++) {
      Step step = get(place);
      if (step != null && StepCodec.isGap(step)) {
        gaps++;
      } else if (step != null) {
        found.add(step);
      } else if (place >= checked || (!isRead && had.get(place))) {
        unloaded++;
      } else if (first + place < sequence.firstDue()) {
        early++;
      } else {
        lost++;
      }
    }
    return new Folded<>(folder.fold(found), found.size(), gaps, lost, unloaded, early);
  }
}
