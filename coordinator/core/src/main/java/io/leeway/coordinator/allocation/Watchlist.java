package io.leeway.coordinator.allocation;

import io.leeway.coordinator.terms.Allowance;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermStatistics.Headroom;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The keys that matter to a sum which is only ranked: the recent leaders and their nearest rivals,
 * as in TPUT (Cao and Wang, 2004). Every other key need only stay behind them, so it has a ceiling
 * and no other filter. The gap to the best of those keys is shared among the subjects, each of
 * which lists only the keys that are large beside its share.
 */
final class Watchlist {
  /**
   * Relays' ceilings may overstate any other key by this share of the gap between the last leader
   * and the best such key.
   */
  private static final double AT_RELAYS = 0.35;

  /**
   * The best such key may be overstated by this share of the gap besides, and others in proportion.
   */
  private static final double FOR_RISES = 0.2;

  /** No key may rise by more than this share of itself unreported. */
  private static final double LARGEST_RISE = 0.5;

  /** New ceilings go to every subject, so the old are kept until they are out by this factor. */
  private static final double TOLERANCE = 1.25;

  /**
   * The bounds that the coordinators put on the keys which they leave out may overstate one by this
   * share of the gap.
   */
  private static final double AT_COORDINATORS = 0.75;

  /** The set has this many keys for each leader when it is chosen. */
  private static final int KEYS_PER_LEADER = 3;

  /** Rounding may take one part in two to this power of a leader's width. */
  private static final int SPARE_BITS = 6;

  /** The number of members is rounded up to this grid, so that a join seldom changes a ceiling. */
  private static final FloatGrid COUNTS = new FloatGrid(2);

  private final LiveTerm term;
  private final double ownShare;
  private final Set<Key> keys;
  private final double gap;
  private final double lastLeader;
  private final int valueBits;
  private final int members;
  private final Headroom headroom;
  private final Map<Integer, Rule> rulesBySize = new HashMap<>();

  /** Takes how many members the term has, and how many of them are in this coordinator's zones. */
  Watchlist(LiveTerm term, KeyedSummary latest, int members, int ownMembers) {
    this.term = term;
    this.members = members;
    this.ownShare = (double) ownMembers / members;
    Listing held = term.listing();
    Headroom given = term.statistics().headroom();
    IntToDoubleFunction likely =
        cell ->
            latest.range(cell).isOpen()
                ? latest.hi(cell)
                : Math.max(
                    latest.middle(cell), (latest.hi(cell) - given.ceiling()) / (1 + given.rise()));
    int[] ranked = IntStream.range(0, latest.size()).toArray();
    IntArrays.stableSort(
        ranked,
        (one, other) -> Double.compare(likely.applyAsDouble(other), likely.applyAsDouble(one)));
    this.keys =
        choose(
            Arrays.stream(ranked).mapToObj(latest::key).toList(),
            held.wanted(),
            term.leadersNeeded());
    Range last = term.pivotOf(latest);
    double rival =
        Arrays.stream(ranked)
            .filter(cell -> !keys.contains(latest.key(cell)))
            .mapToDouble(likely)
            .findFirst()
            .orElse(0);
    this.lastLeader = last == null || last.isOpen() ? 0 : last.lo();
    this.gap = Double.isFinite(lastLeader - rival) ? Math.max(0, lastLeader - rival) : 0;
    int bits =
        bitsFor(
            latest,
            Arrays.copyOf(ranked, Math.min(ranked.length, term.leadersNeeded())),
            term.allowance());
    this.valueBits = held.valueBits() == bits + 1 ? bits + 1 : bits;
    float rise = gap == 0 ? 0 : (float) Math.min(LARGEST_RISE, FOR_RISES * gap / Math.abs(rival));
    boolean isKept =
        isNear(given.rise(), rise, TOLERANCE * TOLERANCE)
            && isNear(given.ceiling(), AT_RELAYS * gap, TOLERANCE);
    this.headroom = isKept ? given : new Headroom(rise, AT_RELAYS * gap);
    term.statistics().onHeadroomChosen(headroom);
  }

  Set<Key> keys() {
    return keys;
  }

  /** Returns the rule of a subject with so many members, given one that weighs the watched keys. */
  Rule ruleOf(int size, Rule weighed) {
    Rule rule = rulesBySize.get(size);
    if (rule == null) {
      double ceiling = headroom.ceiling() * size / COUNTS.valueAt(COUNTS.ceiling(members));
      Slack.Band band =
          ceiling > 0 ? new Slack.Band(new Range(0, ceiling / 2), new Range(0, ceiling)) : null;
      Slack others = new Slack(new HalfWidth(headroom.rise(), true), band);
      rule = new Rule(weighed.named(), others, listingAbove(ceiling / 2), weighed.stretch());
      rulesBySize.put(size, rule);
    }
    return rule;
  }

  /**
   * Returns what this coordinator is to list of its own part. A key that it lists is overstated
   * only by the others.
   */
  Listing ownListing() {
    return listingAbove(
        gap == 0 ? 0 : AT_COORDINATORS * ownShare * Math.min(lastLeader, gap / (1 - ownShare)));
  }

  private Listing listingAbove(double floor) {
    Listing listing =
        floor > 0
            ? Listing.of(Integer.MAX_VALUE, keys, new Range(floor, Range.ALL.hi()))
            : Listing.of(term.firstListing().leaders(), keys, Range.ALL);
    return listing.withValueBits(valueBits);
  }

  private static boolean isNear(double one, double other, double factor) {
    return one <= factor * other && other <= factor * one;
  }

  private static int bitsFor(KeyedSummary values, int[] leaders, Allowance allowance) {
    int bits = SPARE_BITS;
    for (int leader : leaders) {
      bits =
          Math.max(
              bits,
              Math.getExponent(values.hi(leader))
                  - Math.getExponent(allowance.widthOf(values, leader))
                  + SPARE_BITS);
    }
    return Math.min(bits, FloatGrid.BITS_OF_A_DOUBLE);
  }

  /**
   * A new set makes every group report, so the set is kept while it has the leaders and their
   * nearest rivals.
   */
  private static Set<Key> choose(List<Key> ranked, Set<Key> held, int k) {
    boolean serves = held.containsAll(ranked.subList(0, Math.min(ranked.size(), k + (k + 1) / 2)));
    return serves
        ? held
        : Collections.unmodifiableSet(
            new TreeSet<>(ranked.subList(0, Math.min(ranked.size(), KEYS_PER_LEADER * k))));
  }
}
