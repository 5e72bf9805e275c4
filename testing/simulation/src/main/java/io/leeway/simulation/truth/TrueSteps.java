package io.leeway.simulation.truth;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** The true values of some expressions at every step, as a simulated fleet itself has set them. */
public final class TrueSteps {
  /** The steps from one until before another, counted from the first that was recorded. */
  public record Span(int from, int until) {}

  private record Key(String expression, Span span) {}

  private static final int MOST_CACHED = 100;

  private final long firstUs;
  private final long stepUs;
  private final Map<String, List<Long>> values = new HashMap<>();
  private final Map<Key, LongSummaryStatistics> cache = new HashMap<>();
  private final BitSet seen = new BitSet();

  /** The first step's time must be a multiple of the step. */
  public TrueSteps(long firstUs, long stepUs) {
    this.firstUs = firstUs;
    this.stepUs = stepUs;
  }

  public long stepUs() {
    return stepUs;
  }

  /** Adds an expression's next step. */
  public void add(String expression, long value) {
    values.computeIfAbsent(expression, first -> new ArrayList<>()).add(value);
  }

  /** Notes that every coordinator was given a step in full, and had time to store it. */
  public void markSeen(int step) {
    seen.set(step);
  }

  /** Returns the steps of a window that ends just before an instant. Some may be negative. */
  public Span spanOf(long lengthUs, long instantUs) {
    int until = (int) Math.floorDiv(instantUs - 1 - firstUs, stepUs) + 1;
    return new Span(until - (int) (lengthUs / stepUs), until);
  }

  public long timeOf(int step) {
    return firstUs + step * stepUs;
  }

  /** Returns how many of a span's steps, from the first that was recorded, were not seen. */
  public int unseenIn(Span span) {
    int from = Math.max(0, span.from);
    return span.until - from - seen.get(from, span.until).cardinality();
  }

  /** Sums up a span. Before the first step there were no servers, and so no values. */
  public LongSummaryStatistics of(String expression, Span span) {
    if (cache.size() > MOST_CACHED) {
      cache.clear();
    }
    return cache.computeIfAbsent(
        new Key(expression, span),
        key ->
            values
                .getOrDefault(expression, List.of())
                .subList(Math.max(0, span.from), span.until)
                .stream()
                .mapToLong(Long::longValue)
                .summaryStatistics());
  }

  /** Returns whether a step of a span that was seen is above a level. */
  public boolean wasSeenAbove(String expression, long level, Span span) {
    List<Long> all = values.getOrDefault(expression, List.of());
    int from = Math.max(0, span.from);
    return seen.get(from, span.until).stream().anyMatch(step -> all.get(from + step) > level);
  }
}
