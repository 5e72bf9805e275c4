package io.leeway.coordinator.allocation;

import io.leeway.coordinator.terms.Allowance;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.KeyedValueCodec;
import io.leeway.protocol.number.Range;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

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
  private static final double AT_RELAYS = 0.4;

  /**
   * The bounds that the coordinators put on the keys which they leave out may overstate one by this
   * share of the gap.
   */
  private static final double AT_COORDINATORS = 0.6;

  /** The set has this many keys for each leader when it is chosen. */
  private static final int KEYS_PER_LEADER = 3;

  /** Rounding may take one part in two to this power of a leader's width. */
  private static final int SPARE_BITS = 6;

  private final LiveTerm term;
  private final double ownShare;
  private final Set<Key> keys;
  private final double gap;
  private final double lastLeader;
  private final int valueBits;

  /** Takes the share of the term's members that are in this coordinator's zones. */
  Watchlist(LiveTerm term, KeyedSummary latest, double ownShare) {
    this.term = term;
    this.ownShare = ownShare;
    Listing held = term.listing();
    double overstated = term.statistics().gap() * AT_RELAYS;
    ToDoubleFunction<KeyedValue> likely =
        value ->
            value.range().isOpen()
                ? value.hi()
                : Math.max(value.range().middle(), value.hi() - overstated);
    List<KeyedValue> ranked =
        latest.listed().stream().sorted(Comparator.comparingDouble(likely).reversed()).toList();
    this.keys =
        choose(ranked.stream().map(KeyedValue::key).toList(), held.wanted(), term.leadersNeeded());
    Range last = term.pivotOf(latest);
    double rival =
        ranked.stream()
            .filter(value -> !keys.contains(value.key()))
            .mapToDouble(likely)
            .findFirst()
            .orElse(0);
    this.lastLeader = last == null || last.isOpen() ? 0 : last.lo();
    this.gap = Double.isFinite(lastLeader - rival) ? Math.max(0, lastLeader - rival) : 0;
    this.valueBits =
        bitsFor(ranked.subList(0, Math.min(ranked.size(), term.leadersNeeded())), term.allowance());
    term.statistics().onGapChosen(gap);
  }

  Set<Key> keys() {
    return keys;
  }

  /**
   * Returns the rule of a subject that has this share of the term's members, and these slacks for
   * the watched keys.
   */
  Rule ruleOf(double share, Map<Key, Slack> named) {
    double ceiling = AT_RELAYS * gap * share;
    Slack.Band band =
        ceiling > 0 ? new Slack.Band(new Range(0, ceiling / 2), new Range(0, ceiling)) : null;
    return new Rule(
        named, new Slack(HalfWidth.of(ceiling, 0, false), band), listingAbove(ceiling / 2));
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

  private static int bitsFor(List<KeyedValue> leaders, Allowance allowance) {
    int bits = KeyedValueCodec.COARSEST_BITS;
    for (KeyedValue leader : leaders) {
      bits =
          Math.max(
              bits,
              Math.getExponent(leader.hi())
                  - Math.getExponent(allowance.widthOf(leader))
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
