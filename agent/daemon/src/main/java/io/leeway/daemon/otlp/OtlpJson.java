package io.leeway.daemon.otlp;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import java.io.IOException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Reads OTLP's JSON into the same messages as its protobuf. Protobuf's own JSON reader would bring
 * Guava and Gson with it, and builds a tree of the whole request first. Unknown fields are skipped,
 * and so are exemplars, whose ids are written in another way than other bytes.
 */
final class OtlpJson {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_DIGITS = 40;
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
          .build();

  private OtlpJson() {}

  static MetricsData parse(byte[] body) throws IOException {
    try (JsonParser in = JSON.createParser(body)) {
      MetricsData.Builder data = MetricsData.newBuilder();
      in.nextToken();
      readMessage(in, data, new RequestSize());
      expect(in.nextToken() == null, "one request");
      return data.build();
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  private static Message.Builder readMessage(
      JsonParser in, Message.Builder message, RequestSize size) throws IOException {
    size.countMessage();
    expect(in.currentToken() == JsonToken.START_OBJECT, "an object");
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      FieldDescriptor field = fieldNamed(name, message);
      if (in.nextToken() == JsonToken.VALUE_NULL || field == null) {
        in.skipChildren();
      } else if (field.isRepeated()) {
        expect(in.currentToken() == JsonToken.START_ARRAY, "an array for " + name);
        while (in.nextToken() != JsonToken.END_ARRAY) {
          message.addRepeatedField(field, readValue(in, field, message, size));
        }
      } else {
        message.setField(field, readValue(in, field, message, size));
      }
    }
    return message;
  }

  private static @Nullable FieldDescriptor fieldNamed(String name, Message.Builder message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getJsonName().equals(name) || field.getName().equals(name)) {
        return field.getName().equals("exemplars") ? null : field;
      }
    }
    return null;
  }

  private static Object readValue(
      JsonParser in, FieldDescriptor field, Message.Builder parent, RequestSize size)
      throws IOException {
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      return readMessage(in, parent.newBuilderForField(field), size).build();
    }
    expect(in.currentToken().isScalarValue(), "a single value");
    size.countValue();
    String text = in.getText();
    return switch (field.getJavaType()) {
      case INT -> Integer.valueOf(digitsOf(text));
      case LONG ->
          text.startsWith("-")
              ? Long.parseLong(digitsOf(text))
              : Long.parseUnsignedLong(digitsOf(text));
      case DOUBLE -> Double.valueOf(text);
      case BOOLEAN -> Boolean.valueOf(text);
      case BYTE_STRING -> ByteString.copyFrom(in.getBinaryValue());
      case ENUM -> readEnum(text, field);
      default -> text;
    };
  }

  /** Protobuf's JSON may spell an integer as 5.0 or 1e3. */
  private static String digitsOf(String integer) throws IOException {
    expect(integer.length() <= MAX_DIGITS, "an integer");
    BigDecimal number = new BigDecimal(integer);
    expect(-MAX_DIGITS <= number.scale() && number.scale() <= MAX_DIGITS, "an integer");
    return number.scale() == 0 ? integer : number.stripTrailingZeros().toPlainString();
  }

  private static Object readEnum(String text, FieldDescriptor field) {
    Object named = field.getEnumType().findValueByName(text);
    Object value =
        named != null ? named : field.getEnumType().findValueByNumber(Integer.parseInt(text));
    return value == null ? field.getDefaultValue() : value;
  }

  private static void expect(boolean found, String wanted) throws IOException {
    if (!found) {
      throw new IOException("expected " + wanted);
    }
  }
}
