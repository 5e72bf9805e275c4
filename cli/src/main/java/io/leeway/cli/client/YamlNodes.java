package io.leeway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import org.yaml.snakeyaml.scanner.ScannerException;

/**
 * Reads YAML as Prometheus does. Aliases and merges are resolved, and a scalar is the text that was
 * written, so that {@code 010} and {@code yes} stay as they are.
 */
final class YamlNodes {
  /** An alias can lead back to itself, so a chain of merges needs an end. */
  private static final int MAX_MERGES = 8;

  private YamlNodes() {}

  /** Returns a file's first documents. */
  static List<Node> documents(byte[] yaml, int most) throws IOException {
    // The default limits are too small for a large fleet.
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(Integer.MAX_VALUE);
    options.setMaxAliasesForCollections(Integer.MAX_VALUE);
    try {
      try {
        return compose(readerOf(yaml), options, most);
      } catch (ScannerException mayBeOfGo) {
        StringWriter text = new StringWriter();
        readerOf(yaml).transferTo(text);
        return compose(new StringReader(GoYaml.respelt(text.toString(), options)), options, most);
      }
    } catch (MarkedYAMLException e) {
      throw damagedAt(e.getProblemMark(), e.getProblem());
    } catch (YAMLException e) {
      boolean isOfEncoding = e.getCause() instanceof CharacterCodingException;
      throw new IOException(
          isOfEncoding ? "it is not UTF-8" : "it is damaged: " + e.getMessage(), e);
    }
  }

  private static Reader readerOf(byte[] yaml) {
    return new UnicodeReader(new ByteArrayInputStream(yaml));
  }

  private static List<Node> compose(Reader yaml, LoaderOptions options, int most) {
    Iterator<Node> all = new Yaml(options).composeAll(yaml).iterator();
    List<Node> documents = new ArrayList<>();
    while (documents.size() < most && all.hasNext()) {
      documents.add(all.next());
    }
    return documents;
  }

  static boolean isNull(Node node) {
    return node.getTag().equals(Tag.NULL);
  }

  static int lineOf(Node node) {
    return node.getStartMark().getLine() + 1;
  }

  static String textOf(Node node) throws IOException {
    if (!(node instanceof ScalarNode scalar)) {
      throw damagedAt(node, "expected a text; one that starts with { or [ needs quotes");
    } else if (scalar.getTag().equals(Tag.BINARY)) {
      return new String(TextNode.valueOf(scalar.getValue()).binaryValue(), UTF_8);
    }
    return isNull(node) ? "" : scalar.getValue();
  }

  static List<Node> itemsOf(Node node) throws IOException {
    if (node instanceof SequenceNode sequence) {
      return sequence.getValue();
    } else if (!isNull(node)) {
      throw damagedAt(node, "expected a list");
    }
    return List.of();
  }

  static Map<String, Node> fieldsOf(Node node) throws IOException {
    return isNull(node) ? Map.of() : fieldsOf(node, MAX_MERGES);
  }

  /** A mapping's own keys win over merged ones, and an earlier merge over a later one. */
  private static Map<String, Node> fieldsOf(Node node, int mergesLeft) throws IOException {
    if (!(node instanceof MappingNode mapping) || mergesLeft < 0) {
      throw damagedAt(node, "expected keys and their values");
    }
    Map<String, Node> fields = new LinkedHashMap<>();
    List<Node> merged = new ArrayList<>();
    for (NodeTuple field : mapping.getValue()) {
      Node key = field.getKeyNode();
      Node value = field.getValueNode();
      if (key.getTag().equals(Tag.MERGE)) {
        merged.addAll(value instanceof SequenceNode several ? several.getValue() : List.of(value));
      } else if (fields.put(textOf(key), value) != null) {
        throw damagedAt(key, "a key is repeated");
      }
    }
    for (Node other : merged) {
      fieldsOf(other, mergesLeft - 1).forEach(fields::putIfAbsent);
    }
    return fields;
  }

  static IOException damagedAt(Node node, String problem) {
    return damagedAt(node.getStartMark(), problem);
  }

  private static IOException damagedAt(Mark mark, String problem) {
    return new IOException("it is damaged at line %d: %s".formatted(mark.getLine() + 1, problem));
  }
}
