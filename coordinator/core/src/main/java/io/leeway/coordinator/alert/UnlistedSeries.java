package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerAssembler;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.evidence.Subjects;
import io.leeway.link.evidence.SeriesAsked;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the series of one alert that its answers have no room to list. Each zone's owner goes round
 * the zone's servers, a few at a beat, so that every series at fault gets a page and loses it.
 */
final class UnlistedSeries {
  /**
   * A series of which the condition held at a beat, as its own server reported.
   *
   * @param heldFromUs the beat from which it had held at every one, or {@link #UNTOLD}
   */
  record Offender(
      SortedMap<String, String> group,
      Labels series,
      Range value,
      long instantUs,
      long heldFromUs) {
    static final long UNTOLD = Long.MAX_VALUE;

    Offender(SortedMap<String, String> group, Labels series, Range value, long instantUs) {
      this(group, series, value, instantUs, UNTOLD);
    }

    String server() {
      return series.get(Schema.INSTANCE);
    }
  }

  /** A reply ends no page once it is so many beats old. */
  private static final int FRESH_BEATS = 3;

  /** Some servers, and every group that they may have had at a beat. */
  private record Reading(long instantUs, Set<String> servers, Set<Labels> groups) {}

  private final Expression expression;
  private final Term term;
  private final Subjects subjects;
  private final SeriesTurns turns;
  private final OverflowingServers overflowing;

  /**
   * Null if the agents judge the whole condition. Otherwise no list is cut, and no relay is asked.
   */
  private final @Nullable SupposedSeries supposed;

  /* These are by the zone's number. */
  private final Map<Integer, SeriesTold> unread = new TreeMap<>();
  private final Map<Integer, Reading> readings = new HashMap<>();
  private final Map<Integer, Integer> nextPositions = new HashMap<>();
  private final Map<Integer, Long> soughtAtUs = new HashMap<>();

  private UnlistedSeries(
      Expression expression, Term term, SeriesTurns turns, @Nullable SupposedSeries supposed) {
    this.supposed = supposed;
    this.expression = expression;
    this.term = term;
    this.subjects = new Subjects(term);
    this.turns = turns;
    this.overflowing = new OverflowingServers(expression, term, subjects, turns, supposed);
  }

  /** Returns null unless each of the alert's series can be judged apart from the others. */
  static @Nullable UnlistedSeries of(Query query, SeriesTurns turns) {
    Term term = termOf(query);
    SupposedSeries supposed = term == null ? SupposedSeries.of(query) : null;
    term = supposed == null ? term : supposed.term();
    return term == null ? null : new UnlistedSeries(query.expression(), term, turns, supposed);
  }

  /** Returns the term whose series are the alert's groups, if one term's are. */
  static @Nullable Term termOf(Query query) {
    Expression expression = query.expression();
    Term term =
        expression.formula() instanceof Formula.Leaf leaf
            ? expression.terms().get(leaf.term())
            : null;
    return term != null
            && term.reduction() instanceof TopK
            && requireNonNull(query.alert()).threshold() == null
            && !Liveness.isOfLeases(term)
            && !expression.isGrouped()
            && !expression.replacedLabels().contains(Schema.INSTANCE)
        ? term
        : null;
  }

  static boolean areReadOf(Query query) {
    return termOf(query) != null || !SupposedSeries.listsOf(query).isEmpty();
  }

  @Nullable SupposedSeries supposed() {
    return supposed;
  }

  Term term() {
    return term;
  }

  void onTold(int zone, SeriesTold reply) {
    unread.put(zone, reply);
  }

  /** Takes in the replies since the last answer, and asks for more if this one's list is cut. */
  List<Offender> follow(Answer answer, Catalog catalog) {
    List<Offender> offenders = new ArrayList<>(0);
    unread.forEach((zone, reply) -> offenders.addAll(read(zone, reply, catalog)));
    unread.clear();
    long freshUs = answer.timestampUs() - FRESH_BEATS * catalog.settings().timetable().beatUs();
    readings.values().removeIf(reading -> reading.instantUs() < freshUs);
    offenders.removeIf(offender -> offender.instantUs() < freshUs);
    offenders.addAll(overflowing.follow(answer, catalog));
    Roster roster = isCut(answer) ? catalog.rosters().inForceAt(answer.timestampUs()) : null;
    if (roster != null) {
      roster.zones().forEach(zone -> ask(zone, answer, catalog));
    }
    return offenders;
  }

  /** Returns a recent beat at which a row's server reported that it had no such series. */
  OptionalLong recoveryOf(Page row, Zone zone, Answer answer, Catalog catalog) {
    ask(zone, answer, catalog);
    Reading reading = readings.get(zone.number());
    return reading != null
            && reading.servers().contains(row.group().get(Schema.INSTANCE))
            && !reading.groups().contains(row.labels())
        ? OptionalLong.of(reading.instantUs())
        : OptionalLong.empty();
  }

  /** The same, for a server that is missing, as it is while its series overflow its reports. */
  OptionalLong recoveryOfMissing(Page row, String server) {
    return overflowing.recoveryOf(row, server);
  }

  static boolean isCut(Answer answer) {
    return answer.groups().size() >= TopK.MAX_K || answer.reason() == Reason.TOO_MANY_GROUPS;
  }

  private void ask(Zone zone, Answer answer, Catalog catalog) {
    long instantUs = answer.timestampUs();
    if (supposed != null
        || !catalog.settings().timetable().isBeat(instantUs)
        || !turns.isOwn(zone, catalog.placement())
        || Objects.equals(soughtAtUs.put(zone.number(), instantUs), instantUs)) {
      return;
    }
    Positions members = zone.membersOf(term);
    if (members.size() > 0) {
      turns.ask(
          answer.query(),
          zone.number(),
          instantUs,
          () ->
              new SeriesAsked(
                  answer.query(),
                  instantUs,
                  subjects.of(zone, members),
                  nextPositions.getOrDefault(zone.number(), 0)));
    }
  }

  /** A relay speaks only for its own zone's servers. */
  private List<Offender> read(int zone, SeriesTold reply, Catalog catalog) {
    Set<String> servers = new HashSet<>();
    for (String server : reply.servers()) {
      Zone home = catalog.rosters().homeOf(server);
      if (home != null && home.number() == zone) {
        servers.add(server);
      }
    }
    List<Offender> offenders = new ArrayList<>();
    Set<Labels> groups = new TreeSet<>();
    for (SeriesTold.Series told : reply.series()) {
      Labels series = term.labelsOf(told.key().values());
      SortedMap<String, String> group = AnswerAssembler.groupOf(series, expression);
      groups.add(Labels.of(group));
      if (told.isCertain() && servers.contains(series.get(Schema.INSTANCE))) {
        offenders.add(new Offender(group, series, told.value(), reply.instantUs()));
      }
    }
    readings.put(zone, new Reading(reply.instantUs(), servers, groups));
    nextPositions.put(zone, reply.nextPosition());
    return offenders;
  }
}
