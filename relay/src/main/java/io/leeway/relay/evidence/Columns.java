package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Variant;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.RangeBasis.End;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.Key;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The expressions that a layout's subjects ask for, and which of them each source is asked. Older
 * subjects come first. A server that lacks a label or a gauge may be asked for more than admission
 * counted, so expressions that stand for a gauge or have a screen get only the room that is left.
 */
public final class Columns {
  /** Stands for a column that there is not. */
  static final int NONE = -1;

  /** The columns that some sources of a subject are read from, as in a {@link Variant}. */
  record Choice(Positions sources, int column, boolean standsForGauge, int countColumn) {}

  /** Orders the columns of one subject after another, or defers them. */
  private final class Wishes {
    /** By source, how many columns get only the room that is left. */
    private final int[] deferredCounts = new int[orderedCounts.length];

    /** By column, the sources for which it has been deferred. Most subjects add none to them. */
    private final Int2ObjectMap<BitSet> deferred = new Int2ObjectOpenHashMap<>();

    void add(BitSet members, Choice[] choices, int token) {
      BitSet left = choices.length == 1 ? members : (BitSet) members.clone();
      for (int index = 0; index < choices.length; index++) {
        Choice choice = choices[index];
        BitSet chosen = left;
        if (index < choices.length - 1) {
          chosen = setOf(choice.sources);
          chosen.and(left);
          left.andNot(chosen);
        }
        want(chosen, choice.column, choice.standsForGauge, token);
        want(chosen, choice.countColumn, choice.standsForGauge, token);
      }
    }

    private void want(BitSet chosen, int index, boolean standsForGauge, int token) {
      if (index == NONE || !columns.get(index).isEvaluatedByAgents()) {
        return;
      }
      charges.add(columns.get(index).encoded().id(), token, chosen);
      if (!standsForGauge && columns.get(index).screen() == null) {
        order(chosen, index);
        return;
      }
      BitSet dealtWith = deferred.computeIfAbsent(index, (int first) -> new BitSet());
      fresh.clear();
      fresh.or(chosen);
      fresh.andNot(dealtWith);
      dealtWith.or(fresh);
      for (int source = fresh.nextSetBit(0); source >= 0; source = fresh.nextSetBit(source + 1)) {
        deferredCounts[source]++;
      }
    }

    /** Nearly every source has room for all that was deferred, and gets it column by column. */
    void orderDeferred() {
      BitSet crowded = new BitSet();
      for (int source = 0; source < deferredCounts.length; source++) {
        if (orderedCounts[source] + deferredCounts[source] > mostPerSource) {
          crowded.set(source);
          BitSet own = new BitSet();
          for (Int2ObjectMap.Entry<BitSet> column : deferred.int2ObjectEntrySet()) {
            own.set(column.getIntKey(), column.getValue().get(source));
          }
          orderWhatFits(source, own);
        }
      }
      for (Int2ObjectMap.Entry<BitSet> column : deferred.int2ObjectEntrySet()) {
        column.getValue().andNot(crowded);
        order(column.getValue(), column.getIntKey());
      }
    }
  }

  /** A member of a gauge's subject is also in a filter, which follows it between beats. */
  private static final int BYTES_PER_MEMBER_OF_A_GAUGE = 16;

  private final Layout layout;
  private final List<Column> columns = new ArrayList<>();
  private final Long2IntMap indexById = new Long2IntOpenHashMap(0, Hash.VERY_FAST_LOAD_FACTOR);
  private final KnownColumns known;

  /** By subject: its variants, and last what its other sources are asked. */
  private final Choice[][] choicesBySubject;

  private final Charges charges = new Charges();

  /** By column, the sources whose agents are to evaluate it. */
  private final List<BitSet> orderedByColumn = new ArrayList<>();

  private final int mostPerSource;
  private final int[] subjectsByColumn;

  /**
   * By source, how many columns it is to evaluate. Every report asks, so they are kept in one
   * array.
   */
  private final int[] orderedCounts;

