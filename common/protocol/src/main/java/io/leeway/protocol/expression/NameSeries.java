package io.leeway.protocol.expression;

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

  private NameSeries() {}
}
