package io.leeway.coordinator.keeper;

import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.Folder;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of one sequence's steps. While it is <i>open</i> they are in memory, and otherwise
 * only what they fold into is. A step's <i>place</i> is its number less the block's first.
 */
final class Block {
  /** A month of minutes then takes about as much memory in its folds as in its open blocks. */
  static final int SIZE = 256;

  /**
   * Some of its places, and how their steps are folded.
   *
   * @param spoilt by group, those of the places at which it is left out, because of a partner
   */
  private record Selection(
      Folder<?> folder, BitSet places, Map<SortedMap<String, String>, BitSet> spoilt) {}

  /** The fold of a selection, and how many of its steps were at hand for that. */
  private record Sum(Object value, int steps) {}

  final Sequence sequence;
  final long first;

  /** The places that have held a step or a gap in this process, whether or not they do now. */
  private final BitSet had = new BitSet(SIZE);

  private @Nullable Step @Nullable [] steps;
  private final Map<String, BitSet> toCompare = new HashMap<>(0);
  private final long[] turnouts = new long[SIZE];
  private final GroupTurnouts groupTurnouts = new GroupTurnouts(turnouts);
  private Map<Selection, Sum> folds = Map.of();

  /** Whether it must be read again, to be folded in another way or stored for longer. */
  private boolean isStale;

  /** Whether it is open, and has all that the disk has. */
  private boolean isRead;

  /** Every keeper has been asked about the places before this one. */
  private int checked;

  private boolean lacksSteps;

  /** Whether a check has ended, though perhaps not everyone could tell. */
  private boolean wasAskedFor;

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
    turnouts[place] = Turnout.of(merged);
    if (sequence.isOfAShare()) {
      groupTurnouts.set(place, merged);
    }
    had.set(place);
    return isFirst || !merged.equals(old);
  }

  boolean isRead() {
    return isRead;
  }

  void onRead() {
    isRead = true;
    for (int place = 0; place < SIZE; place++) {
      if (get(place) == null) {
        turnouts[place] = Turnout.NONE;
      }
    }
  }

  /** Has the next check read the disk, even if it is open. */
  void readAgain() {
    isRead = false;
    isStale = true;
  }

  boolean isStale() {
    return isStale;
  }

  boolean isOpen() {
    return isRead || steps != null;
  }

  void close() {
    steps = null;
    isRead = false;
  }

  boolean hasMixedSteps() {
    return Arrays.stream(turnouts).anyMatch(turnout -> turnout == Turnout.MIXED);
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

  /** Has the next check ask a peer for its copies of all the steps between two numbers. */
  void compareWith(String peer, long from, long until) {
    toCompare.computeIfAbsent(peer, none -> new BitSet()).set(placeOf(from), placeOf(until));
  }

  /** Returns the places to compare by peer, and forgets them. */
  Map<String, BitSet> takeToCompare() {
    Map<String, BitSet> taken = Map.copyOf(toCompare);
    toCompare.clear();
    return taken;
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
    wasAskedFor = true;
  }

  boolean wasAskedFor() {
    return wasAskedFor;
  }

  int checked() {
    return checked;
  }

  boolean hasFolds() {
    return !folds.isEmpty();
  }

  /** Works out what is to stand for its steps once it is closed. */
  void refold(List<Window<?>> windows) {
    Map<Selection, Sum> all = new HashMap<>();
    for (Window<?> window : windows) {
      all.computeIfAbsent(selectionOf(window, presencesIn(window, 0, SIZE)), this::sumOf);
    }
    folds = all;
    isStale = false;
  }

  /** If it would need steps that are not in memory, they are unloaded, and it becomes stale. */
  @SuppressWarnings("unchecked") // Each value was made by its own folder.
  <F> Folded<F> fold(Window<F> window, int from, int until) {
    @Nullable Presence[] presences = presencesIn(window, from, until);
    Selection selection = selectionOf(window, presences);
    int used = selection.places.cardinality();
    Sum sum = until - from == SIZE ? folds.get(selection) : null;
    if (sum == null) {
      sum = sumOf(selection);
      isStale |= until - from == SIZE && sum.steps < used;
    }
    int firstStep = used == 0 ? until : selection.places.nextSetBit(0);
    return new Folded<>(
        (F) sum.value,
        sum.steps,
        count(presences, from, Presence.GAP),
        count(presences, from, Presence.LOST),
        count(presences, from, Presence.UNLOADED) + used - sum.steps,
        count(presences, from, Presence.EARLY),
        count(presences, firstStep, Presence.EARLY),
        until - Math.max(from, selection.places.length()));
  }

  /** Returns the best that a partner's step of some {@link Turnout} can count as. */
  Presence allows(int place, long turnout) {
    Presence own = presenceAt(place);
    return own == Presence.STEP && Turnout.isSpoiltBy(turnout, turnouts[place])
        ? Presence.GAP
        : own;
  }

  /** The places outside those that are asked for have null. */
  private @Nullable Presence[] presencesIn(Window<?> window, int from, int until) {
    @Nullable Presence[] all = new Presence[SIZE];
    List<Sequence.Partner> partners = sequence.partnersOf(window);
    for (int place = from; place < until; place++) {
      Presence worst = presenceAt(place);
      for (Sequence.Partner partner : partners) {
        worst = worst.orWorse(partner.allows(first + place, turnouts[place]));
      }
      all[place] = worst;
    }
    return all;
  }

  private Selection selectionOf(Window<?> window, @Nullable Presence[] presences) {
    BitSet places = new BitSet(SIZE);
    for (int place = 0; place < SIZE; place++) {
      places.set(place, presences[place] == Presence.STEP);
    }
    Map<SortedMap<String, String>, BitSet> spoilt = new HashMap<>(0);
    for (Block partner : sequence.partnersBeside(this, window)) {
      groupTurnouts.addSpoiltBy(
          partner.groupTurnouts, (int) (first - partner.first), places, spoilt);
    }
    return new Selection(window.folder(), places, spoilt);
  }

  private static int count(@Nullable Presence[] presences, int from, Presence kind) {
    int count = 0;
    for (int place = from; place < SIZE; place++) {
      count += presences[place] == kind ? 1 : 0;
    }
    return count;
  }

  private Presence presenceAt(int place) {
    boolean isDue = first + place >= sequence.firstDue();
    if (turnouts[place] != Turnout.NONE && turnouts[place] != Turnout.GAP) {
      return Presence.STEP;
    } else if (turnouts[place] == Turnout.GAP) {
      return Presence.GAP;
    } else if (place >= checked) {
      return Presence.UNLOADED;
    }
    return isDue ? Presence.LOST : Presence.EARLY;
  }

  private Sum sumOf(Selection selection) {
    BitSet places = selection.places;
    List<Step> found = new ArrayList<>();
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      Step step = get(place);
      if (step != null && !StepCodec.isGap(step)) {
        found.add(GroupTurnouts.without(selection.spoilt, place, step));
      }
    }
    return new Sum(selection.folder.fold(found), found.size());
  }
}
