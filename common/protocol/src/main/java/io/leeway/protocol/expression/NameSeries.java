package io.leeway.protocol.expression;

import static java.util.stream.Collectors.joining;

import java.util.List;

/**
 * The metrics by which an agent tells the names that it knows, so that they reach a coordinator as
 * any question's answer does. Each has one series for each name, and exists only while it is asked.
 */
public final class NameSeries {
  public static final String PREFIX = "__leeway_";
  public static final String METRICS = PREFIX + "metrics";
  public static final String LABELS = PREFIX + "labels";

  /** A label's name follows this, in the metric that has that label's values. */
  public static final String VALUES_OF = PREFIX + "values_of_";

  /** This label holds the name. */
  public static final String WORD = PREFIX + "word";

  /** This label holds a number below {@link #PARTS}, by which a long list is asked for in parts. */
  public static final String PART = PREFIX + "part";

  public static final int PARTS = 16;

  /**
   * A label's name follows this, in a label that a selector may test of any series. It holds the
   * {@linkplain #partOf part} of that label's value.
   */
  public static final String PART_OF = PREFIX + "part_of_";

  private NameSeries() {}

  /** Returns the number of the part that a name or a value is in. */
  public static String partOf(String word) {
    return Integer.toString(Math.floorMod(word.hashCode(), PARTS));
  }

  /** Returns the question that has a group for each of these metrics that some server has. */
  public static String questionOf(List<String> metrics) {
    String any =
        metrics.stream()
            .map(name -> name.replaceAll("[\\p{Punct}&&[^_:]]", "\\\\$0"))
            .collect(joining("|"));
    return "group by (%1$s) (%2$s{%1$s=~%3$s})".formatted(WORD, METRICS, Texts.quoted(any));
  }
}