  /** By source, the sum of the ids of those columns. */
  private final long[] orderedSums;

  /** By the id of a shared term's expression, the sources that have too many keys for it. */
  private final Long2ObjectMap<BitSet> overflowing = new Long2ObjectOpenHashMap<>();

  /** By column, its shards, once any source has needed them. */
  private final Map<Integer, List<Shard>> shards = new HashMap<>();

  private final List<Extreme> extremes = new ArrayList<>();

  private final BitSet fresh = new BitSet();

  private @Nullable ReadingSlots slots;
  private @Nullable KeyValidator[] validatorsByColumn = {};
  private boolean hasNewOverflow;
  private long memberBytes;

  /** Takes over from an earlier version of the layout which sources have too many keys. */
  Columns(
      Layout layout,
      Assignment assignment,
      ZoneBudget budget,
      KnownColumns known,
      @Nullable Columns earlier) {
    this.layout = layout;
    this.known = known;
    int sources = assignment.sources().size();
    this.choicesBySubject = new Choice[layout.size()][];
    this.mostPerSource = budget.expressionsOfEach(sources);
    this.orderedSums = new long[sources];
    this.orderedCounts = new int[sources];
    this.subjectsByColumn = layout.numbers();
    Wishes wishes = wishesOf();
    int asked = columns.size();
    int[] columnsBySubject = new int[layout.size()];
    for (int number : subjectsByColumn) {
      columnsBySubject[number] = columnOf(number);
    }
    IntArrays.radixSortIndirect(subjectsByColumn, columnsBySubject, true);
    wishes.orderDeferred();
    for (Plan.Warmup warmup : layout.warmups()) {
      charges.addWarmup(warmup.expression().id());
      int index = indexOf(warmup.expression());
      order(setOf(warmup.sources()), index);
    }
    if (earlier != null) {
      earlier.overflowing.forEach(
          (id, some) ->
              some.get(0, sources).stream().forEach(source -> noteOverflow(source, id, true)));
      orderShards();
    }
    orderExtremes(asked);
    charges.compact();
  }

  /** Orders the extremes on which the first so many columns rely, in the room that is left. */
  private void orderExtremes(int asked) {
    Map<End, Extreme> byEnd = new LinkedHashMap<>();
    for (int index = 0; index < asked; index++) {
      Column column = columns.get(index);
      for (End end : column.reliesOn()) {
        int extreme = indexFor(Extreme.expressionFor(end), column.encoded().id());
        byEnd
            .computeIfAbsent(end, first -> new Extreme(end, extreme, new BitSet()))
            .relying()
            .set(index);
        order(orderedByColumn.get(index), extreme);
      }
    }
    extremes.addAll(byEnd.values());
  }

  List<Extreme> extremes() {
    return extremes;
  }

  /**
   * Returns whether a listing is that of a shared term, which has only the keys that are picked.
   */
  public static boolean isPicked(Listing listing) {
    return listing.leaders() == 0 && !listing.wanted().isEmpty();
  }

  /** Notes whether a source has too many keys for an expression, so that it needs its shards. */
  void noteOverflow(int source, long expression, boolean overflows) {
    BitSet noted =
        overflows
            ? overflowing.computeIfAbsent(expression, (long first) -> new BitSet())
            : overflowing.get(expression);
    if (noted != null && noted.get(source) != overflows && isOrderedOf(source, expression)) {
      noted.set(source, overflows);
      hasNewOverflow |= overflows;
    }
  }

  /** Asks the sources that overflow for shards, and returns whether there may be new columns. */
  boolean orderShards() {
    if (!hasNewOverflow) {
      return false;
    }
    hasNewOverflow = false;
    slots = null;
    overflowing.values().removeIf(BitSet::isEmpty);
    overflowing.forEach(
        (id, sources) -> {
          for (Shard shard : shards.computeIfAbsent(indexOf(id), this::divide)) {
            int index = indexFor(shard.expression(), id);
            order(sources, index);
          }
        });
    return true;
  }

