package io.leeway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Reads target groups from YAML as Prometheus does. Aliases and merges are resolved, and a scalar
 * is the text that was written, so that {@code 010} and {@code yes} stay as they are.
 */
final class YamlTargets {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** The list is at depth 0 and its groups at 1, so labels' values and targets are at this one. */
  private static final int VALUE_DEPTH = 3;

  /** An alias can lead back to itself, so a chain of merges needs an end. */
  private static final int MAX_MERGES = 8;

  private YamlTargets() {}

  static JsonNode read(byte[] yaml) throws IOException {
    // The default limits are too small for a large fleet.
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(Integer.MAX_VALUE);
    options.setMaxAliasesForCollections(Integer.MAX_VALUE);
    try {
      // Prometheus reads only a file's first document.
      Iterator<Node> documents =
          new Yaml(options)
              .composeAll(new UnicodeReader(new ByteArrayInputStream(yaml)))
              .iterator();
      return documents.hasNext() ? convert(documents.next(), 0) : NODES.nullNode();
    } catch (MarkedYAMLException e) {
      throw damagedAt(e.getProblemMark());
    } catch (YAMLException e) {
      throw new IOException("it is damaged", e);
    }
  }

  private static JsonNode convert(Node node, int depth) throws IOException {
    if (node instanceof ScalarNode scalar) {
      if (scalar.getTag().equals(Tag.NULL)) {
        return depth == VALUE_DEPTH ? NODES.textNode("") : NODES.nullNode();
      } else if (scalar.getTag().equals(Tag.BINARY)) {
        return NODES.textNode(new String(NODES.textNode(scalar.getValue()).binaryValue(), UTF_8));
      }
      return NODES.textNode(scalar.getValue());
    } else if (depth == VALUE_DEPTH) {
      throw damagedAt(node.getStartMark());
    } else if (node instanceof SequenceNode sequence) {
      ArrayNode items = NODES.arrayNode();
      for (Node item : sequence.getValue()) {
        items.add(convert(item, depth + 1));
      }
      return items;
    }
    return convertMapping(node, depth, MAX_MERGES);
  }

  /** A mapping's own keys win over merged ones, and an earlier merge over a later one. */
  private static ObjectNode convertMapping(Node node, int depth, int mergesLeft)
      throws IOException {
    if (!(node instanceof MappingNode mapping) || mergesLeft < 0) {
      throw damagedAt(node.getStartMark());
    }
    ObjectNode fields = NODES.objectNode();
    List<Node> merged = new ArrayList<>();
    for (NodeTuple field : mapping.getValue()) {
      Node value = field.getValueNode();
      if (!(field.getKeyNode() instanceof ScalarNode key) || fields.has(key.getValue())) {
        throw damagedAt(field.getKeyNode().getStartMark());
      } else if (key.getTag().equals(Tag.MERGE)) {
        merged.addAll(value instanceof SequenceNode several ? several.getValue() : List.of(value));
      } else {
        fields.set(key.getValue(), convert(value, depth + 1));
      }
    }
    for (Node other : merged) {
      convertMapping(other, depth, mergesLeft - 1)
          .properties()
          .forEach(field -> fields.putIfAbsent(field.getKey(), field.getValue()));
    }
    return fields;
  }

  private static IOException damagedAt(Mark mark) {
    return new IOException("it is damaged at line " + (mark.getLine() + 1));
  }
}
