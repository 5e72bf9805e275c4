package io.leeway.model.roster;

import static java.util.Objects.requireNonNullElse;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.ZoneIndex.Holders;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches rosters, which is work that grows with the fleet. A {@link Roster} and a {@link
 * MemberSet} are only values.
 *
 * <p>One scan of a large fleet can outlast a heartbeat, so it reports {@link Progress} after each
 * zone. It keeps an index for each label that it has searched by. Use it on one thread.
 */
public final class RosterScanner {
  /** Between the few rosters that are in use at once. */
  private static final int DIFFERENCES_KEPT = 6;

  private static final int LOOKUPS_PER_STEP = 4;
  private static final int SOURCES_PER_STEP = 32;

  /** With so many zones, a pattern is first tried on the fleet's values, to rule zones out. */
  private static final int MANY_ZONES = 500;

  /** Servers can make up any number of labels. */
  private static final int COUNTS_KEPT = 256;

  /** A label's values in a roster, which is held weakly since none may be asked about again. */
  private record Count(WeakReference<Roster> roster, long values) {}

  private final Map<String, Count> countByLabel = new HashMap<>();
  private final Map<String, ZoneIndex> indexByLabel = new HashMap<>();
  private final Deque<RosterDifference> newestDifferences = new ArrayDeque<>();
  private final Map<Selector, MemberSetCache> retained = new HashMap<>();
  private final StandingSelectors standing;
  private final Progress progress;

  /** The newest roster that has been searched. The indexes are of it, or are brought up to it. */
  private Roster searched = Roster.EMPTY;

  /** A put asks for the same selector several times running. */
  private MemberSet lastFound = MemberSet.NONE;

  public RosterScanner(Progress progress) {
    this.progress = progress;
    this.standing = new StandingSelectors(this);
  }

  /**
   * Returns the cache that all users of a standing selector share. Each must {@link #release} it.
   */
  public MemberSetCache retain(Selector selector) {
    MemberSetCache cache =
        retained.computeIfAbsent(selector, first -> new MemberSetCache(first, this));
    cache.retain();
    return cache;
  }

  public void release(MemberSetCache cache) {
    if (cache.release()) {
      retained.remove(cache.selector());
    }
  }

  /**
   * Returns the retained selectors whose members may differ between two rosters. Some may repeat.
   */
  public Collection<MemberSetCache> touchedBetween(Roster before, Roster after) {
    return requireNonNullElse(standing.touchedBetween(before, after), retained.values());
  }

  /** Returns the retained selectors whose members may differ between two versions of a zone. */
  public List<MemberSetCache> touchedBetween(Zone before, Zone after) {
    List<MemberSetCache> touched = new ArrayList<>();
    standing
        .index()
        .route(SlotChange.between(before, after), (cache, changes) -> touched.add(cache));
    return touched;
  }

  public MemberSet findMembers(Term term, Roster roster) {
    return findMembers(term.selector(), roster).countingFor(term);
  }

  /** Whatever their metrics, and including those in maintenance. */
  public MemberSet findMembers(Selector selector, Roster roster) {
    return findMembers(selector, roster, MemberSet.NONE);
  }

  /**
   * Looks only at what differs between the two rosters.
   *
   * @param known the same selector's members in another roster, or {@link MemberSet#NONE}
   */
  public MemberSet findMembers(Selector selector, Roster roster, MemberSet known) {
    if (known != MemberSet.NONE) {
      return move(selector, known, roster);
    }
    lastFound =
        move(selector, lastFound.isOf(selector) ? lastFound : search(selector, roster), roster);
    return lastFound;
  }

  /**
   * What it costs to find a selector's members: instructions, times the values that they run on.
   */
  public long matchingCost(Selector selector, Roster roster) {
    return matchingCost(selector, roster, Matcher::instructions);
  }

  /** The same, by another count of each matcher's instructions. */
  public long matchingCost(Selector selector, Roster roster, ToIntFunction<Matcher> count) {
    long cost = 0;
    for (Matcher matcher : selector.matchers()) {
      int instructions = count.applyAsInt(matcher);
      if (instructions > 0 && !isLeftToSeries(matcher, roster)) {
        cost += instructions * countValues(matcher.label(), roster);
      }
    }
    return cost;
  }

  /**
   * What it would cost to find a selector's members, beyond what any search does. Each matcher but
   * an equality or a short list is tried on every value of its label, and its verdicts are applied
   * to every source.
   */
  public long stepsToSearch(Selector selector, Roster roster) {
    long steps = matchingCost(selector, roster);
    for (Matcher matcher : selector.matchers()) {
      if (matcher.fewValues().isEmpty() && !isLeftToSeries(matcher, roster)) {
        steps += countValues(matcher.label(), roster) / LOOKUPS_PER_STEP;
        steps += roster.sources() / SOURCES_PER_STEP;
      }
    }
    return steps;
  }