  /**
   * Returns whether it has shards, which rest on the keys that the subjects' listings then wanted.
   */
  boolean hasShards() {
    return !shards.isEmpty();
  }

  List<Shard> shardsOf(int column) {
    return shards.isEmpty() ? List.of() : shards.getOrDefault(column, List.of());
  }

  /** Returns the expressions that a source's agent is to evaluate, the oldest first. */
  public List<EncodedExpression> orderedOf(int source) {
    List<EncodedExpression> ordered = new ArrayList<>(orderedCounts[source]);
    for (int column = 0; column < columns.size(); column++) {
      if (orderedByColumn.get(column).get(source)) {
        ordered.add(columns.get(column).encoded());
      }
    }
    return ordered;
  }

  /** Returns the sum of the ids of what a source is to evaluate. */
  public long fingerprintOf(int source) {
    return orderedSums[source];
  }

  public int countOrderedOf(int source) {
    return orderedCounts[source];
  }

  public boolean isOrderedOf(int source, long expression) {
    int column = indexOf(expression);
    return column != NONE && orderedByColumn.get(column).get(source);
  }

  /** Returns the expression of the column that has this id, which one must. */
  public EncodedExpression expressionOf(long id) {
    return columns.get(indexOf(id)).encoded();
  }

  public Charges charges() {
    return charges;
  }

  /** Returns about how much of the heap the members of the layout's subjects take. */
  public long memberBytes() {
    return memberBytes;
  }

  /** Returns whether any source has been noted to overflow. */
  boolean hasOverflows() {
    return !overflowing.isEmpty();
  }

  /**
   * Returns the subjects' numbers by their columns, and then the oldest first. The caller must not
   * change them.
   */
  int[] subjectsByColumn() {
    return subjectsByColumn;
  }

  ReadingSlots slots() {
    if (slots == null) {
      slots = new ReadingSlots(orderedByColumn, orderedCounts.length);
      validatorsByColumn = columns.stream().map(Column::validator).toArray(KeyValidator[]::new);
    }
    return slots;
  }

  List<Column> all() {
    return columns;
  }

  int columnOf(int subject) {
    Choice[] choices = choicesBySubject[subject];
    return choices[choices.length - 1].column;
  }

  /** Returns the {@link Column#validator} of a column. The {@link #slots} must be at hand. */
  @Nullable KeyValidator validatorOf(int column) {
    return validatorsByColumn[column];
  }

  Column get(int index) {
    return columns.get(index);
  }

  /** Returns the column of the expression that has this id, or {@link #NONE}. */
  int indexOf(long expression) {
    return indexById.getOrDefault(expression, NONE);
  }

  Choice[] choicesOf(int subject) {
    return choicesBySubject[subject];
  }

  /** Returns the one of a subject's choices that applies to a source. */
  static Choice choose(Choice[] choices, int source) {
    int index = 0;
    while (index < choices.length - 1 && !choices[index].sources.contains(source)) {
      index++;
    }
    return choices[index];
  }

  /** Returns the column of another's {@linkplain Screens screen}, if any source is asked for it. */
  int screenOf(Column column) {
    EncodedExpression screen = column.screen();
    return screen == null ? NONE : indexOf(screen.id());
  }

