package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.Objects.requireNonNull;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.KeyMemo;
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

  private static final class Entry extends Filterer {
    Subject subject;

    /* These repeat parts of the subject and the rule, which a beat then need not fetch. */
    Positions members;
    boolean lacksBuckets;

    int token;
    List<UnknownSources> unknown = List.of();
    int extraSeries;

    /* The keys that the rule names and that its listing wants, by their numbers, once they have been needed. */
    Slacks.@Nullable Named named;
    int @Nullable [] wanted;

    /** The memory that its centres take, in cells. */
    int cells;

    Entry(Subject subject, int token) {
      super(subject.combination());
      this.token = token;
      setSubject(subject);
    }

    void setSubject(Subject next) {
      subject = next;
      members = next.sources();
      setMembers(members.size());
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Equal keys are only looked up again.
    void setRule(Rule next) {
      named = next.named() == shape().named() ? named : null;
      if (next.listing() != shape().listing()) {
        wanted = null;
        lacksBuckets =
            subject.question().histogramQuantile() != null && !next.listing().equals(Listing.ALL);
      }
      super.setRule(next);
    }
  }

  /**
   * All the layouts on a thread work in the same arrays, which so stay in the processor's cache.
   */
  private static final class Scratch {
    final RowIndex index = new RowIndex();
    final Slacks slacks = new Slacks();
    final KeyMemo memo = new KeyMemo();
    final Updates updates = new Updates(new KeyTable());

    /**
     * For each cell of the changes at hand, the centre that it replaces, or else the absent cell.
     */
    int[] replaced = {};

    /**
     * Matches a row of changes with the centres that are indexed. A key that it lists twice stays
     * so, as it does in packed claims, and the relay's check then refuses the row.
     */
    void match(Rows changes, int row) {
      int start = changes.start(row);
      int count = changes.size(row);
      if (replaced.length < count) {
        replaced = new int[2 * count];
      }
      for (int place = 0; place < count; place++) {
        int key = changes.key(start + place);
        int centre = index.find(key);
        replaced[place] = centre < 0 || index.isMatched(centre) ? Rows.ABSENT : index.match(key);
      }
    }

    /**
     * Puts the changes that were matched into a copy of the centres, and adds their other cells.
     *
     * @param shift how far each cell of the copy is from its centre
     */
    void change(int row, Rows copy, int shift) {
      Rows changes = updates.values();
      for (int change = changes.start(row), end = changes.end(row), place = 0;
          change < end;
          change++, place++) {
        if (replaced[place] == Rows.ABSENT) {
          copy.add(changes, change);
        } else {
          copy.set(replaced[place] + shift, changes, change);
        }
      }
    }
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

  /* These are by number. A beat passes over all the subjects many times, and then fetches no entry. */
  private @Nullable Entry[] entries = {};
  private @Nullable Subject[] subjects = {};
  private @Nullable Listing[] listings = {};
  private int[] questionNumbers = {};
  private int[] groupNumbers = {};
  private long[] sinceUs = {};
  private boolean[] areExact = {};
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
    return questions.get(questionNumber(number));
  }

  public Positions members(int number) {
    return groups.get(groupNumber(number));
  }

  /**
   * Returns a number below {@link #questions} that just the subjects with the same question have.
   */
  public int questionNumber(int number) {
    return questionNumbers[known(number)];
  }

  public int questions() {
    return questions.size();
  }

  /** Returns a number below {@link #groups} that just the subjects with the same members have. */
  public int groupNumber(int number) {
    return groupNumbers[known(number)];
  }

  public int groups() {
    return groups.size();
  }

  public Listing listing(int number) {
    return requireNonNull(listings[known(number)]);
  }

  public boolean isExact(int number) {
    return areExact[known(number)];
  }

  /** Returns whether digests are to leave a subject out unless it is probed. */
  public boolean isPaused(int number) {
    return paused.get(number);
  }

  /** Returns the first instant for which a subject is wanted. */
  public long sinceUs(int number) {
    return sinceUs[known(number)];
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
    return slacksOf(entry(number), SCRATCH.get());
  }

  /**
   * Returns the numbers of the keys that a listing of a subject wants. The caller must not change
   * them.
   */
  @SuppressWarnings("ReferenceEquality") // An equal listing only has its keys looked up again.
  public int[] wanted(int number, Listing listing) {
    Entry entry = entry(number);
    int[] wanted = listing == listings[number] ? entry.wanted : null;
    if (wanted == null) {
      wanted = listing.numberWanted(keys, SCRATCH.get().memo);
      entry.wanted = listing == listings[number] ? wanted : entry.wanted;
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
    int read = centres.preload() + filters.values().preload() + keys.preload();
    for (int number = 0; number < size; number++) {
      Entry entry = entries[number];
      read +=
          entry == null ? 0 : entry.countMembers() + entry.cells + (entry.wanted == null ? 0 : 1);
    }
    for (int number = 0; number < size; number++) {
      Entry entry = stale.get(number) ? entries[number] : null;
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
        .forEach(added -> add(added.number(), added.subject(), plan.sinceUs(), added.token()));
    plan.promoted().forEach(promoted -> entry(promoted.number()).token = promoted.token());
    if (plan.paused() != null) {
      paused.clear();
      paused.or(plan.paused());
    }
    for (Plan.NewRule changed : plan.rules()) {
      Rule rule = changed.rule();
      if (rule == null) {
        setStretch(changed.number(), changed.stretch());
      } else {
        setRule(changed.number(), rule);
      }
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
      if (subjects[number] != null
          && byQuestion[questionNumbers[number]] > 0
          && !areExact[number]) {
        scale(number, byQuestion[questionNumbers[number]]);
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
        claimFilters(number, claims);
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

  /** Returns empty tallies for what a coordinator takes a digest to claim of some subjects. */
  public Tallies roomFor(BitSet covered) {
    return Tallies.packingCeilings(keys, Math.min(size(), covered.length()));
  }

  /** Returns whether any of a table's keys takes the memory of a cell. */
  public static boolean hasLargeKeys(KeyTable keys) {
    return keys.largestFootprint() >= BYTES_PER_CELL;
  }

  /** Returns the memory that a row's values take, in cells. */
  public static int cellsOf(Rows rows, int row) {
    int taken = rows.size(row);
    boolean mayBeLarge = hasLargeKeys(rows.keys());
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
    Scratch scratch = SCRATCH.get();
    Updates updates = scratch.updates;
    updates.decode(encoded, names, centres, size());
    steps += Math.max(0, updates.countCells() - encoded.length());
    int told = countGroups(factors, updates);
    claims.clear(keys);
    if (claims.packsCeilings()) {
      reserve(updates, covered, claims);
    }
    for (int update = 0; update < updates.size(); update++) {
      int number = updates.number(update);
      Entry entry = entry(number);
      checkUnknown(updates.unknown(update), entry.members);
      scratch.index.index(centres, number);
      if (updates.kind(update) == Updates.Kind.CHANGES) {
        steps += centres.size(number);
        scratch.match(updates.values(), number);
      }
      if (covered.get(number)) {
        claim(update, entry, scratch, claims);
      }
      if (recentres && !updates.keepsCentres(update)) {
        listener.onRecentred(number, centres, scratch.index, updates.values());
        recentre(update, entry, scratch);
      }
    }
    centres.compact();
    filters.values().compact();
    return told;
  }

  /** Gives new tallies about the room that a digest's claims will take. */
  private void reserve(Updates updates, BitSet covered, Tallies claims) {
    int listed = 0;
    int packed = 0;
    int update = 0;
    for (int number = covered.nextSetBit(0); number >= 0; number = covered.nextSetBit(number + 1)) {
      while (update < updates.size() && updates.number(update) < number) {
        update++;
      }
      int told = updates.values().size(number);
      int held = centres.size(number);
      if (update < updates.size()
          && updates.number(update) == number
          && updates.kind(update) != Updates.Kind.CHANGES) {
        listed += told;
      } else if (held > 1 && entry(number).canPack()) {
        listed += 1 + told + Math.min(held, namedBy(entry(number)).size());
        packed += 1 + held;
      } else {
        listed += Math.max(held, told);
      }
    }
    claims.values().reserve(listed + listed / 16);
    claims.ceilings().reserve(packed);
  }

  /** Scale factors are a statistic of the whole zone, which so counts as a group. */
  private int countGroups(List<Digest.ScaleFactor> factors, Updates updates) {
    BitSet told = new BitSet(groups());
    boolean addsZone = !factors.isEmpty();
    for (int update = 0; update < updates.size(); update++) {
      told.set(groupNumber(updates.number(update)));
    }
    for (int group = told.nextSetBit(0);
        addsZone && group >= 0;
        group = told.nextSetBit(group + 1)) {
      addsZone = groups.get(group).size() != sources;
    }
    return told.cardinality() + (addsZone ? 1 : 0);
  }

  private void claim(int update, Entry entry, Scratch scratch, Tallies claims) {
    Updates updates = scratch.updates;
    int number = updates.number(update);
    Updates.Kind kind = updates.kind(update);
    if (kind == Updates.Kind.CHANGES && claims.packsCeilings() && entry.canPack()) {
      claims.values().addAll(updates.values(), number);
      entry.pack(centres, number, namedBy(entry), scratch.index, claims);
    } else if (kind == Updates.Kind.CHANGES) {
      int shift = claims.values().nextCell() - centres.start(number);
      if (stale.get(number)) {
        claims.values().addAll(centres, number);
        entry.widen(centres, number, claims.values(), shift, namedBy(entry), scratch.index);
      } else {
        // A relay has always just worked these out. They are in the order of the centres.
        claims.values().addAll(filters.values(), number);
      }
      scratch.change(number, claims.values(), shift);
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

  private void recentre(int update, Entry entry, Scratch scratch) {
    Updates updates = scratch.updates;
    int number = updates.number(update);
    Rows values = updates.values();
    if (updates.factorOfCentres(update) != 1) {
      values.multiply(number, updates.factorOfCentres(update));
    }
    int first = centres.nextCell();
    if (updates.kind(update) == Updates.Kind.CHANGES) {
      scratch.change(number, centres, copyCentres(number, centres));
    } else {
      centres.addAll(values, number);
    }
    entry.dropNeedless(centres, first, entry.namesKeys() ? slacksOf(entry, scratch) : null);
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
    if (kept.isEmpty() ? !entry.unknown.isEmpty() : !kept.equals(entry.unknown)) {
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

  /** Adds a subject's centres to some rows, and returns how far the copies are from them. */
  private int copyCentres(int number, Rows into) {
    int shift = into.nextCell() - centres.start(number);
    into.addAll(centres, number);
    return shift;
  }

  /**
   * Nearly every beat scales a sum's centres, so a coordinator keeps no copy of their filters.
   * Those of any other subject last for many beats, and a copy saves fetching the parts of its
   * rule.
   */
  private void claimFilters(int number, Tallies claims) {
    if (question(number).combination() == Combination.SUM) {
      writeFilters(number, claims);
    } else {
      claims.copy(filters(number), number);
    }
  }

  /** Gives some tallies the filters of a subject. */
  private void writeFilters(int number, Tallies into) {
    Entry entry = entry(number);
    Rows values = into.values();
    Slacks.Named named = namedBy(entry);
    boolean packs = into.packsCeilings() && entry.canPack();
    RowIndex index = packs || entry.namesKeys() ? SCRATCH.get().index : null;
    if (index != null) {
      index.index(centres, number);
    }
    if (packs) {
      entry.pack(centres, number, named, requireNonNull(index), into);
    } else {
      entry.widen(centres, number, values, copyCentres(number, values), named, index);
      entry.close(values, number);
    }
    boolean isSharp = areFiltersSharp(number, entry);
    into.put(number, entry.subject, entry.unknown, entry.extraSeries, Double.NaN, isSharp);
  }

  private boolean areFiltersSharp(int number, Entry entry) {
    return areExact[number] && !entry.lacksBuckets && !isAnyRounded(centres, number);
  }

  private Slacks.Named namedBy(Entry entry) {
    if (!entry.namesKeys()) {
      return Slacks.Named.NONE;
    } else if (entry.named == null) {
      entry.named = new Slacks.Named(entry.shape().named(), keys, SCRATCH.get().memo);
    }
    return entry.named;
  }

  private Slacks slacksOf(Entry entry, Scratch scratch) {
    scratch.slacks.turnTo(namedBy(entry), keys);
    return scratch.slacks;
  }

  private void scale(int number, double factor) {
    steps += centres.size(number);
    stale.set(number);
    centres.multiply(number, factor);
  }

  private static boolean isAnyRounded(Rows rows, int row) {
    for (int cell = rows.start(row); cell < rows.end(row); cell++) {
      if (Slack.isRounded(rows.lo(cell), rows.hi(cell))) {
        return true;
      }
    }
    return false;
  }

  private void add(int number, Subject given, long fromUs, int token) {
    require(number < MAX_SUBJECTS && subject(number) == null, "a subject's number is taken");
    checkNew(given);
    size = Math.max(size, number + 1);
    if (size > entries.length) {
      grow(size + size / 2);
    }
    questionNumbers[number] = questions.acquire(given.question());
    Entry entry = new Entry(enterGroup(number, given), token);
    entries[number] = entry;
    sinceUs[number] = fromUs;
    oldestFirst.add(number);
    setRule(number, entry.rule());
  }

  private void grow(int room) {
    entries = Arrays.copyOf(entries, room);
    subjects = Arrays.copyOf(subjects, room);
    listings = Arrays.copyOf(listings, room);
    questionNumbers = Arrays.copyOf(questionNumbers, room);
    groupNumbers = Arrays.copyOf(groupNumbers, room);
    sinceUs = Arrays.copyOf(sinceUs, room);
    areExact = Arrays.copyOf(areExact, room);
  }

  /**
   * Gives a number its subject, and returns that. Equal questions and groups share one object,
   * which stays in the processor's cache through a beat.
   */
  private Subject enterGroup(int number, Subject given) {
    groupNumbers[number] = groups.acquire(given.sources());
    Subject subject =
        new Subject(
            questions.get(questionNumbers[number]),
            groups.get(groupNumbers[number]),
            given.variants());
    subjects[number] = subject;
    numbers.put(subject, number);
    return subject;
  }

  private void setStretch(int number, Stretch stretch) {
    entry(number).setStretch(stretch);
    areExact[number] = entry(number).isExactWith(stretch);
    stale.set(number);
  }

  private void setRule(int number, Rule rule) {
    entry(number).setRule(rule);
    listings[number] = rule.listing();
    areExact[number] = rule.isExact();
    stale.set(number);
  }

  /** Keeps only a centre that has no key, since a key may name a server that has left the group. */
  private void regroup(int number, Subject subject) {
    Entry entry = entry(number);
    require(entry.subject.question().equals(subject.question()), "a subject changes its question");
    checkNew(subject);
    numbers.removeInt(entry.subject);
    groups.release(groupNumbers[number]);
    entry.setSubject(enterGroup(number, subject));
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
    questions.release(questionNumbers[number]);
    groups.release(groupNumbers[number]);
    entries[number] = null;
    subjects[number] = null;
    listings[number] = null;
  }

  private Entry entry(int number) {
    return requireNonNull(entries[known(number)]);
  }

  /** Returns a number that some subject has, and refuses any other. */
  private int known(int number) {
    require(number < size && entries[number] != null, "an unknown subject");
    return number;
  }

  private static boolean areAll(List<UnknownSources> unknown, Positions group) {
    return unknown.size() == 1 && unknown.get(0).sources().equals(group);
  }

  /** Refuses a list that names a source twice, or one that is not in the group. */
  private static void checkUnknown(List<UnknownSources> unknown, Positions group) {
    if (unknown.isEmpty() || (areAll(unknown, group) && group.size() > 0)) {
      return;
    }
    BitSet named = unknown.size() > 1 ? new BitSet() : null;
    for (UnknownSources some : unknown) {
      Positions sources = some.sources();
      require(
          sources.size() > 0
              && areAmong(sources, group)
              && (named == null || !sources.anyIn(named)),
          "a source is left out of a group that does not have it");
      if (named != null) {
        sources.addTo(named);
      }
    }
  }

  private static boolean areAmong(Positions sources, Positions group) {
    int found = 0;
    for (int index = 0; index < group.size() && found < sources.size(); index++) {
      found += group.get(index) == sources.get(found) ? 1 : 0;
    }
    return found == sources.size();
  }
}
