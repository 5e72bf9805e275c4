package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the values of a term of {@code leeway_source_up}. No agent has that metric, so the term's
 * evidence says only who was heard. A member whose zone is silent stays missing.
 */
final class LeaseSeries {
  /** A ranking names no more of the silent, and of the others. The rest are tied with those. */
  private static final int MAX_NAMED = 2 * TopK.MAX_K;

  /** A list of only the silent names as many as an alert has room to page for. */
  private static final int MAX_NAMED_AS_SILENT = 6_000;

  /**
   * These may be given for a member that was not heard, as when its zone has no room for the term.
   * Any other reason but silence is one that a member's own agent has given.
   */
  private static final Set<Reason> UNDECIDED =
      Set.of(
          Reason.NOT_ENROLLED,
          Reason.DUPLICATE_SOURCE,
          Reason.ZONE_SILENT,
          Reason.OVER_LIMIT,
          Reason.INTERNAL_ERROR);

  private final Term term;
  private final Combination combination;
  private final Combiner combiner;

  private @Nullable Range unnamed;

  private LeaseSeries(Term term) {
    this.term = term;
    this.combination = term.reduction().combination();
    this.combiner = new Combiner(combination);
  }

  /** Takes the members in the zones of which there is evidence. */
  static TermSummary of(Term term, List<Slice> members, TermSummary evidence) {
    Map<Integer, BitSet> silent = new HashMap<>();
    Map<Integer, BitSet> unheard = new HashMap<>();
    List<Absence> undecided = new ArrayList<>();
    for (Absence absence : evidence.absences()) {
      boolean isSilent =
          absence.reason() == Reason.SOURCE_SILENT && !absence.awaited() && !absence.wereHeard();
      if (isSilent) {
        mark(absence, silent);
        mark(absence, unheard);
      } else if (absence.awaited() || absence.wereHeard() || UNDECIDED.contains(absence.reason())) {
        undecided.add(absence);
        mark(absence, unheard);
      }
    }
    LeaseSeries series = new LeaseSeries(term);
    Liveness.valueOf(term.expression(), false)
        .ifPresent(value -> series.add(value, those(members, silent, true)));
    Liveness.valueOf(term.expression(), true)
        .ifPresent(value -> series.add(value, those(members, unheard, false)));
    return new TermSummary(
        evidence.accountedFor() - Absence.count(undecided),
        series.combination,
        series.values(),
        Double.NaN,
        true,
        undecided);
  }

  /** Returns the members that a term's evidence does not show to have been heard. */
  static Set<String> unheardIn(TermSummary evidence, Roster roster) {
    Set<String> ids = new HashSet<>();
    for (Absence absence : evidence.absences()) {
      if (absence.reason() == Reason.SOURCE_SILENT || UNDECIDED.contains(absence.reason())) {
        Zone zone = requireNonNull(roster.zone(absence.zone()));
        absence.sources().stream().forEach(position -> ids.add(zone.member(position).id()));
      }
    }
    return ids;
  }

  private static void mark(Absence absence, Map<Integer, BitSet> byZone) {
    absence.sources().addTo(byZone.computeIfAbsent(absence.zone(), first -> new BitSet()));
  }

  private static List<Slice> those(
      List<Slice> members, Map<Integer, BitSet> marks, boolean areMarked) {
    List<Slice> chosen = new ArrayList<>();
    for (Slice slice : members) {
      BitSet marked = marks.get(slice.zone().number());
      if (marked != null) {
        chosen.add(
            new Slice(slice.zone(), slice.positions().where(at -> marked.get(at) == areMarked)));
      } else if (!areMarked) {
        chosen.add(slice);
      }
    }
    return chosen;
  }

  private void add(int value, List<Slice> slices) {
    Stream<Member> servers =
        slices.stream().flatMap(slice -> slice.positions().stream().mapToObj(slice.zone()::member));
    if (term.reduction() instanceof TopK) {
      name(value, servers.limit(mostNamed()).toList());
    } else if (term.hasKeys()) {
      servers
          .collect(groupingBy(this::keyOf, summingInt(server -> 1)))
          .forEach((key, count) -> add(value, key, count));
    } else {
      add(value, Key.NONE, slices.stream().mapToInt(slice -> slice.positions().size()).sum());
    }
  }

  private void add(int value, Key key, int servers) {
    int together = combination.adds() ? value * servers : value;
    if (servers > 0) {
      combiner.add(KeyedSummary.of(new KeyedValue(key, together, together, servers, servers)));
    }
  }

  private void name(int value, List<Member> servers) {
    for (Member server : servers) {
      combiner.addServer(server.id(), List.of(KeyedValue.of(keyOf(server), value, value)));
    }
    if (servers.size() == mostNamed()) {
      unnamed = unnamed == null ? Range.exactly(value) : unnamed.hull(Range.exactly(value));
    }
  }

  private int mostNamed() {
    return Liveness.listsTheSilent(term) ? MAX_NAMED_AS_SILENT : MAX_NAMED;
  }

  private Key keyOf(Member server) {
    return new Key(
        term.keys().stream()
            .map(label -> Liveness.keeps(term.expression(), label) ? server.label(label) : "")
            .toList());
  }

  private KeyedSummary values() {
    return new KeyedSummary(
        combiner.uncut().listed(),
        unnamed == null ? null : KeyedValue.perhaps(Key.NONE, unnamed.lo(), unnamed.hi()));
  }
}
