package io.leeway.agent.series;

import java.util.function.DoubleBinaryOperator;

/**
 * What a {@link PaneWindow} keeps of some samples of one series. It is a few numbers, of which the
 * first is how many samples there were, and two summaries can be merged into one.
 */
interface Summary {
  int COUNT = 0;

  int fields();

  /** Sets the fields after the count to those of one sample. */
  void describe(double timeS, double value, double[] fields);

  /** Adds later samples to the fields after the count. Neither summary is empty. */
  void merge(double[] earlier, double[] later);

  double result(double[] fields, double nowS);

  /**
   * One number, which each sample updates.
   *
   * @param finish of that number and the count
   */
  record Fold(DoubleBinaryOperator combine, DoubleBinaryOperator finish) implements Summary {
    private static final int VALUE = 1;

    @Override
    public int fields() {
      return 2;
    }

    @Override
    public void describe(double timeS, double value, double[] fields) {
      fields[VALUE] = value;
    }

    @Override
    public void merge(double[] earlier, double[] later) {
      earlier[VALUE] = combine.applyAsDouble(earlier[VALUE], later[VALUE]);
    }

    @Override
    public double result(double[] fields, double nowS) {
      return finish.applyAsDouble(fields[VALUE], fields[COUNT]);
    }
  }
}
