package io.leeway.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.leeway.server.http.HttpApi;
import io.vertx.core.json.JsonObject;
import io.vertx.json.schema.Draft;
import io.vertx.json.schema.JsonSchema;
import io.vertx.json.schema.JsonSchemaOptions;
import io.vertx.json.schema.OutputFormat;
import io.vertx.json.schema.OutputUnit;
import io.vertx.json.schema.Validator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Holds what the server says to its OpenAPI description. The description lets later versions add
 * fields; here they are forbidden, so that none goes undescribed.
 */
final class Description {
  static final JsonNode DOCUMENT = load();
  private static final String PARAMETER = "\\{(\\w+)}";
  private static final List<String> METHODS = List.of("get", "head", "put", "post", "delete");
  private static final Map<JsonNode, Validator> VALIDATORS = new ConcurrentHashMap<>();

  private Description() {}

  /** Each as its method and path, spelt as in the router. */
  static List<String> endpoints() {
    List<String> endpoints = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : DOCUMENT.get("paths").properties()) {
      String spelt = path.getKey().replaceAll(PARAMETER, ":$1");
      METHODS.stream()
          .filter(path.getValue()::has)
          .forEach(method -> endpoints.add(method.toUpperCase(Locale.ROOT) + " " + spelt));
    }
    return endpoints;
  }

  static void check(HttpResponse<String> response) {
    JsonNode described = described(response);
    if (response.request().method().equals("HEAD")) {
      return;
    } else if (described.has("$ref")) {
      described = DOCUMENT.at(described.get("$ref").asText().substring(1));
    }
    String type = response.headers().firstValue("Content-Type").orElseThrow().split(";", -1)[0];
    assertThat(described.path("content").has(type)).as("%s as %s", response, type).isTrue();
    if (type.equals("application/json")) {
      validate(described.get("content").get(type).get("schema"), response.body());
    }
  }

  static void checkEvent(String name, String data) {
    String schema = name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1);
    validate(DOCUMENT.at("/components/schemas/" + schema), data);
  }

  private static JsonNode described(HttpResponse<String> response) {
    String method = response.request().method().toLowerCase(Locale.ROOT);
    for (Map.Entry<String, JsonNode> path : DOCUMENT.get("paths").properties()) {
      JsonNode responses = path.getValue().path(method).path("responses");
      if (response.uri().getRawPath().matches(path.getKey().replaceAll(PARAMETER, "[^/]+"))
          && !responses.isMissingNode()) {
        String status = Integer.toString(response.statusCode());
        return responses.get(responses.has(status) ? status : "default");
      }
    }
    return DOCUMENT.at("/components/responses/Refusal");
  }

  private static synchronized void validate(JsonNode schema, String json) {
    OutputUnit verdict =
        VALIDATORS.computeIfAbsent(schema, Description::strictly).validate(new JsonObject(json));
    assertThat(verdict.getValid()).as(() -> json + " is not as described: " + verdict).isTrue();
  }

  private static Validator strictly(JsonNode schema) {
    ObjectNode root = ((ObjectNode) schema).deepCopy();
    root.set("$defs", DOCUMENT.at("/components/schemas").deepCopy());
    forbidOtherFields(root);
    String text = root.toString().replace("#/components/schemas/", "#/$defs/");
    return Validator.create(
        JsonSchema.of(new JsonObject(text)),
        new JsonSchemaOptions()
            .setDraft(Draft.DRAFT202012)
            .setBaseUri("app://leeway")
            .setOutputFormat(OutputFormat.Basic));
  }

  private static void forbidOtherFields(JsonNode node) {
    node.forEach(Description::forbidOtherFields);
    if (node instanceof ObjectNode object && object.has("properties")) {
      object.put("additionalProperties", false);
    }
  }

  private static JsonNode load() {
    try {
      return new YAMLMapper().readTree(HttpApi.class.getResourceAsStream("openapi.yaml"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
