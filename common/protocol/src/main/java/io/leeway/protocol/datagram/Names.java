package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** What may be used as a name, checked alike wherever one enters the system. */
public final class Names {
  /**
   * A zone is untrusted if its pins name this label. It is pinned to be absent, as it always is.
   */
  public static final String UNTRUSTED_LABEL = "__untrusted__";

  public static final int MAX_LENGTH = 100;
  public static final int MAX_LABELS = 24;

  private static final int MOST_BYTES_PER_CHAR = 3;

  private Names() {}

  /** A metric's or a label's name, spelt as in Prometheus. */
  public static void checkIdentifier(String what, String name) {
    checkText(what, name);
    for (int i = 0; i < name.length(); i++) {
      if (!isIdentifierPart(name.charAt(i)) || Character.isDigit(name.charAt(0))) {
        throw new IllegalArgumentException(
            "the %s \"%s\" may hold only letters, digits, _ and :, and may not start with a digit"
                .formatted(what, name));
      }
    }
  }

  public static boolean isIdentifierPart(char c) {
    return c < 128 && (Character.isLetterOrDigit(c) || c == '_' || c == ':');
  }

  /** The id of a source, a zone, a query or a coordinator. */
  public static void checkText(String what, String text) {
    checkText(what, text, MAX_LENGTH);
  }

  public static void checkText(String what, String text, int maxBytes) {
    if (text.isEmpty()
        || (text.length() > maxBytes / MOST_BYTES_PER_CHAR
            && text.getBytes(StandardCharsets.UTF_8).length > maxBytes)
        || !isPrintable(text)) {
      throw new IllegalArgumentException(
          "a %s must be 1 to %d bytes of printable text".formatted(what, maxBytes));
    }
  }

  /** No stream, since every label of every hello comes here. */
  private static boolean isPrintable(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        return false;
      }
    }
    return WireWriter.isWellFormed(text);
  }

  public static void checkSource(String id, Map<String, String> labels) {
    checkText("source id", id);
    checkLabels(labels);
  }

  public static void checkLabels(Map<String, String> labels) {
    if (labels.size() > MAX_LABELS) {
      throw new IllegalArgumentException("a source can have at most " + MAX_LABELS + " labels");
    }
    labels.forEach(
        (name, value) -> {
          checkIdentifier("label name", name);
          if (!value.isEmpty()) {
            checkText("label value", value);
          }
        });
  }
}
