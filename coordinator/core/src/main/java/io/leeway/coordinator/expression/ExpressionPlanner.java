package io.leeway.coordinator.expression;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.SeriesTerm;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.ExpressionPlan;
import io.leeway.link.ExpressionPlan.Request;
import io.leeway.link.Frame;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.PlanningTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Keeps each of this coordinator's zones supplied with its {@link ExpressionPlan}. A new session is
 * sent one at once, since its relay can say nothing of expressions without it.
 */
public final class ExpressionPlanner {
  private record Sent(RelaySession session, ExpressionPlan plan) {}

  private final TermRegistry registry;
  private final BiConsumer<RelaySession, Frame> relays;
  private final Progress progress;
  private final Map<Integer, Sent> sentByZone = new HashMap<>();
  private final BitSet toPlan = new BitSet();
  private long plannedVersion = -1;
  private long nextPlanAtUs = Long.MIN_VALUE;

  public ExpressionPlanner(
      TermRegistry registry, BiConsumer<RelaySession, Frame> relays, Progress progress) {
    this.registry = registry;
    this.relays = relays;
    this.progress = progress;
  }

  public void onSession(RelaySession session) {
    toPlan.set(session.zone().number());
  }

  /** The beat's results may have changed which keys are to be listed. */
  public void onBeatClosed() {
    sentByZone.keySet().forEach(toPlan::set);
  }

  /**
   * Sends the plans that have changed, and returns when to be called again.
   *
   * @param sessions by zone number
   */
  public long poll(long nowUs, Roster roster, Map<Integer, RelaySession> sessions) {
    if (registry.version() != plannedVersion && nowUs >= nextPlanAtUs) {
      plannedVersion = registry.version();
      nextPlanAtUs = nowUs + PlanningTimes.EXPRESSION_PLAN_US;
      sentByZone.keySet().retainAll(sessions.keySet());
      sessions.keySet().forEach(toPlan::set);
    }
    if (!toPlan.isEmpty()) {
      plan(toPlan, roster, sessions);
      toPlan.clear();
    }
    return registry.version() == plannedVersion ? Long.MAX_VALUE : nextPlanAtUs;
  }

  private void plan(BitSet zones, Roster roster, Map<Integer, RelaySession> sessions) {
    Map<Integer, List<Request>> byZone = new TreeMap<>();
    zones.stream().forEach(zone -> byZone.put(zone, new ArrayList<>()));
    for (LiveTerm term : registry.terms()) {
      if (!term.term().isOfGauge()) {
        Listing listing = term.listing();
        for (Slice slice : term.resolveMembers(roster).slicesIn(zones)) {
          RelaySession session = sessions.get(slice.zone().number());
          List<Request> requests = byZone.get(slice.zone().number());
          if (session != null && requests != null) {
            requests.add(request(term.series(), session.positionsOf(slice), listing));
          }
        }
        progress.onStep();
      }
    }
    byZone.forEach(
        (zone, requests) -> {
          RelaySession session = sessions.get(zone);
          if (session != null) {
            sendIfNew(new Sent(session, new ExpressionPlan(requests)));
          }
        });
  }

  private static Request request(SeriesTerm series, Positions sources, Listing listing) {
    return new Request(series.encoded(), series.question().combination(), sources, listing);
  }

  private void sendIfNew(Sent next) {
    if (!next.equals(sentByZone.put(next.session().zone().number(), next))) {
      relays.accept(next.session(), next.plan());
      progress.onStep();
    }
  }
}
