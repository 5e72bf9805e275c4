package io.leeway.agent.series;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The nodes of a set of expressions, with one node for equal parts. */
final class Graph {
  private final Clock clock;
  private final Labels server;

  /** Each comes after its operands. */
  private final List<Node> nodes = new ArrayList<>();

  private final List<SelectorNode> leaves = new ArrayList<>();
  private final List<Root> roots = new ArrayList<>();

  Graph(Clock clock, Labels server) {
    this.clock = clock;
    this.server = server;
  }

  List<SelectorNode> leaves() {
    return leaves;
  }

  /** Recomputes what depends on the leaves that have changed, and logs the results. */
  void evaluate() {
    nodes.forEach(Node::update);
    roots.forEach(Root::update);
    nodes.forEach(Node::endEvaluation);
  }

  /** A graph of other expressions, which takes over the leaves that it has in common with this. */
  Graph with(Map<ServerExpression, ResultLog> logs, List<Feed> feeds) {
    Graph next = new Graph(clock, server);
    Builder builder = next.new Builder(leaves, feeds);
    logs.forEach(builder::addRoot);
    next.nodes.addAll(builder.made.values());
    return next;
  }

  private final class Builder {
    final Map<ServerExpression, SelectorNode> inherited = new HashMap<>();
    final Map<ServerExpression, Node> made = new LinkedHashMap<>();
    final List<Feed> feeds;

    Builder(List<SelectorNode> earlier, List<Feed> feeds) {
      this.feeds = feeds;
      earlier.forEach(leaf -> inherited.put(leaf.expression(), leaf));
    }

    void addRoot(ServerExpression expression, ResultLog log) {
      roots.add(new Root(expression, nodeOf(expression), server, log));
      List<ServerExpression> parts = expression.parts();
      for (ServerExpression part : parts) {
        if (made.get(part) instanceof SelectorNode leaf) {
          leaf.addDependents(parts.size());
        }
      }
    }

    Node nodeOf(ServerExpression expression) {
      Node node = made.get(expression);
      if (node == null) {
        node = create(expression);
        made.put(expression, node);
      }
      return node;
    }

    private Node create(ServerExpression expression) {
      if (expression instanceof SeriesSelector selector) {
        return leafOf(expression, selector);
      }
      if (expression instanceof WindowCall call) {
        return leafOf(expression, call.selector());
      }
      List<Node> operands = expression.operands().stream().map(this::nodeOf).toList();
      if (expression instanceof Constant constant) {
        return new NumberNode(constant::value, operands);
      }
      if (expression instanceof Call call) {
        return Functions.nodeOf(call.function(), operands, clock);
      }
      if (expression instanceof Aggregation aggregation) {
        return new AggregationNode(aggregation, operands.get(0));
      }
      if (expression instanceof LabelReplace replace) {
        return new LabelReplaceNode(replace, operands.get(0), server);
      }
      return binaryNode((Binary) expression, operands.get(0), operands.get(1));
    }

    private Node binaryNode(Binary binary, Node left, Node right) {
      if (binary.operator().kind() == Operator.Kind.SET) {
        return new SetNode(binary, left, right);
      }
      if (binary.left().isScalar() || binary.right().isScalar()) {
        return Operators.withNumber(binary, left, right);
      }
      return new JoinNode(binary, left, right);
    }

    private SelectorNode leafOf(ServerExpression expression, SeriesSelector selector) {
      SelectorNode leaf = inherited.get(expression);
      if (leaf == null) {
        leaf = new SelectorNode(new Selection(expression, selector, server));
        feeds.forEach(leaf::follow);
      }
      leaf.clearDependents();
      leaves.add(leaf);
      return leaf;
    }
  }
}
