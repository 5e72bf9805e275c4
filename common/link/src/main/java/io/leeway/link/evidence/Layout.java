package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.Objects.requireNonNull;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.keyed.KeyedValue;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session's numbered subjects, each with its rule and the centres of its cells. The relay and its
 * coordinator each keep one, and apply the same plans and digests in the same order, so the two are
 * always equal.
 *
 * <p>A coordinator answers from what {@link #apply(Digest.Changes, BitSet, Listener)} returns, and
 * a relay checks that same result against its sources' readings before it sends a digest.
 */
public final class Layout {
  public static final int MAX_SUBJECTS = 1 << 20;

  /**
   * The most centres that are kept. A subject whose centres do not fit is reported at every beat.
   */
  public static final int MAX_CELLS = 600_000;

  /** Is told how cells have moved, which shows how noisy they are. */
  public interface Listener {
    Listener NONE = (number, centres, values) -> {};

    /** Called when some values are about to replace a subject's centres. */
    void onRecentred(int number, List<KeyedValue> centres, List<KeyedValue> values);
  }

  private static final class Entry {
    Subject subject;
    final long sinceUs;
    final int token;
    Rule rule = Rule.exact(Listing.ALL);
    List<KeyedValue> centres = List.of();
    List<Tally.UnknownSources> unknown = List.of();
    int extraSeries;

    /** It follows from the fields above, and is worked out when it is next needed. */
    @Nullable Tally filter;

    Entry(Subject subject, long sinceUs, int token) {
      this.subject = subject;
      this.sinceUs = sinceUs;
      this.token = token;
    }

    /** Returns whether it is a histogram of which a probe could tell more buckets. */
    boolean lacksBuckets() {
      return subject.question().histogramQuantile() != null && !rule.listing().equals(Listing.ALL);
    }
  }

  /** Passing over so many subjects takes about as long as working on one cell. */
  private static final int SUBJECTS_PER_STEP = 16;

  private final KeyPool keys;
  private final List<@Nullable Entry> entries = new ArrayList<>();
  private final Object2IntMap<Subject> numbers = new Object2IntOpenHashMap<>();
  private final IntSet oldestFirst = new IntLinkedOpenHashSet();
  private final Map<Question, Question> questions = new HashMap<>();
  private int slots;
  private int sources;
  private List<Plan.Warmup> warmups = List.of();
  private long plans;
  private int cells;
  private long steps;

  /** Starts empty, for a zone that has so many slots and sources in them. */
  public Layout(int slots, int sources, KeyPool keys) {
    this.slots = slots;
    this.sources = sources;
    this.keys = keys;
  }

  /** Returns how many plans and reassignments it has applied. */
  public long plans() {
    return plans;
  }

  /**
   * Returns the work that digests have caused beyond reading them: about one step for each cell
   * that they have touched.
   */
  public long steps() {
    return steps;
  }

  /** Returns a number that is above every subject's. */
  public int size() {
    return entries.size();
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
    Entry entry = number < entries.size() ? entries.get(number) : null;
    return entry == null ? null : entry.subject;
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
    return entry(number).rule;
  }

  /** Returns the values last reported of a subject. By themselves they prove nothing. */
  public List<KeyedValue> centres(int number) {
    return entry(number).centres;
  }

  /** Returns what a digest claims of a subject if it covers it and has no update of it. */
  public Tally filter(int number) {
    Entry entry = entry(number);
    if (entry.filter == null) {
      KeyedSummary filters = entry.rule.filterAround(entry.centres, entry.subject);
      boolean isSharp =
          entry.rule.isExact()
              && !entry.lacksBuckets()
              && entry.centres.stream().noneMatch(Slack::isRounded);
      entry.filter =
          new Tally(entry.subject, filters, entry.unknown, entry.extraSeries, Double.NaN, isSharp);
    }
    return entry.filter;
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
    plan.regrouped().forEach(changed -> regroup(changed.number(), intern(changed.subject())));
    plan.added()
        .forEach(
            added ->
                add(
                    added.number(),
                    new Entry(intern(added.subject()), plan.sinceUs(), added.token())));
    for (Plan.NewRule changed : plan.rules()) {
      Entry entry = entry(changed.number());
      entry.rule = changed.replacing(entry.rule);
      entry.filter = null;
    }
  }

  /**
   * Applies a digest's scale factors, which come before its updates. Exact cells are not scaled.
   */
  public void scale(List<Digest.ScaleFactor> factors) {
    Map<Question, Float> byQuestion = new HashMap<>();
    for (Digest.ScaleFactor scale : factors) {
      require(scale.factor() > 0 && Float.isFinite(scale.factor()), "an impossible scale factor");
      byQuestion.put(entry(scale.subject()).subject.question(), scale.factor());
    }
    steps += factors.isEmpty() ? 0 : size();
    for (int number = 0; number < entries.size() && !factors.isEmpty(); number++) {
      Entry entry = entries.get(number);
      Float factor = entry == null ? null : byQuestion.get(entry.subject.question());
      if (entry != null && factor != null && !entry.rule.isExact()) {
        steps += entry.centres.size();
        entry.centres = scaled(entry.centres, factor);
        entry.filter = null;
      }
    }
  }

  /**
   * Applies a digest's updates, and returns what it claims of each subject that it covers, by
   * number.
   */
  public @Nullable Tally[] apply(Digest.Changes changes, BitSet covered, Listener listener) {
    require(covered.length() <= size(), "an unknown subject");
    @Nullable Tally[] claims = new Tally[size()];
    steps += 1 + size() / SUBJECTS_PER_STEP;
    List<Update> updates = Update.decode(changes.updates(), keys);
    require(
        countGroups(changes.factors(), updates) == changes.groups(),
        "a digest miscounts its groups");
    for (Update update : updates) {
      Tally claim = claimOf(update);
      claims[update.number()] = covered.get(update.number()) ? claim : null;
      if (changes.recentres()) {
        listener.onRecentred(update.number(), centres(update.number()), update.values().listed());
        recentre(entry(update.number()), update);
      }
    }
    for (int number = covered.nextSetBit(0); number >= 0; number = covered.nextSetBit(number + 1)) {
      if (claims[number] == null) {
        claims[number] = filter(number);
        steps += 1 + centres(number).size();
      }
    }
    return claims;
  }

  /**
   * Returns how many groups a digest tells of. Its scale factors are a statistic of the whole zone.
   */
  public int countGroups(List<Digest.ScaleFactor> factors, List<Update> updates) {
    Set<Positions> groups = new HashSet<>();
    updates.forEach(update -> groups.add(entry(update.number()).subject.sources()));
    boolean addsZone =
        !factors.isEmpty() && groups.stream().noneMatch(group -> group.size() == sources);
    return groups.size() + (addsZone ? 1 : 0);
  }

  private Tally claimOf(Update update) {
    Entry entry = entry(update.number());
    checkUnknown(update.unknown(), entry.subject.sources());
    KeyedSummary values = update.values();
    if (update.kind() == Update.Kind.CHANGES) {
      steps += entry.centres.size();
      KeyedSummary filters = filter(update.number()).summary();
      values = new KeyedSummary(replaced(filters.listed(), values.listed()), filters.unlisted());
    }
    boolean isSharp =
        switch (update.kind()) {
          case CHANGES -> filter(update.number()).isSharp();
          case WHOLE ->
              !entry.lacksBuckets()
                  && (entry.rule.isExact() || values.listed().stream().noneMatch(Slack::isRounded));
          case PROBED -> true;
        };
    return new Tally(
        entry.subject, values, update.unknown(), update.extraSeries(), update.peak(), isSharp);
  }

  private void recentre(Entry entry, Update update) {
    List<KeyedValue> values = update.values().listed();
    List<KeyedValue> centres =
        new ArrayList<>(
            update.kind() == Update.Kind.CHANGES ? replaced(entry.centres, values) : values);
    centres.removeIf(value -> !entry.rule.keeps(value, entry.subject.combination()));
    cells -= Tally.sizeOf(entry.centres);
    entry.centres = cells + Tally.sizeOf(centres) <= MAX_CELLS ? List.copyOf(centres) : List.of();
    cells += Tally.sizeOf(entry.centres);
    entry.unknown = update.unknown();
    entry.extraSeries = update.extraSeries();
    entry.filter = null;
  }

  /**
   * Has equal questions share one object, which stays in the processor's cache through a beat.
   * Forgetting the questions only loses some of the sharing.
   */
  private Subject intern(Subject subject) {
    if (questions.size() > numbers.size()) {
      questions.clear();
    }
    return new Subject(
        questions.computeIfAbsent(subject.question(), first -> first),
        subject.sources(),
        subject.variants());
  }

  private void add(int number, Entry entry) {
    require(number < MAX_SUBJECTS && subject(number) == null, "a subject's number is taken");
    checkNew(entry.subject);
    while (entries.size() <= number) {
      entries.add(null);
    }
    entries.set(number, entry);
    numbers.put(entry.subject, number);
    oldestFirst.add(number);
  }

  /** Keeps only a centre that has no key, since a key may name a server that has left the group. */
  private void regroup(int number, Subject subject) {
    Entry entry = entry(number);
    require(entry.subject.question().equals(subject.question()), "a subject changes its question");
    checkNew(subject);
    numbers.removeInt(entry.subject);
    numbers.put(subject, number);
    entry.subject = subject;
    if (!entry.centres.stream().allMatch(centre -> centre.key().equals(Key.NONE))) {
      cells -= Tally.sizeOf(entry.centres);
      entry.centres = List.of();
    }
    entry.unknown = List.of();
    entry.extraSeries = 0;
    entry.filter = null;
  }

  private void checkNew(Subject subject) {
    require(subject.sources().allBelow(slots), "a group of unknown sources");
    require(numberOf(subject) < 0, "a subject has two numbers");
  }

  private void remove(int number) {
    oldestFirst.remove(number);
    cells -= Tally.sizeOf(entry(number).centres);
    numbers.removeInt(entry(number).subject);
    entries.set(number, null);
  }

  private Entry entry(int number) {
    Entry entry = number < entries.size() ? entries.get(number) : null;
    require(entry != null, "an unknown subject");
    return requireNonNull(entry);
  }

  /** Refuses a list that names a source twice, or one that is not in the group. */
  private static void checkUnknown(List<Tally.UnknownSources> unknown, Positions group) {
    if (unknown.isEmpty()) {
      return;
    }
    BitSet named = new BitSet();
    for (Tally.UnknownSources some : unknown) {
      Positions sources = some.sources();
      require(
          sources.size() > 0 && sources.stream().allMatch(group::contains) && !sources.anyIn(named),
          "a source is left out of a group that does not have it");
      sources.addTo(named);
    }
  }

  private static List<KeyedValue> replaced(List<KeyedValue> values, List<KeyedValue> changes) {
    Map<Key, KeyedValue> byKey = new KeyedSummary(values, null).byKey();
    changes.forEach(value -> byKey.put(value.key(), value));
    return List.copyOf(byKey.values());
  }

  private static List<KeyedValue> scaled(List<KeyedValue> values, double factor) {
    KeyedValue[] scaled = new KeyedValue[values.size()];
    for (int cell = 0; cell < scaled.length; cell++) {
      KeyedValue value = values.get(cell);
      scaled[cell] =
          new KeyedValue(
              value.key(),
              factor * value.lo(),
              factor * value.hi(),
              value.surely(),
              value.possibly());
    }
    return List.of(scaled);
  }
}
