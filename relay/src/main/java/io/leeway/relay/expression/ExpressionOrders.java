package io.leeway.relay.expression;

import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.relay.evidence.Columns;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Works out the orders that take an agent from the expressions it has to those of the plan. */
final class ExpressionOrders {
  /** Holds the longest expression, and leaves room in a datagram for the order's other fields. */
  private static final int BYTES_PER_ORDER = ServerExpressionCodec.MAX_BYTES + 200;

  /** An addition also has its length and its token. */
  private static final int BYTES_BESIDE_AN_EXPRESSION = 2 + 5;

  private final String source;
  private final long incarnation;
  private final List<ExpressionOrder> orders = new ArrayList<>();
  private int bytesInLast = BYTES_PER_ORDER;

  private ExpressionOrders(String source, long incarnation) {
    this.source = source;
    this.incarnation = incarnation;
  }

  /** Each fits a datagram and stands alone. Drops come first, since they make room. */
  static List<ExpressionOrder> of(RunningAgent agent, List<Long> held, Columns plan) {
    ExpressionOrders batch = new ExpressionOrders(agent.source(), agent.incarnation());
    IntSet withheld = agent.expressions().withheldTokens();
    int room = agent.expressions().capacity() - held.size();
    if (withheld.isEmpty()
        && held.size() == plan.countOrderedOf(agent.position())
        && held.stream().mapToLong(id -> id).sum() == plan.fingerprintOf(agent.position())) {
      return List.of();
    }
    for (Long id : held) {
      if (!plan.isOrderedOf(agent.position(), id) || withheld.contains(plan.tokenOf(id))) {
        batch.withRoomFor(Long.BYTES).dropped().add(id);
        room++;
      }
    }
    Set<Long> ids = new HashSet<>(held);
    for (EncodedExpression expression : plan.orderedOf(agent.position())) {
      if (room > 0
          && !ids.contains(expression.id())
          && !withheld.contains(plan.tokenOf(expression.id()))) {
        room--;
        batch.add(expression, plan);
      }
    }
    return batch.orders;
  }

  /**
   * Orders again what an agent charges to questions or a former token, if a standing query needs
   * it.
   */
  static List<ExpressionOrder> promoting(RunningAgent agent, List<Long> ids, Columns plan) {
    ExpressionOrders batch = new ExpressionOrders(agent.source(), agent.incarnation());
    for (long id : new LinkedHashSet<>(ids)) {
      if (plan.tokenOf(id) != ExpressionOrder.TOKEN_OF_QUESTIONS
          && plan.isOrderedOf(agent.position(), id)) {
        batch.add(plan.expressionOf(id), plan);
      }
    }
    return batch.orders;
  }

  private void add(EncodedExpression expression, Columns plan) {
    withRoomFor(BYTES_BESIDE_AN_EXPRESSION + expression.length())
        .added()
        .add(new ExpressionOrder.Addition(expression, plan.tokenOf(expression.id())));
  }

  private ExpressionOrder withRoomFor(int bytes) {
    if (bytesInLast + bytes > BYTES_PER_ORDER) {
      orders.add(new ExpressionOrder(source, incarnation, new ArrayList<>(), new ArrayList<>()));
      bytesInLast = 0;
    }
    bytesInLast += bytes;
    return orders.get(orders.size() - 1);
  }
}
