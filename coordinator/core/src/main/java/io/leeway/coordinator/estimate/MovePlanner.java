package io.leeway.coordinator.estimate;

import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.MovePlan;
import io.leeway.link.Moves;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.EstimateTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells each relay which groups to follow and how closely. A plan is made late in a beat, when its
 * answers are out, and in small steps, so that it holds up nothing else.
 */
final class MovePlanner {
  private static final int TERMS_PER_STEP = 100;
  private static final double SECONDS_PER_MINUTE = 60;

  private final EstimateContext context;
  private final TermRegistry registry;
  private final Consumer<List<TermEstimate>> onPlanned;
  private final NoiseMultiple noiseMultiple = new NoiseMultiple();
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private final Map<Integer, ZoneMoves> zones = new TreeMap<>();
  private Map<Long, TermEstimate> terms = Map.of();
  private @Nullable PlanGroups groups;
  private long plannedForUs = Long.MIN_VALUE;
  private long plannedAtUs;
  private double budgetPerSecond;

  /**
   * Makes a planner that follows nothing yet.
   *
   * @param onPlanned is given the terms of each plan once it is in force
   */
  MovePlanner(
      EstimateContext context, TermRegistry registry, Consumer<List<TermEstimate>> onPlanned) {
    this.context = context;
    this.registry = registry;
    this.onPlanned = onPlanned;
  }

  boolean isIdle() {
    return terms.isEmpty();
  }

  /** Null if the term is not being followed. */
  @Nullable TermEstimate term(long key) {
    return terms.get(key);
  }

  /** Null if the zone was not this coordinator's at the last plan. */
  @Nullable ZoneMoves zone(int number) {
    return zones.get(number);
  }

  void count(Moves moves) {
    noiseMultiple.count(moves);
  }

  /** Takes a step if one is due, and returns when to be called again. */
  long poll(TimeFix now, Roster roster) {
    if (!steps.isEmpty()) {
      steps.remove().run();
      return now.monotonicUs() + 1;
    }
    Settings settings = context.catalog().settings();
    Timetable timetable = settings.timetable();
    long dueUs = EstimateTimes.planDueUs(timetable, now.time().earliestUs());
    if (dueUs == plannedForUs) {
      return now.monotonicAfter(timetable.beatAfter(dueUs));
    } else if (now.time().earliestUs() < dueUs) {
      return now.monotonicAfter(dueUs);
    }
    plannedForUs = dueUs;
    begin(roster, settings.estimateBudget() / SECONDS_PER_MINUTE, now.monotonicUs());
    return now.monotonicUs() + 1;
  }

  private void begin(Roster roster, double budgetPerSource, long nowUs) {
    double multiple = noiseMultiple.adapt(budgetPerSecond * (nowUs - plannedAtUs) / 1e6);
    plannedAtUs = nowUs;
    BitSet numbers = adoptSessions(roster);
    budgetPerSecond =
        budgetPerSource * zones.values().stream().mapToInt(z -> z.session().zone().size()).sum();
    Map<Long, TermEstimate> followed = new LinkedHashMap<>();
    List<LiveTerm> all = List.copyOf(registry.terms());
    inSteps(all, term -> aim(term, roster, followed));
    steps.add(
        () -> {
          regroup(roster, numbers, followed.values());
          steps.add(() -> adopt(followed));
          for (ZoneMoves zone : zones.values()) {
            boolean hadGroups = zone.hasGroups();
            steps.add(
                () -> {
                  if (hadGroups || zone.hasGroups()) {
                    send(zone, multiple, budgetPerSource);
                  }
                });
          }
        });
  }

  /** Returns the numbers of the zones whose sessions are of this roster. */
  private BitSet adoptSessions(Roster roster) {
    Map<Integer, RelaySession> sessions = context.relaySessions();
    if (zones
        .entrySet()
        .removeIf(zone -> sessions.get(zone.getKey()) != zone.getValue().session())) {
      // The groups hold the values of the sessions that have ended.
      groups = null;
    }
    BitSet numbers = new BitSet();
    sessions.forEach(
        (number, session) -> {
          zones.computeIfAbsent(number, absent -> new ZoneMoves(session));
          numbers.set(number, session.matches(roster));
        });
    return numbers;
  }

  /** Sets the term's target, if it is to be followed. */
  private void aim(LiveTerm term, Roster roster, Map<Long, TermEstimate> followed) {
    TermEstimate estimate = terms.get(term.key());
    Target target =
        Target.of(
            term,
            roster,
            context.catalog().settings().estimateBudget() > 0,
            estimate == null ? null : estimate.target());
    if (target == null || !term.existsIn(roster)) {
      return;
    }
    if (estimate == null || !estimate.term().equals(term)) {
      estimate = new TermEstimate(term, target);
    }
    estimate.aimAt(target);
    followed.put(term.key(), estimate);
  }

  /** Adds the steps that make new groups, unless the last plan's will do. */
  private void regroup(Roster roster, BitSet numbers, Collection<TermEstimate> followed) {
    if (groups != null && groups.areOf(roster, numbers, Set.copyOf(followed))) {
      return;
    }
    groups = null;
    PlanGroups next = new PlanGroups(roster, numbers);
    inSteps(List.copyOf(followed), next::add);
    steps.add(
        () -> {
          zones.forEach((number, zone) -> zone.follow(next.inZone(number)));
          followed.forEach(term -> term.follow(next.of(term)));
          groups = next;
        });
  }

  private void adopt(Map<Long, TermEstimate> followed) {
    terms = followed;
    onPlanned.accept(List.copyOf(followed.values()));
  }

  private void send(ZoneMoves zone, double multiple, double perSource) {
    float budget = (float) (perSource * zone.session().zone().size());
    context.sendToRelay(zone.session(), new MovePlan((float) multiple, budget, zone.toPlan()));
  }

  private <T> void inSteps(List<T> items, Consumer<T> action) {
    for (int from = 0; from < items.size(); from += TERMS_PER_STEP) {
      List<T> some = items.subList(from, Math.min(items.size(), from + TERMS_PER_STEP));
      steps.add(() -> some.forEach(action));
    }
  }
}
