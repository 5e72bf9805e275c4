package io.leeway.server.http.request;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The API's JSON: records with their names in snake case, enums in lower case, and no nulls. */
public final class Json {
  /** A backup of format 3 has all its profiles in one text. */
  private static final StreamReadConstraints LONG_TEXTS =
      StreamReadConstraints.builder().maxStringLength(256 << 20).build();

  private static final ObjectMapper MAPPER =
      JsonMapper.builder(withoutNameTable().streamReadConstraints(LONG_TEXTS).build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build()
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  /** A token of a tree takes some fifty times its text. This is more than there can be queries. */
  private static final int MAX_TREE_TOKENS = 250_000;

  private static final JsonFactory TREE_FACTORY =
      withoutNameTable()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxTokenCount(MAX_TREE_TOKENS).build())
          .build();

  private Json() {}

  public static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot write " + value.getClass() + " as JSON", e);
    }
  }

  /** Leaves the stream open. */
  public static void write(Object value, OutputStream out) throws IOException {
    MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET).writeValue(out, value);
  }

  /** Every field of the record must be there. */
  public static <T> T read(InputStream text, Class<T> type) throws IOException {
    try {
      return MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(text);
    } catch (JsonProcessingException e) {
      if (e.getCause() instanceof ApiException refusal
          && refusal.code() == ApiException.Code.TOO_LARGE) {
        throw refusal;
      }
      String place =
          e.getProcessor() instanceof JsonParser parser
              ? parser.getParsingContext().pathAsPointer().toString()
              : "";
      throw ApiException.badRequest(
          "the body is damaged"
              + (place.isEmpty() ? "" : " at " + place)
              + ": "
              + e.getOriginalMessage());
    }
  }

  public static JsonNode read(String text) {
    try {
      return MAPPER.reader().with(TREE_FACTORY).readTree(text);
    } catch (JsonProcessingException e) {
      throw ApiException.badRequest("the body is not valid JSON: " + e.getOriginalMessage());
    }
  }

  /** Label names could be chosen to overflow Jackson's table of field names, so it keeps none. */
  private static JsonFactoryBuilder withoutNameTable() {
    return new JsonFactoryBuilder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES);
  }
}
