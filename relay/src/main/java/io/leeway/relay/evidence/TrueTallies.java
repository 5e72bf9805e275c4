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
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
    space.truth.clear(inputs.keys());
    space.readings.begin(inputs);
    Folder folder = new Folder(space, inputs, layout, session);
    // The subjects of one column are folded together, while its readings are in the processor's
    // cache.
    IntArrayList byColumn = space.numbers;
    byColumn.clear();
    for (int number : inputs.columns().subjectsByColumn()) {
      if (listings[number] != null) {
        byColumn.add(number);
        numbers.set(number);
        folder.demand(number);
      }
    }
    space.readings.decodeAll(present);
    this.mostWeights = foldAll(folder, byColumn) <= MAX_WEIGHT ? null : shareWeights();
    for (int index = 0; index < byColumn.size(); index++) {
      int number = byColumn.getInt(index);
      if (combinationOf(number) == Combination.DISTRIBUTION
          && weightOf(number) > mostWeight(number)) {
        combinerOf(number).fitBins(mostWeight(number));
        space.combiner.writeAll(space.truth.values(), number);
      }
    }
  }

  /** Returns the numbers of the subjects. */
  public BitSet numbers() {
    return (BitSet) numbers.clone();
  }

  /**
   * Leaves some subjects out of the digest. Their sources' values have been kept, and compared with
   * their ranges, as any others are.
   */
  public void withhold(BitSet some) {
    numbers.andNot(some);
  }

  /** Returns the tallies with every key, since a claim may list any of them. */
  public Tallies all() {
    return space().truth;
  }

  /**
   * Writes a subject's row with only the keys of its listing, or fewer if the digest has no room.
   */
  public void writeListed(int number, Rows into) {
    Rows values = all().values();
    Listing listing = requireNonNull(listings[number]);
    boolean listsAll =
        values.size(number) <= listing.leaders()
            && values.rest(number) == Rows.ABSENT
            && listing.window().contains(Range.ALL)
            && KeyedSummary.canList(values, number)
            && KeyedSummary.weightOf(values, number) <= mostWeight(number);
    if (listsAll) {
      into.copy(values, number, number);
    } else {
      combinerOf(number)
          .write(listing, layout.wanted(number, listing), mostWeight(number), into, number);
    }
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
   * It returns the weight of all the tallies' keys.
   */
  private long foldAll(Folder folder, IntArrayList inOrder) {
    int mostCells = budget.cells();
    long keyBytes = budget.keyBytes();
    long ownShare = keyBytes / 2 / Math.max(1, inOrder.size());
    long weight = 0;
    for (int index = 0; index < inOrder.size(); index++) {
      int number = inOrder.getInt(index);
      long mostKeyBytes = Math.max(keyBytes, layout.keys().footprint() + ownShare);
      if (!folder.fold(number, requireNonNull(listings[number]), mostKeyBytes)) {
        refuse(number);
      } else if (folder.histogramOf(number) != null) {
        listings[number] = Listing.ALL;
      }
      weight += KeyedSummary.weightOf(space.truth.values(), number);
      if (space.truth.values().cells() > mostCells) {
        makeRoom();
        mostCells = Math.max(mostCells, space.truth.values().cells() + budget.cells() / 8);
      }
    }
    folder.keepPlainValues();
    return weight;
  }

  /** Returns how much each token's subjects may list, or null if there is room for all. */
  private @Nullable Int2IntMap shareWeights() {
    int[] weights = numbers.stream().map(this::weightOf).toArray();
    return FairShare.of(weights, MAX_WEIGHT) == FairShare.UNLIMITED
        ? null
        : FairShare.byToken(weights, numbers.stream().map(layout::token).toArray(), MAX_WEIGHT);
  }

  /**
   * Returns about how many bytes the keys of a subject's listing would take, if they were spelt
   * out.
   */
  private int weightOf(int number) {
    Rows values = space.truth.values();
    Listing listing = requireNonNull(listings[number]);
    long listed = Math.min(values.size(number), (long) listing.leaders() + listing.wanted().size());
    return listed == 0
        ? 0
        : (int) (KeyedSummary.weightOf(values, number) * listed / values.size(number));
  }

  /**
   * Refuses the newest of the subjects that hold more than an equal share of their token's share of
   * the cells, until an eighth of the budget is free.
   */
  private void makeRoom() {
    Rows values = space.truth.values();
    int target = budget.cells() - budget.cells() / 8;
    int[] oldestFirst = Arrays.stream(layout.numbers()).filter(numbers::get).toArray();
    int[] held = Arrays.stream(oldestFirst).map(values::size).toArray();
    int[] tokens = Arrays.stream(oldestFirst).map(layout::token).toArray();
    Int2IntMap shares = FairShare.byToken(held, tokens, target);
    for (int age = held.length - 1; age >= 0 && values.cells() > target; age--) {
      if (held[age] > Math.max(1, shares.get(tokens[age]))) {
        refuse(oldestFirst[age]);
      }
    }
    values.compact();
  }

  /** Has every present member of a subject count as having no value. */
  private void refuse(int number) {
    Positions members = subject(number).sources().within(present);
    space.truth.values().close(number);
    space.truth.put(
        number,
        subject(number),
        List.of(new UnknownSources(Unknown.TOO_MUCH_WORK, members)),
        0,
        Double.NaN,
        true);
  }

  private Combiner combinerOf(int number) {
    Rows values = all().values();
    space.combiner.begin(values.keys(), combinationOf(number), Listing.ALL);
    space.combiner.add(values, number);
    return space.combiner;
  }

  private Combination combinationOf(int number) {
    return layout.question(number).combination();
  }

  private int mostWeight(int number) {
    return Math.min(
        KeyedSummary.MAX_WEIGHT_OF_LONG_KEYS,
        mostWeights == null ? FairShare.UNLIMITED : mostWeights.get(layout.token(number)));
  }

  private Subject subject(int number) {
    return requireNonNull(layout.subject(number));
  }
}
