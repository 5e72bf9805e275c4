package io.leeway.server.http.request;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A request's JSON object. A misspelt field is refused, since ignoring it would mislead. */
public final class Body {
  private final JsonNode object;

  public Body(String text, List<String> fields) {
    object = Json.read(text);
    if (!object.isObject()) {
      throw ApiException.badRequest("send a JSON object with the fields " + fields);
    }
    for (String name : (Iterable<String>) object::fieldNames) {
      if (!fields.contains(name)) {
        throw ApiException.badRequest(
            "there is no field \"%.100s\"; the fields are %s".formatted(name, fields));
      }
    }
  }

  public boolean has(String name) {
    return object.hasNonNull(name);
  }

  public String text(String name) {
    return field(name, JsonNode::isTextual, "a string").textValue();
  }

  public List<String> texts(String name) {
    Predicate<JsonNode> isTexts =
        node -> node.isArray() && node.valueStream().allMatch(JsonNode::isTextual);
    return field(name, isTexts, "a list of strings").valueStream().map(JsonNode::asText).toList();
  }

  /** An object of strings, which is taken to be empty if it is left out. */
  public Map<String, String> textsByName(String name) {
    if (!has(name)) {
      return Map.of();
    }
    Predicate<JsonNode> isTexts =
        node -> node.isObject() && node.valueStream().allMatch(JsonNode::isTextual);
    return field(name, isTexts, "an object of strings")
        .propertyStream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().textValue()));
  }

  public double number(String name) {
    return field(name, JsonNode::isNumber, "a number").doubleValue();
  }

  public long whole(String name) {
    Predicate<JsonNode> isWhole =
        node -> node.canConvertToExactIntegral() && node.canConvertToLong();
    return field(name, isWhole, "a whole number").longValue();
  }

  private JsonNode field(String name, Predicate<JsonNode> fits, String kind) {
    JsonNode node = object.path(name);
    if (!fits.test(node)) {
      throw ApiException.badRequest("give \"%s\" as %s".formatted(name, kind));
    }
    return node;
  }
}