  /** A value counts once for each zone that has it. Only the zones that have changed are asked. */
  private long countValues(String label, Roster roster) {
    Count last = countByLabel.get(label);
    Roster earlier = last == null ? null : last.roster().get();
    long values = last == null || earlier == null ? 0 : last.values();
    earlier = requireNonNullElse(earlier, Roster.EMPTY);
    for (int number : scan(IntList.of(roster.zonesUnlike(earlier)))) {
      values += countValues(label, roster.zone(number)) - countValues(label, earlier.zone(number));
    }
    if (countByLabel.size() > COUNTS_KEPT) {
      countByLabel.clear();
    }
    countByLabel.put(label, new Count(new WeakReference<>(roster), values));
    return values;
  }

  private static int countValues(String label, @Nullable Zone zone) {
    return zone == null ? 0 : zone.byValueOf(label).size();
  }

  /** For a loop that does the work of one zone for each item. Each turn is reported as progress. */
  public <T> Iterable<T> scan(List<T> perZone) {
    return () ->
        new Iterator<>() {
          private final Iterator<T> items = perZone.iterator();

          @Override
          public boolean hasNext() {
            return items.hasNext();
          }

          @Override
          public T next() {
            progress.onStep();
            return items.next();
          }
        };
  }

  /**
   * Works out what searching a roster for some selectors will need, on any thread. No other thread
   * may have the roster yet.
   *
   * @return the step that makes this scanner turn to it, from rosters with which it shares no zone
   */
  public Runnable prepareFor(Roster roster, Stream<Selector> selectors) {
    roster.zones().parallelStream()
        .forEach(
            zone -> {
              zone.labelNames();
              zone.commonNames();
              zone.heapBytes();
              roster.metrics().forEach(metric -> zone.countingFor(metric.name()));
              zone.countingFor(MemberMetrics.SERIES);
            });
    Map<String, ZoneIndex> indexes = new HashMap<>();
    selectors
        .flatMap(selector -> selector.matchers().stream())
        .filter(
            matcher ->
                !matcher.fewValues().isEmpty() && roster.labelNames().contains(matcher.label()))
        .forEach(matcher -> indexes.computeIfAbsent(matcher.label(), ZoneIndex::new));
    List.copyOf(indexes.values()).parallelStream()
        .forEach(index -> index.moveTo(roster, new RosterScanner(Progress.IGNORED)));
    return () -> {
      indexByLabel.clear();
      indexByLabel.putAll(indexes);
      newestDifferences.clear();
      searched = roster;
      lastFound = MemberSet.NONE;
    };
  }

  /** In this roster or a newer one, so that the indexes never move back. */
  private MemberSet search(Selector selector, Roster roster) {
    searched = roster.revision() >= searched.revision() ? roster : searched;
    List<Holders> indexed = new ArrayList<>();
    int[] zones = findCandidateZones(selector, indexed);
    if (indexed.size() == selector.matchers().stream().filter(this::mayFailAServer).count()) {
      progress.onStep();
      return new MemberSet(countInAll(selector, zones, indexed), searched);
    }
    Census census = new Census(selector, null, zones.length);
    // The members of a regular expression are kept, or it would run again during a beat.
    boolean keepsMembers = hasPattern(selector);
    for (int number : zones) {
      Zone zone = searched.zones().get(number);
      Positions members = zone.select(selector);
      if (members != null) {
        census.append(number, members.size(), keepsMembers ? zone.intern(members) : null);
      }
      progress.onStep();
    }
    return new MemberSet(census.trimmed(), searched);
  }

  /** A test of a label that no source has is left to their series. */
  private boolean mayFailAServer(Matcher matcher) {
    return !(isLeftToSeries(matcher, searched) && searched.commonNames().allPassWithout(matcher));
  }

  /**
   * Returns at least as many as the values that a label has in a roster, the empty one included.
   */
  int mostValuesOf(String label, Roster roster) {
    if (roster.lacksLabel(label)) {
      return 1;
    }
    searched = roster.version() >= searched.version() ? roster : searched;
    return searched == roster ? indexOf(label).values() : roster.sources();
  }

  private MemberSet move(Selector selector, MemberSet known, Roster roster) {
    if (known.roster() == roster) {
      return known;
    }
    List<SlotChange> changes = differenceBetween(known.roster(), roster).changesOf(selector);
    return new MemberSet(known.census().after(changes, roster), roster);
  }

  void onStep() {
    progress.onStep();
  }

  StandingSelectors standing() {
    return standing;
  }

