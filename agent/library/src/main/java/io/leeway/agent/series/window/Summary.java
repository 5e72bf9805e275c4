package io.leeway.agent.series.window;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.number.Range;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SlidingWindow} keeps of some samples of one series. It is a few adjacent values in
 * an array, and the summaries of two stretches of time can be merged into one.
 */
public interface Summary {
  int fields();

  /**
   * Writes the summary of one sample, taken up to {@code doubtUs} after its time, at the start of
   * the array.
   */
  void describe(long timeUs, long doubtUs, Range value, Values summary);

  /** Merges the summary of later samples into that of earlier ones. Both are present. */
  void merge(Values earlier, int at, Values later, int from);

  /**
   * Returns the function's value for the summary at the start of the array, if it has one.
   *
   * @param slipUs how far off the time between any two of the samples may be
   */
  @Nullable Range result(Values summary, long nowUs, long slipUs);

  /** One value, into which each sample is combined. */
  record Fold(UnaryOperator<Range> ofSample, BinaryOperator<Range> combine) implements Summary {
    static Fold of(BinaryOperator<Range> combine) {
      return new Fold(UnaryOperator.identity(), combine);
    }

    @Override
    public int fields() {
      return 1;
    }

    @Override
    public void describe(long timeUs, long doubtUs, Range value, Values summary) {
      summary.set(0, ofSample.apply(value));
    }

    @Override
    public void merge(Values earlier, int at, Values later, int from) {
      earlier.set(at, combine.apply(earlier.get(at), later.get(from)));
    }

    @Override
    public Range result(Values summary, long nowUs, long slipUs) {
      return summary.get(0);
    }
  }

  /** Keeps nothing, and so has no result. */
  record Nothing() implements Summary {
    @Override
    public int fields() {
      return 1;
    }

    @Override
    public void describe(long timeUs, long doubtUs, Range value, Values summary) {}

    @Override
    public void merge(Values earlier, int at, Values later, int from) {}

    @Override
    public @Nullable Range result(Values summary, long nowUs, long slipUs) {
      return null;
    }
  }

  /** A sum and a count. */
  record Mean() implements Summary {
    private static final int SUM = 0;
    private static final int COUNT = 1;

    @Override
    public int fields() {
      return 2;
    }

    @Override
    public void describe(long timeUs, long doubtUs, Range value, Values summary) {
      summary.set(SUM, value);
      summary.set(COUNT, Arithmetic.ONE);
    }

    @Override
    public void merge(Values earlier, int at, Values later, int from) {
      for (int field = 0; field < fields(); field++) {
        earlier.set(at + field, Arithmetic.plus(earlier.get(at + field), later.get(from + field)));
      }
    }

    @Override
    public Range result(Values summary, long nowUs, long slipUs) {
      return Arithmetic.dividedBy(summary.get(SUM), summary.get(COUNT));
    }
  }
}
