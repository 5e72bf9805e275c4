package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Tally;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Update.Kind;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.KeyedValueCodec;
import io.leeway.protocol.number.Range;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.TrueTallies;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what one digest passes on: each subject that has left its filters or was probed. A group
 * costs one report however much is said of it, so its other subjects are then given new centres
 * too.
 */
final class DigestProposal implements DigestChecker.Proposal {
  /** Rounding may take one part in two to this power of a cell's slack. */
  private static final int SPARE_BITS = 6;

  private final TrueTallies truth;
  private final Layout layout;
  private final BitSet numbers;
  private final IntFunction<@Nullable Listing> probes;
  private final boolean mayScale;
  private final Set<Positions> reported = new HashSet<>();

  /**
   * Takes the listing with which each subject was probed, if it was, and whether the digest may
   * have scale factors.
   */
  DigestProposal(
      TrueTallies truth, Layout layout, IntFunction<@Nullable Listing> probes, boolean mayScale) {
    this.truth = truth;
    this.layout = layout;
    this.numbers = truth.numbers();
    this.probes = probes;
    this.mayScale = mayScale;
  }

  @Override
  public List<ScaleFactor> scaleFactors() {
    return mayScale ? ScaleFactors.find(truth, numbers, layout) : List.of();
  }

  @Override
  public List<Update> updates() {
    BitSet needed = new BitSet();
    numbers.stream()
        .filter(number -> probes.apply(number) != null || needsUpdate(number))
        .forEach(needed::set);
    needed.stream().forEach(number -> reported.add(truth.of(number).subject().sources()));
    List<Update> updates = new ArrayList<>();
    numbers.stream()
        .filter(number -> reported.contains(truth.of(number).subject().sources()))
        .forEach(
            number -> {
              Update update = updateOf(number);
              if (needed.get(number) || isWorthSending(update)) {
                updates.add(update);
              }
            });
    return updates;
  }

  private boolean needsUpdate(int number) {
    Tally tally = truth.of(number);
    Tally filter = requireNonNull(layout.filters().get(number));
    Rule rule = layout.rule(number);
    return !filter.contains(tally)
        || hasNewPeak(tally, rule)
        || lacksCells(filter.summary(), tally, rule);
  }

  /** A cell that is roaming, or is just as it was, gains nothing from a new centre. */
  private boolean isWorthSending(Update update) {
    List<KeyedValue> values = update.values().listed();
    Rule rule = layout.rule(update.number());
    if (values.isEmpty()
        || rule.isExact()
        || values.equals(KeyedSummary.of(layout.centres(), update.number()).listed())) {
      return false;
    }
    return !areRoaming(values, rule)
        || !areRoaming(KeyedSummary.of(layout.centres(), update.number()).listed(), rule);
  }

  private static boolean areRoaming(List<KeyedValue> values, Rule rule) {
    return values.stream().allMatch(value -> rule.slackOf(value.key()).roams(value.range()));
  }

  private Update updateOf(int number) {
    Tally tally = truth.of(number);
    Rule rule = layout.rule(number);
    double peak = hasNewPeak(tally, rule) ? tally.peak() : Double.NaN;
    Listing probe = probes.apply(number);
    if (probe != null && !probe.equals(Listing.NAMED)) {
      return new Update(
          number,
          Kind.PROBED,
          truth.listed(number),
          tally.unknown(),
          tally.extraSeries(),
          peak,
          KeyedValueCodec.MOST_BITS);
    }
    KeyedSummary filters = requireNonNull(layout.filters().get(number)).summary();
    List<KeyedValue> changes =
        tally.subject().combination().adds()
                && filters.listed().size() > 1
                && tally.summary().unlisted() == null
                && KeyedSummary.canList(tally.summary().listed())
                && truth.hasRoomForAll()
            ? changesOf(tally.summary(), filters, rule, probe != null)
            : null;
    return changes != null
            && changes.size() < filters.listed().size()
            && KeyedSummary.canList(changes)
        ? new Update(
            number,
            Kind.CHANGES,
            new KeyedSummary(changes, null),
            tally.unknown(),
            tally.extraSeries(),
            peak,
            bitsFor(changes, rule))
        : whole(number, peak, rule);
  }

