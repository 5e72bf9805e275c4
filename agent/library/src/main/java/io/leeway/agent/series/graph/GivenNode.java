package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A part whose value is known already, so that the parts above it can be computed once more. */
final class GivenNode extends Node {
  GivenNode(Labels[] series, Values values) {
    super(List.of());
    this.series = series;
    this.values = values;
  }

  /** Computes an expression again from its node's leaves, each of which a function may replace. */
  static Node computeAgain(
      ServerExpression expression, Node top, UnaryOperator<Node> ofLeaf, Graph graph) {
    Map<ServerExpression, Node> given = new IdentityHashMap<>();
    giveLeaves(expression, top, ofLeaf, given);
    return computeAbove(expression, given, graph, new ArrayList<>());
  }

  /** Computes a part from those that are given, and lists each node after its operands. */
  static Node computeAbove(
      ServerExpression part, Map<ServerExpression, Node> given, Graph graph, List<Node> nodes) {
    Node node = given.get(part);
    if (node == null) {
      List<Node> operands = new ArrayList<>();
      for (ServerExpression operand : part.operands()) {
        operands.add(computeAbove(operand, given, graph, nodes));
      }
      node = graph.create(part, operands);
    }
    if (node instanceof LabelReplaceNode replace) {
      graph.budget().spend(replace.compilingWork());
    }
    graph.budget().spend(node.pendingWork());
    node.update();
    nodes.add(node);
    return node;
  }

  private static void giveLeaves(
      ServerExpression part,
      Node node,
      UnaryOperator<Node> ofLeaf,
      Map<ServerExpression, Node> given) {
    if (part instanceof SeriesSelector || part instanceof WindowCall) {
      Node leaf = ofLeaf.apply(node);
      given.put(part, new GivenNode(leaf.series, leaf.values));
    } else {
      List<ServerExpression> operands = part.operands();
      for (int i = 0; i < operands.size(); i++) {
        giveLeaves(operands.get(i), node.operand(i), ofLeaf, given);
      }
    }
  }

  @Override
  void bind() {}

  @Override
  void compute() {}
}
