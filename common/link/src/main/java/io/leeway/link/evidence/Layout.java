package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.Objects.requireNonNull;

import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session's numbered subjects, each with its rule and the centres of its cells. The relay and its
 * coordinator each keep one, and apply the same plans and digests in the same order, so the two are
 * always equal.
 *
 * <p>A coordinator answers from what {@link #apply(Digest.Changes, BitSet, Listener, Tallies)}
 * gives, and a relay checks that same result against its sources' readings before it sends a
 * digest.
 */
public final class Layout {
  public static final int MAX_SUBJECTS = 1 << 20;

  /**
   * The most centres that are kept. A subject whose centres do not fit is reported at every beat.
   */
  public static final int MAX_CELLS = 600_000;

  /** Is told how cells have moved, which shows how noisy they are. */
  public interface Listener {
    Listener NONE = (number, centres, index, values) -> {};

    /**
     * Called when the row of values with a subject's number is about to replace its centres.
     *
     * @param index finds the cells of those centres, and must not be turned to another row
     */
    void onRecentred(int number, Rows centres, RowIndex index, Rows values);

    /** Called before a digest of most of the subjects. */
    default void preload() {}
  }

  private final class Entry extends Filterer {
    Subject subject;

    /* These repeat parts of the subject and the rule, which a beat then need not fetch. */
    final Question question;
    final int questionNumber;
    Positions members;
    int groupNumber;
    Listing listing = Listing.ALL;
    boolean isExact = true;
    boolean lacksBuckets;

    final long sinceUs;
    int token;
    List<UnknownSources> unknown = List.of();
    int extraSeries;

    /* The keys that the rule names and that its listing wants, by their numbers, once they have been needed. */
    Slacks.@Nullable Named named;
    int @Nullable [] wanted;

    /** The memory that its centres take, in cells. */
    int cells;

    Entry(Subject given, long sinceUs, int token) {
      super(given.combination());
      this.questionNumber = questions.acquire(given.question());
      this.question = questions.get(questionNumber);
      this.sinceUs = sinceUs;
      this.token = token;
      setGroup(given);
    }

    /**
     * Equal questions and groups share one object, which stays in the processor's cache through a
     * beat.
     */
    void setGroup(Subject given) {
      groupNumber = groups.acquire(given.sources());
      members = groups.get(groupNumber);
      subject = new Subject(question, members, given.variants());
      setMembers(members.size());
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Equal keys are only looked up again.
    void setRule(Rule next) {
      named = next.named() == rule().named() ? named : null;
      wanted = next.listing() == listing ? wanted : null;
      super.setRule(next);
      listing = next.listing();
      isExact = next.isExact();
      lacksBuckets = question.histogramQuantile() != null && !listing.equals(Listing.ALL);
    }
  }

  /**
   * All the layouts on a thread work in the same arrays, which so stay in the processor's cache.
   */
  private static final class Scratch {
    final RowIndex index = new RowIndex();
    final Slacks slacks = new Slacks();
    final Updates updates = new Updates(new KeyTable());
  }

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  /** Passing over so many subjects takes about as long as working on one cell. */
  private static final int SUBJECTS_PER_STEP = 16;

  /** A key counts as one more cell for each so many bytes of memory that it takes. */
  private static final int BYTES_PER_CELL = 256;

  /** The table of keys may grow by this much, and by twice what it needed, before it is renewed. */
  private static final long SPARE_KEY_BYTES = 1 << 20;

  /** So many digests show how many keys a table needs, since a beat is likely to be among them. */
  private static final int FIRST_DIGESTS = 16;

  /* These are by number. Every digest goes through the subjects, so they are not left in the entries alone. */
  private @Nullable Entry[] entries = {};
  private @Nullable Subject[] subjects = {};
  private int size;

  private final Object2IntMap<Subject> numbers = new Object2IntOpenHashMap<>();
  private final IntSet oldestFirst = new IntLinkedOpenHashSet();
  private final Numbering<Question> questions = new Numbering<>();
  private final Numbering<Positions> groups = new Numbering<>();
  private final KeyNames names = new KeyNames();

  /** The subjects whose filters are to be worked out again when they are next needed. */
  private final BitSet stale = new BitSet();

  private final BitSet paused = new BitSet();

  private KeyTable keys = new KeyTable();
  private Rows centres = new Rows(keys);
  private final Tallies filters = new Tallies(keys);

  /** The footprint of the table after its first digests, and how many digests it has served. */
  private long neededKeyBytes;

  private long digestsOfTable;

  /** The footprint of the table when it had only the keys of the centres. */
  private long centresKeyBytes;

  private int slots;
  private int sources;
  private List<Plan.Warmup> warmups = List.of();
  private long plans;
  private int cells;
  private long steps;

  @SuppressWarnings("UnusedVariable") // It keeps the reads of preload from being left out.
  private int preloaded;

  /** Starts empty, for a zone that has so many slots and sources in them. */
  public Layout(int slots, int sources) {
    this.slots = slots;
    this.sources = sources;
  }

  /** Returns how many plans and reassignments it has applied. */
  public long plans() {
    return plans;
  }

  /**
   * Returns the work that digests have caused beyond reading them: about one step for each cell
   * that they have touched. A cell can be sent in one bit, so each byte read pays for only one.
   */
  public long steps() {
    return steps;
  }

  /** Returns a number that is above every subject's. */
  public int size() {
    return size;
  }

  /** Returns the numbers of the subjects, the oldest first. */
  public int[] numbers() {
    return oldestFirst.toIntArray();
  }

  /** Returns a negative number if it has no such subject. */
  public int numberOf(Subject subject) {
    return numbers.getOrDefault(subject, -1);
  }

  /** Returns null if no subject has this number. */
  public @Nullable Subject subject(int number) {
    return number < size ? subjects[number] : null;
  }

  public Question question(int number) {
    return entry(number).question;
  }

  public Positions members(int number) {
    return entry(number).members;
  }

  /**
   * Returns a number below {@link #questions} that just the subjects with the same question have.
   */
  public int questionNumber(int number) {
    return entry(number).questionNumber;
  }

  public int questions() {
    return questions.size();
  }

  /** Returns a number below {@link #groups} that just the subjects with the same members have. */
  public int groupNumber(int number) {
    return entry(number).groupNumber;
  }

  public int groups() {
    return groups.size();
  }

  public Listing listing(int number) {
    return entry(number).listing;
  }

  public boolean isExact(int number) {
    return entry(number).isExact;
  }

  /** Returns whether digests are to leave a subject out unless it is probed. */
  public boolean isPaused(int number) {
    return paused.get(number);
  }

  /** Returns the first instant for which a subject is wanted. */
  public long sinceUs(int number) {
    return entry(number).sinceUs;
  }

  /** Returns a number that is the same for the subjects that are charged to one token. */
  public int token(int number) {
    return entry(number).token;
  }

  public List<Plan.Warmup> warmups() {
    return warmups;
  }

  public Rule rule(int number) {
    return entry(number).rule();
  }

  /**
   * Returns the slacks of a subject's rule. They last until another subject is worked on, or the
   * table grows.
   */
  public Slacks slacks(int number) {
    Entry entry = entry(number);
    if (entry.named == null) {
      entry.named =
          entry.namesKeys() ? new Slacks.Named(entry.rule().named(), keys) : Slacks.Named.NONE;
    }
    Slacks slacks = SCRATCH.get().slacks;
    slacks.turnTo(entry.named, keys);
    return slacks;
  }

  /**
   * Returns the numbers of the keys that a listing of a subject wants. The caller must not change
   * them.
   */
  @SuppressWarnings("ReferenceEquality") // An equal listing only has its keys looked up again.
  public int[] wanted(int number, Listing listing) {
    Entry entry = entry(number);
    int[] wanted = listing == entry.listing ? entry.wanted : null;
    if (wanted == null) {
      wanted = listing.wanted().stream().mapToInt(keys::numberOf).toArray();
      entry.wanted = listing == entry.listing ? wanted : entry.wanted;
    }
    return wanted;
  }

  /**
   * Returns the table that numbers the keys of the centres and the filters, until it is renewed.
   */
  public KeyTable keys() {
    return keys;
  }

  /**
   * Returns the values last reported of each subject, by number. By themselves they prove nothing.
   */
  public Rows centres() {
    return centres;
  }

  /**
   * Returns tallies that have what a digest claims of this subject, if it covers it and has no
   * update of it.
   */
  public Tallies filters(int number) {
    if (stale.get(number)) {
      stale.clear(number);
      writeFilters(number, filters);
    }
    return filters;
  }

  /**
   * Starts a new table with only the centres' keys, if most of the others are likely to be dead or
   * they take more than so many bytes. Each end does so in its own time, since no number of a table
   * is sent. It returns whether it has.
   */
  public boolean renewKeys(long mostBytes) {
    neededKeyBytes = digestsOfTable++ < FIRST_DIGESTS ? keys.footprint() : neededKeyBytes;
    if (keys.footprint() - centresKeyBytes
        > Math.min(mostBytes, SPARE_KEY_BYTES + 2 * neededKeyBytes)) {
      keys = new KeyTable();
      Rows kept = new Rows(keys, size(), centres.cells());
      for (int number : numbers()) {
        kept.copy(centres, number, number);
        entry(number).named = null;
        entry(number).wanted = null;
        stale.set(number);
      }
      centres = kept;
      filters.clear(keys);
      steps += cells;
      centresKeyBytes = keys.footprint();
      digestsOfTable = 0;
    }
    return digestsOfTable == 0;
  }

  /** {@linkplain Rows#preload() Preloads} what a digest of most of the subjects will read. */
  public void preload() {
    int read = centres.preload() + keys.preload();
    for (int number = 0; number < size; number++) {
      Entry entry = entries[number];
      read +=
          entry == null ? 0 : entry.countMembers() + entry.cells + (entry.wanted == null ? 0 : 1);
    }
    for (int number = 0; number < size; number++) {
      Entry entry = entries[number];
      read += entry == null || entry.named == null ? 0 : entry.named.preload();
    }
    preloaded = read;
  }

  /** Has the relay's next digest start a new dictionary. */
  public void forgetNames() {
    names.forget();
  }

  /** Follows a change of the roster, after which the zone has so many slots and sources. */
  public void reassign(int newSlots, int newSources) {
    plans++;
    slots = newSlots;
    sources = newSources;
  }

  public void apply(Plan plan) {
    require(plan.serial() == plans, "a plan was lost");
    plans++;
    if (plan.warmups() != null) {
      warmups = plan.warmups();
      require(
          warmups.stream().allMatch(some -> some.sources().allBelow(slots)), "an unknown source");
    }
    plan.removed().stream().forEach(this::remove);
    plan.regrouped().forEach(changed -> regroup(changed.number(), changed.subject()));
    plan.added()
        .forEach(
            added ->
                add(added.number(), new Entry(added.subject(), plan.sinceUs(), added.token())));
    plan.promoted().forEach(promoted -> entry(promoted.number()).token = promoted.token());
    if (plan.paused() != null) {
      paused.clear();
      paused.or(plan.paused());
    }
    for (Plan.NewRule changed : plan.rules()) {
      Entry entry = entry(changed.number());
      entry.setRule(changed.replacing(entry.rule()));
      stale.set(changed.number());
    }
  }

  /**
   * Applies a digest's scale factors, which come before its updates. Exact cells are not scaled.
   */
  public void scale(List<Digest.ScaleFactor> factors) {
    float[] byQuestion = new float[factors.isEmpty() ? 0 : questions()];
    for (Digest.ScaleFactor scale : factors) {
      require(scale.factor() > 0 && Float.isFinite(scale.factor()), "an impossible scale factor");
      byQuestion[questionNumber(scale.subject())] = scale.factor();
    }
    steps += factors.isEmpty() ? 0 : size();
    for (int number = 0; number < size && !factors.isEmpty(); number++) {
      Entry entry = entries[number];
      if (entry != null && byQuestion[entry.questionNumber] > 0 && !entry.isExact) {
        scale(number, byQuestion[entry.questionNumber]);
      }
    }
  }

  /**
   * Applies a digest's updates, and replaces some tallies with what it claims of each subject that
   * it covers.
   */
  public void apply(Digest.Changes changes, BitSet covered, Listener listener, Tallies claims) {
    int told =
        apply(changes.factors(), changes.updates(), changes.recentres(), covered, listener, claims);
    require(told == changes.groups(), "a digest miscounts its groups");
    for (int number = covered.nextSetBit(0); number >= 0; number = covered.nextSetBit(number + 1)) {
      if (claims.subject(number) == null) {
        writeFilters(number, claims);
        steps += 1 + centres.size(number);
      }
    }
  }

  /**
   * Does the same for a digest that is being made, from the very bytes that will be sent, and
   * returns its changes. The claims have only the subjects that it updates, since it claims the
   * {@link #filters} of the others.
   */
  public Digest.Changes apply(
      List<Digest.ScaleFactor> factors,
      Updates proposed,
      boolean recentres,
      BitSet covered,
      Tallies claims) {
    Bytes encoded = proposed.encode(names, centres);
    int told = apply(factors, encoded, recentres, covered, Listener.NONE, claims);
    return new Digest.Changes(plans, factors, encoded, recentres, told);
  }

  /**
   * Returns empty tallies that are likely to have room for what a digest claims of some subjects.
   */
  public Tallies roomFor(BitSet covered) {
    int needed = 0;
    for (int number = covered.nextSetBit(0);
        number >= 0 && number < size();
        number = covered.nextSetBit(number + 1)) {
      needed += centres.size(number);
    }
    return new Tallies(keys, Math.min(size(), covered.length()), needed + needed / 8);
  }

  /** Returns the memory that a row's values take, in cells. */
  public static int cellsOf(Rows rows, int row) {
    int taken = rows.size(row);
    boolean mayBeLarge = rows.keys().largestFootprint() >= BYTES_PER_CELL;
    for (int cell = rows.start(row); mayBeLarge && cell < rows.end(row); cell++) {
      taken += rows.keyOf(cell).footprint() / BYTES_PER_CELL;
    }
    return taken;
  }

  /** Returns how many groups the digest tells of. */
  private int apply(
      List<Digest.ScaleFactor> factors,
      Bytes encoded,
      boolean recentres,
      BitSet covered,
      Listener listener,
      Tallies claims) {
    require(covered.length() <= size(), "an unknown subject");
    steps += 1 + size() / SUBJECTS_PER_STEP;
    Updates updates = SCRATCH.get().updates;
    RowIndex index = SCRATCH.get().index;
    updates.decode(encoded, names, centres, size());
    steps += Math.max(0, updates.countCells() - encoded.length());
    int told = countGroups(factors, updates);
    claims.clear(keys);
    for (int update = 0; update < updates.size(); update++) {
      int number = updates.number(update);
      checkUnknown(updates.unknown(update), members(number));
      steps += updates.kind(update) == Updates.Kind.CHANGES ? centres.size(number) : 0;
      index.index(centres, number);
      if (covered.get(number)) {
        claim(updates, update, index, claims);
      }
      if (recentres && !updates.keepsCentres(update)) {
        listener.onRecentred(number, centres, index, updates.values());
        recentre(updates, update, index);
      }
    }
    centres.compact();
    filters.values().compact();
    return told;
  }

  /** Scale factors are a statistic of the whole zone, which so counts as a group. */
  private int countGroups(List<Digest.ScaleFactor> factors, Updates updates) {
    BitSet told = new BitSet(groups());
    boolean addsZone = !factors.isEmpty();
    for (int update = 0; update < updates.size(); update++) {
      Entry entry = entry(updates.number(update));
      told.set(entry.groupNumber);
      addsZone &= entry.countMembers() != sources;
    }
    return told.cardinality() + (addsZone ? 1 : 0);
  }

  private void claim(Updates updates, int update, RowIndex index, Tallies claims) {
    int number = updates.number(update);
    Entry entry = entry(number);
    Updates.Kind kind = updates.kind(update);
    if (kind == Updates.Kind.CHANGES) {
      int shift = addChanged(number, index, updates.values(), claims.values());
      entry.widen(centres, number, claims.values(), shift, slacksIfNamed(number), index);
      entry.close(claims.values(), number);
    } else {
      claims.values().copy(updates.values(), number, number);
    }
    boolean isSharp =
        switch (kind) {
          case CHANGES -> areFiltersSharp(number, entry);
          case WHOLE -> !entry.lacksBuckets && !updates.isRounded(update);
          case PROBED -> true;
        };
    claims.put(
        number,
        entry.subject,
        updates.unknown(update),
        updates.extraSeries(update),
        updates.peak(update),
        isSharp);
  }

  private void recentre(Updates updates, int update, RowIndex index) {
    int number = updates.number(update);
    Entry entry = entry(number);
    Rows values = updates.values();
    multiply(values, number, updates.factorOfCentres(update));
    int first = centres.nextCell();
    if (updates.kind(update) == Updates.Kind.CHANGES) {
      addChanged(number, index, values, centres);
    } else {
      centres.addAll(values, number);
    }
    entry.dropNeedless(centres, first, slacksIfNamed(number));
    closeCentres(number, entry);
    if (cells > MAX_CELLS) {
      closeCentres(number, entry);
    }
    List<UnknownSources> unknown = updates.unknown(update);
    // While a window fills, all its subjects lack all their members, beat after beat.
    List<UnknownSources> kept =
        areAll(unknown, entry.members)
            ? List.of(new UnknownSources(unknown.get(0).reason(), entry.members))
            : unknown;
    // Storing a reference costs the collector more than comparing it.
    if (!kept.equals(entry.unknown)) {
      entry.unknown = kept;
    }
    entry.extraSeries = updates.extraSeries(update);
  }

  /** Replaces a subject's centres with the cells that have been added, which may be none. */
  private void closeCentres(int number, Entry entry) {
    centres.close(number);
    cells -= entry.cells;
    entry.cells = cellsOf(centres, number);
    cells += entry.cells;
    stale.set(number);
  }

  /**
   * Adds a subject's centres with its update's cells in their places, and then the update's other
   * cells. It returns how far the copies are from the centres.
   *
   * @param index is of the centres, and is left with a match for each that has been replaced
   */
  private int addChanged(int number, RowIndex index, Rows changes, Rows into) {
    int shift = into.nextCell() - centres.start(number);
    into.addAll(centres, number);
    for (int change = changes.start(number), end = changes.end(number); change < end; change++) {
      int cell = index.match(changes.key(change));
      if (cell == Rows.ABSENT) {
        into.add(changes, change);
      } else {
        into.set(cell + shift, changes, change);
      }
    }
    return shift;
  }

  /** Gives some tallies the filters of a subject. A coordinator keeps no other copy of them. */
  private void writeFilters(int number, Tallies into) {
    Entry entry = entry(number);
    Rows values = into.values();
    int shift = values.nextCell() - centres.start(number);
    values.addAll(centres, number);
    entry.widen(centres, number, values, shift, slacksIfNamed(number), null);
    entry.close(values, number);
    boolean isSharp = areFiltersSharp(number, entry);
    into.put(number, entry.subject, entry.unknown, entry.extraSeries, Double.NaN, isSharp);
  }

  private boolean areFiltersSharp(int number, Entry entry) {
    return entry.isExact && !entry.lacksBuckets && !isAnyRounded(centres, number);
  }

  private @Nullable Slacks slacksIfNamed(int number) {
    return entry(number).namesKeys() ? slacks(number) : null;
  }

  private void scale(int number, double factor) {
    steps += centres.size(number);
    stale.set(number);
    multiply(centres, number, factor);
  }

  private static void multiply(Rows rows, int row, double factor) {
    for (int cell = rows.start(row), end = rows.end(row); cell < end && factor != 1; cell++) {
      rows.set(
          cell,
          factor * rows.lo(cell),
          factor * rows.hi(cell),
          rows.surely(cell),
          rows.possibly(cell));
    }
  }

  private static boolean isAnyRounded(Rows rows, int row) {
    for (int cell = rows.start(row); cell < rows.end(row); cell++) {
      if (Slack.isRounded(rows.lo(cell), rows.hi(cell))) {
        return true;
      }
    }
    return false;
  }

  private void add(int number, Entry entry) {
    require(number < MAX_SUBJECTS && subject(number) == null, "a subject's number is taken");
    checkNew(entry.subject);
    size = Math.max(size, number + 1);
    if (size > entries.length) {
      entries = Arrays.copyOf(entries, size + size / 2);
      subjects = Arrays.copyOf(subjects, entries.length);
    }
    entries[number] = entry;
    subjects[number] = entry.subject;
    numbers.put(entry.subject, number);
    oldestFirst.add(number);
    stale.set(number);
  }

  /** Keeps only a centre that has no key, since a key may name a server that has left the group. */
  private void regroup(int number, Subject subject) {
    Entry entry = entry(number);
    require(entry.subject.question().equals(subject.question()), "a subject changes its question");
    checkNew(subject);
    numbers.removeInt(entry.subject);
    groups.release(entry.groupNumber);
    entry.setGroup(subject);
    subjects[number] = entry.subject;
    numbers.put(entry.subject, number);
    if (centres.size(number) != 1 || centres.key(centres.start(number)) != KeyTable.NONE) {
      closeCentres(number, entry);
    }
    entry.unknown = List.of();
    entry.extraSeries = 0;
    stale.set(number);
  }

  private void checkNew(Subject subject) {
    require(subject.sources().allBelow(slots), "a group of unknown sources");
    require(numberOf(subject) < 0, "a subject has two numbers");
  }

  private void remove(int number) {
    oldestFirst.remove(number);
    closeCentres(number, entry(number));
    filters.values().close(number);
    stale.clear(number);
    paused.clear(number);
    numbers.removeInt(entry(number).subject);
    questions.release(entry(number).questionNumber);
    groups.release(entry(number).groupNumber);
    entries[number] = null;
    subjects[number] = null;
  }

  private Entry entry(int number) {
    Entry entry = number < size ? entries[number] : null;
    require(entry != null, "an unknown subject");
    return requireNonNull(entry);
  }

  private static boolean areAll(List<UnknownSources> unknown, Positions group) {
    return unknown.size() == 1 && unknown.get(0).sources().equals(group);
  }

  /** Refuses a list that names a source twice, or one that is not in the group. */
  private static void checkUnknown(List<UnknownSources> unknown, Positions group) {
    if (unknown.isEmpty() || (areAll(unknown, group) && group.size() > 0)) {
      return;
    }
    BitSet named = new BitSet();
    for (UnknownSources some : unknown) {
      Positions sources = some.sources();
      require(
          sources.size() > 0 && sources.without(group).size() == 0 && !sources.anyIn(named),
          "a source is left out of a group that does not have it");
      sources.addTo(named);
    }
  }
}
