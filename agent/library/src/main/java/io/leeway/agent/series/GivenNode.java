package io.leeway.agent.series;

import io.leeway.protocol.expression.ServerExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A part whose value is known already, so that the parts above it can be computed once more. */
final class GivenNode extends Node {
  GivenNode(Labels[] series, Values values) {
    super(List.of());
    this.series = series;
    this.values = values;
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

  @Override
  void bind() {}

  @Override
  void compute() {}
}
