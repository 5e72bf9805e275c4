package io.leeway.catalog.old;

import io.leeway.protocol.wire.WireReader;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the shapes that recur in old formats, and passes over fields that are not converted. */
final class Fields {
  static final Consumer<WireReader> OCTET = WireReader::octet;
  static final Consumer<WireReader> NUMBER = WireReader::signed;
  static final Consumer<WireReader> BYTES = WireReader::bytes;

  private Fields() {}

  @SafeVarargs
  static void skip(WireReader in, Consumer<WireReader>... fields) {
    for (Consumer<WireReader> field : fields) {
      field.accept(in);
    }
  }

  /** Passes over a list, each of whose items has these fields. */
  @SafeVarargs
  static void skipList(WireReader in, Consumer<WireReader>... fields) {
    for (int left = in.length(); left > 0; left--) {
      for (Consumer<WireReader> field : fields) {
        field.accept(in);
      }
    }
  }

  /** Reads a list whose items are a text and a value. */
  static <T> Map<String, T> readMap(WireReader in, Function<WireReader, T> value) {
    Map<String, T> map = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      map.put(in.text(), value.apply(in));
    }
    return map;
  }
}