  /**
   * Goes through the subjects, the oldest first. Those that have no variants share their question's
   * choice.
   */
  private Wishes wishesOf() {
    Wishes wishes = new Wishes();
    Choice[][] byQuestion = new Choice[layout.questions()][];
    BitSet[] groups = new BitSet[layout.groups()];
    for (int number : subjectsByColumn) {
      Subject subject = requireNonNull(layout.subject(number));
      boolean isUsual = subject.variants().isEmpty();
      Choice[] choices = isUsual ? byQuestion[layout.questionNumber(number)] : null;
      if (choices == null) {
        choices = choicesOf(subject);
      }
      if (isUsual) {
        byQuestion[layout.questionNumber(number)] = choices;
      }
      choicesBySubject[number] = choices;
      boolean isOfGauge = !columns.get(columnOf(number)).isEvaluatedByAgents();
      memberBytes +=
          (long) layout.members(number).size()
              * (isOfGauge ? BYTES_PER_MEMBER_OF_A_GAUGE : Integer.BYTES);
      if (!isOfGauge || !isUsual) {
        int group = layout.groupNumber(number);
        groups[group] = groups[group] == null ? setOf(subject.sources()) : groups[group];
        wishes.add(groups[group], choices, layout.token(number));
      }
    }
    return wishes;
  }

  private static BitSet setOf(Positions group) {
    BitSet set = new BitSet();
    group.addTo(set);
    return set;
  }

  private List<Shard> divide(int column) {
    ServerExpression whole = columns.get(column).expression();
    Set<Key> wanted = new HashSet<>();
    Set<Listing> picks = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int number : subjectsByColumn) {
      Listing listing = layout.listing(number);
      if (isPicked(listing)
          && Arrays.stream(choicesOf(number)).anyMatch(choice -> choice.column == column)
          && picks.add(listing)) {
        wanted.addAll(listing.wanted());
      }
    }
    return whole == null ? List.of() : Shard.allOf(whole, wanted);
  }

  private Choice[] choicesOf(Subject subject) {
    List<Choice> choices = new ArrayList<>(1);
    for (Variant variant : subject.variants()) {
      Variant.Asked asked = variant.asked();
      choices.add(
          new Choice(
              variant.sources(),
              indexOf(asked.expression()),
              asked.standsForGauge(),
              indexOf(asked.count())));
    }
    int usual = indexOf(subject.question().expression());
    choices.add(new Choice(Positions.NONE, usual, false, NONE));
    return choices.toArray(Choice[]::new);
  }

  /**
   * A source that has no room for them all first gets the screens that several of them share. It
   * then gets the expressions with the rarest screens, since a crowd is likely to be screened out.
   */
  private void orderWhatFits(int source, BitSet deferred) {
    Map<@Nullable EncodedExpression, Integer> sharers = new HashMap<>();
    for (int index : deferred.stream().toArray()) {
      Column column = columns.get(index);
      if (column.screen() != null && sharers.merge(column.screen(), 1, Integer::sum) == 2) {
        order(source, indexFor(column.screen(), column.encoded().id()));
      }
    }
    deferred.stream()
        .boxed()
        .sorted(Comparator.comparing(index -> sharers.getOrDefault(columns.get(index).screen(), 1)))
        .forEach(index -> order(source, index));
  }

  private void order(int source, int column) {
    order(source, orderedByColumn.get(column), columns.get(column).encoded().id());
  }

  private void order(BitSet sources, int column) {
    BitSet ordered = orderedByColumn.get(column);
    long id = columns.get(column).encoded().id();
    fresh.clear();
    fresh.or(sources);
    fresh.andNot(ordered);
    for (int source = fresh.nextSetBit(0); source >= 0; source = fresh.nextSetBit(source + 1)) {
      order(source, ordered, id);
    }
  }

  private void order(int source, BitSet ordered, long id) {
    if (orderedCounts[source] < mostPerSource && !ordered.get(source)) {
      ordered.set(source);
      orderedCounts[source]++;
      orderedSums[source] += id;
    }
  }

  /** Returns the column of an expression that is evaluated for the sake of another. */
  private int indexFor(EncodedExpression expression, long served) {
    charges.addFor(expression.id(), served);
    return indexOf(expression);
  }

  private int indexOf(@Nullable EncodedExpression expression) {
    if (expression == null) {
      return NONE;
    }
    int column = indexById.computeIfAbsent(expression.id(), (long first) -> columns.size());
    if (column == columns.size()) {
      columns.add(known.of(expression));
      orderedByColumn.add(new BitSet());
    }
    return column;
  }
}
