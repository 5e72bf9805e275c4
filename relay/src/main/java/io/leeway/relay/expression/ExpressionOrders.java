package io.leeway.relay.expression;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.ExpressionPiece;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.relay.evidence.Columns;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Works out the orders that take an agent from the expressions it has to those of the plan. */
final class ExpressionOrders {
  /**
   * Holds the longest expression that is sent whole, and leaves room in a datagram for the order's
   * other fields.
   */
  private static final int BYTES_PER_ORDER = ServerExpressionCodec.MAX_BYTES + 200;

  /** An addition also has its length and its token. */
  private static final int BYTES_BESIDE_AN_EXPRESSION = 2 + 5;

  private final RunningAgent agent;
  private final Columns plan;
  private final List<ExpressionOrder> orders = new ArrayList<>();
  private final List<ExpressionPiece> pieces = new ArrayList<>(0);
  private int bytesInLast = BYTES_PER_ORDER;

  private ExpressionOrders(RunningAgent agent, Columns plan) {
    this.agent = agent;
    this.plan = plan;
  }

  /** Each fits a datagram and stands alone. Drops come first, since they make room. */
  static List<Datagram> of(RunningAgent agent, long[] held, Columns plan) {
    ExpressionOrders batch = new ExpressionOrders(agent, plan);
    int room = EncodedReadings.MAX_EXPRESSIONS - held.length;
    if (agent.expressions().withheldTokens().isEmpty()
        && held.length == plan.countOrderedOf(agent.position())
        && sumOf(held) == plan.fingerprintOf(agent.position())) {
      return List.of();
    }
    for (long id : held) {
      if (!plan.isOrderedOf(agent.position(), id) || batch.isWithheld(id)) {
        batch.withRoomFor(Long.BYTES).dropped().add(id);
        room++;
      }
    }
    LongSet ids = new LongOpenHashSet(held);
    for (EncodedExpression expression : plan.orderedOf(agent.position())) {
      if (room > 0 && !ids.contains(expression.id()) && !batch.isWithheld(expression.id())) {
        room--;
        batch.add(expression);
      }
    }
    return batch.datagrams();
  }

  /**
   * Orders again what an agent charges to questions or a former token, if a standing query needs
   * it.
   */
  static List<Datagram> promoting(RunningAgent agent, List<Long> ids, Columns plan) {
    ExpressionOrders batch = new ExpressionOrders(agent, plan);
    for (long id : new LinkedHashSet<>(ids)) {
      if (batch.tokenOf(id) != ExpressionOrder.TOKEN_OF_QUESTIONS
          && !batch.isWithheld(id)
          && plan.isOrderedOf(agent.position(), id)) {
        batch.add(plan.expressionOf(id));
      }
    }
    return batch.datagrams();
  }

  private static long sumOf(long[] ids) {
    long sum = 0;
    for (long id : ids) {
      sum += id;
    }
    return sum;
  }

  private boolean isWithheld(long expression) {
    IntSet withheld = agent.expressions().withheldTokens();
    return !withheld.isEmpty() && withheld.contains(tokenOf(expression));
  }

  private int tokenOf(long expression) {
    return plan.charges().tokenOf(agent.position(), expression);
  }

  private List<Datagram> datagrams() {
    List<Datagram> all = new ArrayList<>(orders);
    all.addAll(pieces);
    return all;
  }

  private void add(EncodedExpression expression) {
    if (expression.length() > ServerExpressionCodec.MAX_BYTES) {
      if (agent.expressions().takesPieces()) {
        pieces.addAll(
            ExpressionPiece.split(
                agent.source(), agent.incarnation(), expression, tokenOf(expression.id())));
      }
      return;
    }
    withRoomFor(BYTES_BESIDE_AN_EXPRESSION + expression.length())
        .added()
        .add(new ExpressionOrder.Addition(expression, tokenOf(expression.id())));
  }

  private ExpressionOrder withRoomFor(int bytes) {
    if (bytesInLast + bytes > BYTES_PER_ORDER) {
      orders.add(
          new ExpressionOrder(
              agent.source(), agent.incarnation(), new ArrayList<>(), new ArrayList<>()));
      bytesInLast = 0;
    }
    bytesInLast += bytes;
    return orders.get(orders.size() - 1);
  }
}
