package io.leeway.coordinator.probe;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.coordinator.frame.ProbeTarget;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of a term's tallies at one instant to probe, among those of this coordinator's
 * zones.
 */
final class Prober {
  /** It aims a little below the width, since a probed value still has some width. */
  private static final double AIM = 0.95;

  /** Rounding may give a value this share of itself as its width, at any instant alike. */
  private static final double ROUNDING = 0x1p-26;

  /** A ranking's first pass sheds this share of the width of its watched keys. */
  private static final double SHED_OF_WATCHED = 0.85;

  /** A subject's tally, and where it has the key that is too wide, unless no source has that. */
  record Part(ZoneEvidence zone, int number, @Nullable Range value) {
    RelaySession session() {
      return zone.relaySession();
    }

    Subject subject() {
      return requireNonNull(zone.tallies().subject(number));
    }

    boolean isSharp() {
      return zone.tallies().isSharp(number);
    }

    /** Returns whether it leaves some keys unlisted. */
    boolean hasRest() {
      return zone.tallies().values().rest(number) != Rows.ABSENT;
    }

    double width() {
      return value == null ? 0 : value.hi() - value.lo();
    }

    double widthBeyondRounding() {
      return value == null ? 0 : Math.max(0, width() - ROUNDING * value.smallestMagnitude());
    }
  }

  private final LiveTerm term;
  private final Range merged;
  private final boolean isRanked;

  private final List<Part> parts = new ArrayList<>();

  Prober(LiveTerm term, LocalAggregator own, ProbeTarget target) {
    this.term = term;
    this.merged = target.interval();
    this.isRanked = term.isCoarse() && term.question().combination() == Combination.SUM;
    own.forEachTally(
        term,
        (zone, number) -> {
          Rows values = zone.tallies().values();
          int cell = values.find(number, values.keys().find(target.key()));
          parts.add(new Part(zone, number, cell == Rows.ABSENT ? null : values.range(cell)));
        });
  }

  /** Returns the tallies whose values should bring the merged result down to a width. */
  List<Part> choose(double width) {
    if (term.isCoarse()) {
      return parts.stream().filter(part -> !isRanked || part.hasRest() || !part.isSharp()).toList();
    }
    List<Part> blunt = parts.stream().filter(part -> !part.isSharp()).toList();
    Combination combination = term.question().combination();
    if (width == 0 && (combination.adds() || term.term().hasKeys())) {
      return blunt;
    }
    return combination.adds()
        ? widestFirst(blunt, width)
        : blunt.stream().filter(part -> mayLead(part, width)).toList();
  }

  /**
   * Returns the tallies that give a ranking's watched keys most of their width. One that has just
   * been reported gives them little.
   */
  List<Part> chooseForWatchedKeys() {
    TermResult latest = isRanked ? term.statistics().latest() : null;
    if (latest == null) {
      return parts;
    }
    Map<Part, Double> widths = new IdentityHashMap<>();
    Int2DoubleMap allowed = new Int2DoubleOpenHashMap();
    KeyTable keys = null;
    for (Part part : parts) {
      Rows values = part.zone().tallies().values();
      if (values.keys() != keys) {
        keys = values.keys();
        allowed = allowedWidths(latest.overReported(), keys);
      }
      widths.put(part, watchedWidthOf(values, part.number(), allowed));
    }
    ToDoubleFunction<Part> widthOf = part -> requireNonNull(widths.get(part));
    double toShed = SHED_OF_WATCHED * parts.stream().mapToDouble(widthOf).sum();
    return toShed > 0 ? shed(parts, widthOf, toShed) : parts;
  }

  /**
   * Returns the width that the tallies which are already sharp give the result, whatever is probed.
   */
  double leastWidth() {
    Stream<Part> sharp = parts.stream().filter(Part::isSharp);
    return term.question().combination().adds()
        ? sharp.mapToDouble(Part::widthBeyondRounding).sum()
        : sharp.filter(this::isAtAnEnd).mapToDouble(Part::widthBeyondRounding).max().orElse(0);
  }

  /**
   * Each coordinator sheds the same share of its own part of a sum. With equal costs, the widest go
   * first.
   */
  private List<Part> widestFirst(List<Part> blunt, double width) {
    double toShed =
        parts.stream().mapToDouble(Part::width).sum() * (1 - AIM * width / merged.width());
    return shed(blunt, Part::width, toShed);
  }

  /** Returns the widths that a result's keys are allowed, by their numbers in a table. */
  private Int2DoubleMap allowedWidths(KeyedSummary result, KeyTable keys) {
    Int2DoubleMap allowed = new Int2DoubleOpenHashMap();
    for (int cell = 0; cell < result.size(); cell++) {
      double width = term.allowance().widthOf(result, cell);
      if (width > 0) {
        allowed.put(keys.find(result.key(cell)), width);
      }
    }
    return allowed;
  }

  /** Returns the sum of the shares that a tally takes of its watched keys' allowances. */
  private static double watchedWidthOf(Rows values, int row, Int2DoubleMap allowedByKey) {
    double shares = 0;
    for (int cell = values.start(row); cell < values.end(row); cell++) {
      double allowed = allowedByKey.get(values.key(cell));
      shares += allowed > 0 ? (values.hi(cell) - values.lo(cell)) / allowed : 0;
    }
    return shares;
  }

  private static List<Part> shed(List<Part> among, ToDoubleFunction<Part> widthOf, double excess) {
    double toShed = excess;
    List<Part> chosen = new ArrayList<>();
    for (Part part :
        among.stream().sorted(Comparator.comparingDouble(widthOf).reversed()).toList()) {
      if (!(toShed <= 0)) {
        chosen.add(part);
        toShed -= widthOf.applyAsDouble(part);
      }
    }
    return chosen;
  }

  /**
   * Only a cell that might lie further out than the width allows can make a max or a min too wide.
   */
  private boolean mayLead(Part part, double width) {
    Range value = part.value();
    boolean isUpward = term.question().combination().direction() > 0;
    return value != null
        && (isUpward ? value.hi() - merged.lo() : merged.hi() - value.lo()) > width;
  }

  private boolean isAtAnEnd(Part part) {
    Range value = part.value();
    return value != null && (value.lo() == merged.lo() || value.hi() == merged.hi());
  }
}
