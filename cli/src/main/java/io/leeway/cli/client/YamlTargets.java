package io.leeway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;

/** Reads target groups from YAML. */
final class YamlTargets {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** The list is at depth 0 and its groups at 1, so labels' values and targets are at this one. */
  private static final int VALUE_DEPTH = 3;

  private YamlTargets() {}

  static JsonNode read(byte[] yaml) throws IOException {
    // Prometheus reads only a file's first document.
    List<Node> documents = YamlNodes.documents(yaml, 1);
    return documents.isEmpty() ? NODES.nullNode() : convert(documents.get(0), 0);
  }

  private static JsonNode convert(Node node, int depth) throws IOException {
    if (depth < VALUE_DEPTH && YamlNodes.isNull(node)) {
      return NODES.nullNode();
    } else if (depth == VALUE_DEPTH || node instanceof ScalarNode) {
      return NODES.textNode(YamlNodes.textOf(node));
    } else if (node instanceof SequenceNode sequence) {
      ArrayNode items = NODES.arrayNode();
      for (Node item : sequence.getValue()) {
        items.add(convert(item, depth + 1));
      }
      return items;
    }
    ObjectNode fields = NODES.objectNode();
    for (Map.Entry<String, Node> field : YamlNodes.fieldsOf(node).entrySet()) {
      fields.set(field.getKey(), convert(field.getValue(), depth + 1));
    }
    return fields;
  }
}
