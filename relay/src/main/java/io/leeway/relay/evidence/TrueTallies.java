package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Tallies;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The true tallies of some subjects at one instant, within a zone's budget. They can be read until
 * the next tallies are worked out on the same thread.
 */
public final class TrueTallies {
  /** Keeps a digest well inside what a coordinator takes from a zone. */
  private static final int MAX_WEIGHT = 4 << 20;

  private final Workspace space = Workspace.take();
  private final long turn = space.turn();
  private final InstantReports reports;
  private final Layout layout;
  private final ZoneBudget budget;
  private final BitSet present;
  private final BitSet numbers = new BitSet();

  /** By number, which of a tally's keys are to be listed. */
  private final @Nullable Listing[] listings;

  /** The subjects' numbers, the oldest first, and the weight of each one's listing. */
  private final int[] oldestFirst;

  private final int[] weights;

  /** By token, how much each of its subjects may list, or null if there is room for all. */
  private final @Nullable Int2IntMap mostWeights;

  /**
   * Combines the subjects that have a listing, which is null for the others. It takes over the
   * array.
   */
  TrueTallies(
      ZoneReadings.Inputs inputs,
      Layout layout,
      Folder.Kept session,
      @Nullable Listing[] listings) {
    this.layout = layout;
    this.budget = inputs.budget();
    this.reports = inputs.reports();
    this.present = reports.present();
    this.listings = listings;
    this.oldestFirst = layout.numbers(number -> listings[number] != null);
    this.weights = new int[oldestFirst.length];

    space.truth.clear(inputs.keys());
    space.readings.begin(inputs);
    Folder folder = new Folder(space, inputs, session);
    for (int number : oldestFirst) {
      numbers.set(number);
      folder.want(number);
    }
    for (int number : oldestFirst) {
      folder.demand(number, subject(number));
    }
    space.readings.shareOut(present.cardinality());
    foldAll(folder, agesByColumn(inputs.columns()));

    boolean hasRoom = FairShare.of(weights, MAX_WEIGHT) == FairShare.UNLIMITED;
    this.mostWeights = hasRoom ? null : FairShare.byToken(weights, tokens(), MAX_WEIGHT);
    for (int age = 0; age < weights.length; age++) {
      int number = oldestFirst[age];
      if (weights[age] > mostWeight(number)
          && subject(number).combination() == Combination.DISTRIBUTION) {
        combinerOf(number).fitBins(mostWeight(number));
        space.combiner.writeAll(space.truth.values(), number);
      }
    }
  }

  /** Returns the numbers of the subjects. */
  public BitSet numbers() {
    return (BitSet) numbers.clone();
  }

  /** Returns the tallies with every key, since a claim may list any of them. */
  public Tallies all() {
    return space().truth;
  }

  /**
   * Writes a subject's row with only the keys of its listing, or fewer if the digest has no room.
   */
  public void writeListed(int number, Rows into) {
    combinerOf(number).write(requireNonNull(listings[number]), mostWeight(number), into, number);
  }

  /** Returns whether a digest has room for every subject's listing. */
  public boolean hasRoomForAll() {
    return mostWeights == null;
  }

  /** Returns an index for a proposal to work with. The tallies do not rely on what it holds. */
  public RowIndex scratchIndex() {
    return space.index;
  }

  Workspace space() {
    if (space.turn() != turn) {
      throw new IllegalStateException("later tallies have taken the place of these");
    }
    return space;
  }

  InstantReports reports() {
    return reports;
  }

  /** Returns the sources that were present when the tallies were made. */
  BitSet present() {
    return present;
  }

  /**
   * Once the keys fill their budget, each further subject may add an equal share of half as much.
   */
  private void foldAll(Folder folder, int[] ages) {
    int mostCells = budget.cells();
    for (int age : ages) {
      int number = oldestFirst[age];
      Subject subject = subject(number);
      long ownShare = layout.keys().footprint() + budget.keyBytes() / 2 / oldestFirst.length;
      if (folder.fold(
          number,
          subject,
          requireNonNull(listings[number]),
          Math.max(budget.keyBytes(), ownShare))) {
        listings[number] =
            folder.histogramOf(number, subject) == null ? listings[number] : Listing.ALL;
        weights[age] = space.combiner.weight(requireNonNull(listings[number]));
      } else {
        refuse(age);
      }
      if (space.truth.values().cells() > mostCells) {
        makeRoom();
        mostCells = Math.max(mostCells, space.truth.values().cells() + budget.cells() / 8);
      }
    }
  }

  /**
   * Refuses the newest of the subjects that hold more than an equal share of their token's share of
   * the cells, until an eighth of the budget is free.
   */
  private void makeRoom() {
    Rows values = space.truth.values();
    int target = budget.cells() - budget.cells() / 8;
    int[] held = Arrays.stream(oldestFirst).map(values::size).toArray();
    int[] tokens = tokens();
    Int2IntMap shares = FairShare.byToken(held, tokens, target);
    for (int age = held.length - 1; age >= 0 && values.cells() > target; age--) {
      if (held[age] > Math.max(1, shares.get(tokens[age]))) {
        refuse(age);
      }
    }
    values.compact();
  }

  /** Has every present member of a subject count as having no value. */
  private void refuse(int age) {
    int number = oldestFirst[age];
    Positions members = subject(number).sources().within(present);
    space.truth.values().close(number);
    space.truth.put(
        number,
        subject(number),
        List.of(new UnknownSources(Unknown.TOO_MUCH_WORK, members)),
        0,
        Double.NaN,
        true);
    weights[age] = 0;
  }

  private Combiner combinerOf(int number) {
    Rows values = all().values();
    space.combiner.begin(values.keys(), subject(number).combination(), Listing.ALL);
    space.combiner.add(values, number);
    return space.combiner;
  }

  /**
   * The subjects of one column are folded together, while its readings are in the processor's
   * cache.
   */
  private int[] agesByColumn(Columns columns) {
    int[] ages = IntStream.range(0, oldestFirst.length).toArray();
    IntArrays.radixSortIndirect(
        ages, Arrays.stream(oldestFirst).map(columns::columnOf).toArray(), true);
    return ages;
  }

  private int mostWeight(int number) {
    return Math.min(
        KeyedSummary.MAX_WEIGHT,
        mostWeights == null ? FairShare.UNLIMITED : mostWeights.get(layout.token(number)));
  }

  private int[] tokens() {
    return Arrays.stream(oldestFirst).map(layout::token).toArray();
  }

  private Subject subject(int number) {
    return requireNonNull(layout.subject(number));
  }
}
