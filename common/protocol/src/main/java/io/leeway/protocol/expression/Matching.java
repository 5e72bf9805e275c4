package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an operator pairs the series on its two sides.
 *
 * @param on the labels that must be equal
 * @param copied the labels that the result takes from the side that has one series for many
 */
public record Matching(LabelChoice on, Cardinality cardinality, List<String> copied) {
  public static final Matching DEFAULT = oneToOne(LabelChoice.ALL);

  /** The order is part of the wire format. */
  public enum Cardinality {
    ONE_TO_ONE,
    GROUP_LEFT,
    GROUP_RIGHT
  }

  public Matching {
    copied = Texts.sortedNames(copied);
    require(
        copied.isEmpty() || cardinality != Cardinality.ONE_TO_ONE,
        "only group_left and group_right copy labels");
  }

  public static Matching oneToOne(LabelChoice on) {
    return new Matching(on, Cardinality.ONE_TO_ONE, List.of());
  }

  public String text() {
    String labels = on.text("on", "ignoring");
    return switch (cardinality) {
      case ONE_TO_ONE -> labels;
      case GROUP_LEFT -> labels + " group_left " + Texts.list(copied);
      case GROUP_RIGHT -> labels + " group_right " + Texts.list(copied);
    };
  }

  /** Returns the side from which a matched pair's result takes a label, or null if it has none. */
  public <T> @Nullable T originOf(String label, T left, T right) {
    return switch (cardinality) {
      case ONE_TO_ONE -> on.keeps(label) ? left : null;
      case GROUP_LEFT -> copied.contains(label) ? right : left;
      case GROUP_RIGHT -> copied.contains(label) ? left : right;
    };
  }
}
