package io.leeway.relay.estimate;

import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.MoveOrder;
import io.leeway.protocol.datagram.MovePause;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.time.EstimateTimes;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Sends agents their rules for moves. Rules drift with every plan, so only the few that are most
 * out of date are replaced each time. What was ordered outlasts a session.
 */
final class MoveOrders {
  /** A smaller {@link MoveRules#difference} is not worth an order. */
  private static final double WORTH_AN_ORDER = 0.4;

  private static final double SHARE_REPLACED_PER_PLAN = 0.1;
  private static final int SPARE_ORDERS = 4;

  /** Working out rules is most of what a plan costs a relay, so quiet sources take turns. */
  private static final double SHARE_REVIEWED_PER_PLAN = 0.25;

  private static final int SPARE_REVIEWS = 20;

  private record Sent(MoveOrder order, long atUs) {}

  private record Candidate(InetSocketAddress address, MoveOrder order, double need) {}

  private final DatagramPort port;
  private final Map<String, Sent> sent = new HashMap<>();

  private int nextToReview;

  MoveOrders(DatagramPort port) {
    this.port = port;
  }

  void send(List<TrackedSource> sources, Function<TrackedValue, MoveRule> wanted, long nowUs) {
    sent.values().removeIf(old -> nowUs - old.atUs() > EstimateTimes.RULE_LIFETIME_US);
    List<Candidate> candidates = new ArrayList<>();
    for (TrackedSource source : toReview(sources)) {
      AgentRun agent = source.agent();
      if (agent == null) {
        continue;
      }
      MoveOrder order = source.order(agent, wanted);
      Sent last = sent.get(order.source());
      if (last == null || !isForSameRun(last.order(), order)) {
        send(agent.address(), order, nowUs);
      } else {
        double need = source.difference(agent, last.order().rules(), order.rules());
        // The budget is kept by the rules of those that send the most.
        need *= 1 + source.takeMoveCount();
        boolean repeat = nowUs - last.atUs() > EstimateTimes.RULE_LIFETIME_US / 2;
        candidates.add(new Candidate(agent.address(), order, repeat ? 1 : need));
      }
    }
    candidates.stream()
        .filter(candidate -> candidate.need() > WORTH_AN_ORDER)
        .sorted(Comparator.comparingDouble(Candidate::need).reversed())
        .limit((long) (SHARE_REPLACED_PER_PLAN * sources.size()) + SPARE_ORDERS)
        .forEach(candidate -> send(candidate.address(), candidate.order(), nowUs));
  }

  void pause(List<TrackedSource> sources) {
    for (TrackedSource source : sources) {
      AgentRun agent = source.agent();
      if (agent != null) {
        pause(agent, source.id());
      }
    }
  }

  void pause(AgentRun agent, String source) {
    port.send(agent.address(), new MovePause(source));
  }

  private List<TrackedSource> toReview(List<TrackedSource> sources) {
    int turns = (int) (SHARE_REVIEWED_PER_PLAN * sources.size()) + SPARE_REVIEWS;
    List<TrackedSource> due = new ArrayList<>();
    for (int position = 0; position < sources.size(); position++) {
      boolean hasTurn = Math.floorMod(position - nextToReview, sources.size()) < turns;
      if (hasTurn || !sources.get(position).isQuiet()) {
        due.add(sources.get(position));
      }
    }
    nextToReview = (nextToReview + turns) % Math.max(1, sources.size());
    return due;
  }

  private static boolean isForSameRun(MoveOrder one, MoveOrder other) {
    return one.incarnation() == other.incarnation() && one.rules().size() == other.rules().size();
  }

  private void send(InetSocketAddress address, MoveOrder order, long nowUs) {
    sent.put(order.source(), new Sent(order, nowUs));
    port.send(address, order);
  }
}
