package io.leeway.workload.files;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** JSON as the folders spell it: names in snake_case, and absent fields left out. */
public final class Json {
  static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
          .registerModule(new SimpleModule().addDeserializer(String.class, new Interning()))
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** A large record names the same few servers and queries many millions of times. */
  private static final class Interning extends StringDeserializer {
    private static final long serialVersionUID = 1;

    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return super.deserialize(parser, context).intern();
    }
  }

  private Json() {}

  public static <T> T read(Path file, Class<T> type) throws IOException {
    return MAPPER.readValue(file.toFile(), type);
  }

  public static <T> T parse(String text, Class<T> type) throws IOException {
    return MAPPER.readValue(text, type);
  }

  public static void write(Path file, Object value) throws IOException {
    Files.writeString(file, text(value) + "\n");
  }

  /** The value on one line. */
  public static String text(Object value) throws IOException {
    return MAPPER.writeValueAsString(value);
  }
}