  /** A regular expression is run on each value once, which is no more than a put is charged. */
  List<SlotChange> passing(List<Matcher> matchers, List<SlotChange> changes) {
    if (matchers.isEmpty() || changes.isEmpty()) {
      return changes;
    }
    Map<List<Object>, Boolean> verdicts = new HashMap<>();
    List<SlotChange> passed = new ArrayList<>();
    for (SlotChange change : scan(changes)) {
      boolean passesAll = true;
      for (int at = 0; passesAll && at < matchers.size(); at++) {
        passesAll = passes(change.member(), matchers.get(at), verdicts);
      }
      if (passesAll) {
        passed.add(change);
      }
    }
    return passed;
  }

  private static boolean passes(
      Member member, Matcher matcher, Map<List<Object>, Boolean> verdicts) {
    String value = matcher.instructions() == 0 ? "" : member.label(matcher.label());
    return value.isEmpty()
        ? member.passes(matcher)
        : verdicts.computeIfAbsent(List.of(matcher, value), first -> matcher.accepts(value));
  }

  private static boolean hasPattern(Selector selector) {
    return selector.matchers().stream().anyMatch(matcher -> matcher.instructions() > 0);
  }

  RosterDifference differenceBetween(Roster before, Roster after) {
    for (RosterDifference known : newestDifferences) {
      if (known.isBetween(before, after)) {
        return known;
      }
    }
    newestDifferences.addFirst(new RosterDifference(before, after, this));
    if (newestDifferences.size() > DIFFERENCES_KEPT) {
      newestDifferences.removeLast();
    }
    return newestDifferences.getFirst();
  }

  /**
   * Returns the numbers, rising, of some zones outside which the selector has no members.
   *
   * @param indexed is given, by zone, those who pass each test that an index settles by itself
   */
  private int[] findCandidateZones(Selector selector, List<Holders> indexed) {
    IntList fewest = null;
    for (Matcher matcher : selector.matchers()) {
      if (searched.lacksLabel(matcher.label())) {
        if (!matcher.acceptsAbsent(true) && !matcher.acceptsAbsent(false)) {
          return new int[0];
        }
      } else if (!matcher.fewValues().isEmpty() && !searched.zones().isEmpty()) {
        ZoneIndex index = indexOf(matcher.label());
        Holders holders = index.holdersOfAny(matcher.fewValues());
        IntList having = holders.zones();
        IntList lacking = index.holdersOf("").zones();
        if (lacking.isEmpty() || matcher.equals(matcher.asWritten())) {
          indexed.add(holders);
        } else {
          having =
              IntList.of(
                  IntStream.concat(having.intStream(), lacking.intStream())
                      .sorted()
                      .distinct()
                      .toArray());
        }
        fewest = fewest == null || having.size() < fewest.size() ? having : fewest;
      }
    }
    for (Matcher matcher : selector.matchers()) {
      if ((fewest == null ? searched.zones().size() : fewest.size()) >= MANY_ZONES
          && matcher.fewValues().isEmpty()
          && !Member.isIdLabel(matcher.label())
          && !searched.lacksLabel(matcher.label())
          && !matcher.acceptsAbsent(false)) {
        IntList having = indexOf(matcher.label()).zonesPassing(matcher, this);
        fewest = fewest == null || having.size() < fewest.size() ? having : fewest;
      }
    }
    return fewest == null ? searched.zonesUnlike(Roster.EMPTY) : fewest.toIntArray();
  }

  /** An index is kept only for a label that some source has, since clients can make up names. */
  private ZoneIndex indexOf(String label) {
    ZoneIndex index = indexByLabel.computeIfAbsent(label, ZoneIndex::new);
    index.moveTo(searched, this);
    if (index.hasOnlyEmptyValue()) {
      indexByLabel.remove(label);
    }
    return index;
  }

  /**
   * Counts those who hold each of some values. A value that a whole zone holds is not looked at.
   */
  private Census countInAll(Selector selector, int[] zones, List<Holders> indexed) {
    Census census = new Census(selector, null, zones.length);
    int[] cursors = new int[indexed.size()];
    for (int number : zones) {
      int all = searched.sizeOf(number);
      int size = all;
      int narrowing = 0;
      for (int value = 0; value < cursors.length && size > 0; value++) {
        Holders holders = indexed.get(value);
        cursors[value] = holders.skipTo(number, cursors[value]);
        int holding = holders.countAt(cursors[value], number);
        narrowing += holding < all ? 1 : 0;
        size = Math.min(size, holding);
      }
      if (size > 0 && narrowing > 1) {
        Positions common = indexed.get(0).membersAt(cursors[0]);
        for (int value = 1; value < cursors.length; value++) {
          common = common.alsoIn(indexed.get(value).membersAt(cursors[value]));
        }
        size = common.size();
      }
      census.append(number, size, null);
    }
    return census.trimmed();
  }

  private static boolean isLeftToSeries(Matcher matcher, Roster roster) {
    return matcher.passesAbsent() && roster.lacksLabel(matcher.label());
  }
}
