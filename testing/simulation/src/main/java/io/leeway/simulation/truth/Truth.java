package io.leeway.simulation.truth;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Everything that answers are checked against.
 *
 * @param formulas those that have been asked, by the text of their expressions
 */
public record Truth(
    Timeline timeline,
    Values values,
    Pages pages,
    Map<String, GaugeFormula> formulas,
    CatalogHistory catalogHistory,
    ClaimedMembers claimedMembers,
    FleetModel fleet,
    ReceptionLog hearing,
    Attendance attendance,
    HeardZones heardZones) {
  /** An agent is given so long to get its orders, and to fill the windows of a trial's queries. */
  private static final long RECOVERY_US = 10_000_000;

  /** Starts recording. Call it before anything happens in the world. */
  public static Truth of(World world) {
    ReceptionLog hearing = new ReceptionLog(world.timeline());
    world.network().tap(hearing);
    FleetModel fleet = new FleetModel(world.timeline());
    world.network().tap(fleet);
    Attendance attendance = new Attendance();
    world.network().tap(attendance);
    world.network().tap(new WholeReports(List.of(hearing, fleet, attendance)));
    HeardZones heardZones = new HeardZones(world.timeline());
    world.network().tap(heardZones);
    CatalogHistory history = new CatalogHistory(world);
    history.follow(fleet::onCommitted);
    return new Truth(
        world.timeline(),
        new Values(),
        new Pages(),
        new HashMap<>(),
        history,
        new ClaimedMembers(history),
        fleet,
        hearing,
        attendance,
        heardZones);
  }

  public long nowUs() {
    return timeline.nowUs();
  }

  /**
   * How things stood at an instant. There is one account of that, unless twins give an id two
   * values or the roster was changed after the event; an answer must then be true to one of them.
   */
  public List<MemberValues> moments(Query query, long instantUs) {
    return moments(query, instantUs, claimedMembers.at(instantUs));
  }

  /** The same, by each of these rosters. */
  public List<MemberValues> moments(Query query, long instantUs, List<Roster> rosters) {
    return moments(query, instantUs, rosters, TrueValue::members);
  }

  /** The same, for a query that is read as one of series, whose members need not have the gauge. */
  public List<MemberValues> momentsOfSelected(Query query, long instantUs, List<Roster> rosters) {
    return moments(query, instantUs, rosters, TrueValue::selected);
  }

  private List<MemberValues> moments(
      Query query,
      long instantUs,
      List<Roster> rosters,
      BiFunction<Term, Roster, Stream<Member>> members) {
    List<MemberValues> moments = new ArrayList<>();
    for (Roster roster : rosters) {
      List<Term> terms = query.expression().terms();
      List<MemberValues> first = moments(query, terms.get(0), roster, members, instantUs);
      if (terms.size() == 2) {
        for (MemberValues denominator : moments(query, terms.get(1), roster, members, instantUs)) {
          first.forEach(numerator -> moments.add(numerator.over(denominator)));
        }
      } else {
        moments.addAll(first);
      }
    }
    return moments;
  }

  /** Returns whether a server's agent had started shortly before an instant. */
  public boolean hadLatelyStarted(String source, long instantUs) {
    return fleet.runsOf(source).stream()
        .map(run -> instantUs - run.startedUs())
        .anyMatch(ageUs -> 0 <= ageUs && ageUs <= RECOVERY_US);
  }

  /** Returns whether a server's input had failed to give a page shortly before an instant. */
  public boolean hadLatelyLackedAPage(String source, long instantUs) {
    return !pages.wereAllRead(source, instantUs - RECOVERY_US, instantUs);
  }

  /** Whether a source always had a value, and each passes the test. */
  public boolean stayed(String source, Metric metric, TimeInterval when, Predicate<Double> test) {
    return values.held(source, metric.name(), when.earliestUs(), when.latestUs()).stream()
        .allMatch(value -> !value.isNaN() && test.test(value));
  }

  /** Whether a source held a value that passes the test. */
  public boolean reached(String source, Metric metric, TimeInterval when, Predicate<Double> test) {
    return values.held(source, metric.name(), when.earliestUs(), when.latestUs()).stream()
        .anyMatch(value -> !value.isNaN() && test.test(value));
  }

  /**
   * Returns the accounts that go furthest either way if each member that has no value is given one
   * that it held within some time. Those that held none are left out.
   */
  public Stream<MemberValues> asLastHeld(MemberValues moment, TimeInterval when) {
    Stream<MemberValues> own =
        Stream.of(Comparator.<Double>naturalOrder(), Comparator.<Double>reverseOrder())
            .map(
                order ->
                    moment.filling(
                        source ->
                            values
                                .held(
                                    source,
                                    moment.metric().name(),
                                    when.earliestUs(),
                                    when.latestUs())
                                .stream()
                                .filter(value -> !value.isNaN())
                                .max(order)
                                .orElse(Double.NaN)));
    MemberValues divisor = moment.denominator();
    return (divisor == null ? own : own.flatMap(sum -> asLastHeld(divisor, when).map(sum::over)))
        .map(MemberValues::known);
  }

  private List<MemberValues> moments(
      Query query,
      Term term,
      Roster roster,
      BiFunction<Term, Roster, Stream<Member>> members,
      long instantUs) {
    int index = roster.metricIndex(term.metric());
    if (index < 0) {
      return List.of();
    }
    Metric metric = roster.metrics().get(index);
    Map<String, Double> limits = new HashMap<>();
    List<SortedMap<String, Double>> accounts = List.of(new TreeMap<>());
    for (Member member : members.apply(term, roster).toList()) {
      Double limit = member.limits().byMetric().get(metric.name());
      if (limit != null) {
        limits.put(member.id(), limit);
      }
      accounts =
          extend(
              accounts, member.id(), values.held(member.id(), metric.name(), instantUs, instantUs));
    }
    return accounts.stream()
        .map(account -> new MemberValues(query, metric, account, limits, null))
        .toList();
  }

  /** Adds a member's value to each account, and copies them all for each twin's. */
  private static List<SortedMap<String, Double>> extend(
      List<SortedMap<String, Double>> accounts, String member, List<Double> held) {
    accounts.forEach(account -> account.put(member, held.get(0)));
    List<SortedMap<String, Double>> forks = new ArrayList<>(accounts);
    for (Double twin : held.subList(1, held.size())) {
      for (SortedMap<String, Double> account : accounts) {
        SortedMap<String, Double> fork = new TreeMap<>(account);
        fork.put(member, twin);
        forks.add(fork);
      }
    }
    return forks;
  }
}