  private Update whole(int number, double peak, Rule rule) {
    KeyedSummary values = truth.listed(number);
    return new Update(
        number,
        Kind.WHOLE,
        values,
        truth.of(number).unknown(),
        truth.of(number).extraSeries(),
        peak,
        bitsFor(values.listed(), rule));
  }

  /**
   * Returns the cells that have left their filters or have used up half of their slack, and for a
   * probe all that are named.
   */
  private static List<KeyedValue> changesOf(
      KeyedSummary values, KeyedSummary filters, Rule rule, boolean isProbed) {
    Map<Key, KeyedValue> unmatched = filters.byKey();
    Set<Key> owed = new TreeSet<>(rule.named().keySet());
    if (!isProbed) {
      owed.removeAll(unmatched.keySet());
    }
    List<KeyedValue> changes = new ArrayList<>();
    for (KeyedValue value : values.listed()) {
      KeyedValue own = unmatched.remove(value.key());
      KeyedValue filter = own == null ? filters.unlisted() : own;
      if (owed.remove(value.key())
          || filter == null
          || !filter.contains(value)
          || (own != null && isWorthRecentring(value, own, rule))) {
        changes.add(value);
      }
    }
    unmatched.values().stream()
        .filter(filter -> filter.possibly() > 0)
        .forEach(filter -> owed.add(filter.key()));
    owed.forEach(key -> changes.add(KeyedValue.absent(key)));
    return changes;
  }

  /** A cell that has only a ceiling has its centre one slack below that. */
  private static boolean isWorthRecentring(KeyedValue value, KeyedValue filter, Rule rule) {
    double middle = value.range().middle();
    double slack = rule.slackOf(value.key()).halfWidth().at(middle);
    return Math.abs(filter.hi() - slack - middle) > slack / 2;
  }

  /**
   * A named key needs a cell of its own, and so do enough keys of a ranking for it to name its
   * leaders.
   */
  private static boolean lacksCells(KeyedSummary filters, Tally tally, Rule rule) {
    if (filters.unlisted() == null) {
      return false;
    }
    return tally.subject().combination().adds()
        ? !filters.byKey().keySet().containsAll(rule.named().keySet())
        : filters.listed().stream().filter(filter -> filter.possibly() > 0).count()
            < Math.min(rule.listing().leaders(), tally.summary().listed().size());
  }

  /**
   * Returns whether a source has gone beyond the tally since the last beat, and may have led its
   * query then.
   */
  private static boolean hasNewPeak(Tally tally, Rule rule) {
    KeyedValue value = Double.isNaN(tally.peak()) ? null : tally.summary().get(Key.NONE);
    if (value == null) {
      return false;
    }
    boolean isBeyond =
        tally.subject().combination().direction() > 0
            ? tally.peak() > value.hi()
            : tally.peak() < value.lo();
    return isBeyond && !rule.slackOf(Key.NONE).roams(Range.exactly(tally.peak()));
  }

  /** Returns the fewest bits at which rounding is small beside each value's slack. */
  private static int bitsFor(List<KeyedValue> values, Rule rule) {
    int bits = KeyedValueCodec.COARSEST_BITS;
    for (KeyedValue value : values) {
      double size = Math.max(-value.lo(), value.hi());
      double slack = rule.slackOf(value.key()).halfWidth().at(size);
      bits = Math.max(bits, Math.getExponent(size) - Math.getExponent(slack) + SPARE_BITS);
    }
    return Math.min(bits, Math.min(rule.listing().valueBits(), KeyedValueCodec.MOST_BITS));
  }
}
