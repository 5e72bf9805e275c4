package io.leeway.daemon.input;

import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.Labels;
import java.util.HashMap;
import java.util.Map;

/**
 * A name and labels as Prometheus spells them: {@code http_requests_total{code="500"}}, or with
 * quoted names, {@code {"queue.depth","service.name"="shop"}}.
 */
public record SeriesName(String name, Map<String, String> labels) {
  /** Reads a series that stands alone. */
  public static SeriesName parse(String text) {
    Cursor cursor = new Cursor(text);
    SeriesName series = cursor.series();
    cursor.require(cursor.rest().isEmpty());
    return series;
  }

  /** Whether a series of this name has these labels, among others. An empty label is none. */
  boolean selects(Labels others) {
    return labels.entrySet().stream()
        .allMatch(label -> matches(label.getKey(), label.getValue(), others.get(label.getKey())));
  }

  /** The values of {@code le} and {@code quantile} are numbers, however they are spelt. */
  private static boolean matches(String label, String wanted, String value) {
    return wanted.equals(value)
        || ((label.equals("le") || label.equals("quantile"))
            && StatsdLine.number(wanted) == StatsdLine.number(value));
  }

  private static final class Cursor {
    private final String text;
    private int at;

    Cursor(String text) {
      this.text = text;
    }

    SeriesName series() {
      String name = accept('{') ? "" : identifier();
      Map<String, String> labels = new HashMap<>();
      if (name.isEmpty() || accept('{')) {
        while (!accept('}')) {
          boolean isQuoted = accept('"');
          String word = isQuoted ? restOfQuoted() : identifier();
          if (accept('=')) {
            require(accept('"') && labels.put(word.intern(), restOfQuoted()) == null);
          } else {
            require(isQuoted && name.isEmpty());
            name = word;
          }
          accept(',');
        }
      }
      require(!name.isEmpty());
      return new SeriesName(name, labels);
    }

    String rest() {
      return text.substring(at).strip();
    }

    void require(boolean condition) {
      if (!condition) {
        throw new IllegalArgumentException(
            "expected a series such as name{label=\"value\"}, but it goes wrong at column "
                + (at + 1));
      }
    }

    private String identifier() {
      skipBlanks();
      int start = at;
      while (at < text.length() && PrometheusNames.isAllowed(text.charAt(at))) {
        at++;
      }
      require(at > start);
      return text.substring(start, at);
    }

    private String restOfQuoted() {
      int start = at;
      while (at < text.length() && text.charAt(at) != '"' && text.charAt(at) != '\\') {
        at++;
      }
      if (text.startsWith("\"", at)) {
        return text.substring(start, at++);
      }
      StringBuilder value = new StringBuilder().append(text, start, at);
      for (char c = next(); c != '"'; c = next()) {
        if (c == '\\') {
          value.append(unescaped(next()));
        } else {
          value.append(c);
        }
      }
      return value.toString();
    }

    /** As in Prometheus, a backslash before any other character is a backslash. */
    private static String unescaped(char escaped) {
      return switch (escaped) {
        case 'n' -> "\n";
        case '"', '\\' -> String.valueOf(escaped);
        default -> "\\" + escaped;
      };
    }

    private char next() {
      require(at < text.length());
      return text.charAt(at++);
    }

    private boolean accept(char expected) {
      skipBlanks();
      boolean found = at < text.length() && text.charAt(at) == expected;
      at += found ? 1 : 0;
      return found;
    }

    private void skipBlanks() {
      while (at < text.length() && Character.isWhitespace(text.charAt(at))) {
        at++;
      }
    }
  }
}
