package io.leeway.relay.expression;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.relay.evidence.Columns;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has a session's agents evaluate the expressions that its layout needs. Until the first plan,
 * agents keep the expressions that they have, so a failover empties no window.
 */
public final class ExpressionOrderer {
  private final int sources;
  private final IntFunction<@Nullable RunningAgent> agents;
  private final DatagramPort port;
  private @Nullable Columns columns;
  private TokenChanges.@Nullable Comparisons charges;

  /** By source, the list of expressions that was last found to be just what the columns need. */
  private final @Nullable Object[] settled;

  /**
   * Starts with no plan.
   *
   * @param agents by position; null for a source whose agent is not known
   */
  public ExpressionOrderer(
      int sources, IntFunction<@Nullable RunningAgent> agents, DatagramPort port) {
    this.sources = sources;
    this.agents = agents;
    this.port = port;
    this.settled = new Object[sources];
  }

  /** Takes the columns as a plan has left them. */
  public void follow(Columns next, long nowUs) {
    Columns previous = columns;
    columns = next;
    charges = next == previous ? charges : new TokenChanges.Comparisons(next);
    for (int source = 0; source < sources && next != previous; source++) {
      if (previous == null || previous.fingerprintOf(source) != next.fingerprintOf(source)) {
        settled[source] = null;
        order(source, AgentExpressions::held, previous != null, nowUs);
      }
    }
  }

  /**
   * Orders the source's agent anew if its last report shows other expressions than are needed. If
   * there was no room for the report, the token that takes most of it makes way for the others.
   */
  public void onReport(int source, Report report, boolean isRefused, long nowUs) {
    EncodedReadings sent = report.expressions();
    RunningAgent agent = isRefused ? agents.apply(source) : null;
    if (sent != null && agent != null && columns != null) {
      TokenSizes.largestOfSeveral(sent, columns, source)
          .ifPresent(token -> agent.expressions().withhold(token, sent, nowUs));
      settled[source] = null;
    }
    if (!report.questions().isEmpty()) {
      promote(source, report.questions(), nowUs);
    }
    if (sent != null) {
      recharge(source, report.charges());
    }
    if (sent != null || (columns != null && columns.countOrderedOf(source) > 0)) {
      order(source, expressions -> expressions.heldAfter(report), false, nowUs);
    }
  }

  private void promote(int source, List<Long> questions, long nowUs) {
    RunningAgent agent = agents.apply(source);
    if (columns != null && agent != null && agent.expressions().takeTurnToPromote(nowUs)) {
      ExpressionOrders.promoting(agent, questions, columns)
          .forEach(order -> port.send(agent.address(), order));
    }
  }

  private void recharge(int source, int reported) {
    RunningAgent agent = agents.apply(source);
    if (columns != null && charges != null && agent != null) {
      List<Long> due = agent.expressions().tokenChanges().takeDue(charges, source, reported);
      if (!due.isEmpty()) {
        ExpressionOrders.promoting(agent, due, columns)
            .forEach(order -> port.send(agent.address(), order));
      }
    }
  }

  private void order(
      int source, Function<AgentExpressions, long[]> held, boolean hasNews, long nowUs) {
    RunningAgent agent = agents.apply(source);
    if (columns != null && agent != null && (hasNews || agent.expressions().mayBeOrdered(nowUs))) {
      long[] ids = held.apply(agent.expressions());
      if (settled[source] == ids && ids.length == columns.countOrderedOf(source)) {
        return;
      }
      List<Datagram> orders = ExpressionOrders.of(agent, ids, columns);
      settled[source] = orders.isEmpty() ? ids : null;
      for (Datagram order : orders) {
        port.send(agent.address(), order);
        agent.expressions().onOrdered(nowUs);
      }
    }
  }
}
