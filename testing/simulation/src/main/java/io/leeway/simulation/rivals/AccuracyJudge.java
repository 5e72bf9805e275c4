package io.leeway.simulation.rivals;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Knows the true answers, and checks those that a coordinator would give from the values that it
 * holds.
 */
final class AccuracyJudge {
  private final Trace trace;
  private final List<RivalQuery> questions;

  /** By step and question. */
  private final double[][] truth;

  AccuracyJudge(Trace trace, List<RivalQuery> questions) {
    this.trace = trace;
    this.questions = questions;
    this.truth =
        IntStream.range(0, trace.steps())
            .parallel()
            .mapToObj(step -> answers(trace.values()[step]))
            .toArray(double[][]::new);
  }

  List<RivalQuery> questions() {
    return questions;
  }

  /**
   * The question's allowance, averaged over the measured window. The rivals know only absolute
   * bounds, and are given this one even at times when a relative bound would allow less.
   */
  double meanAllowance(int question) {
    return trace
        .measuredSteps()
        .mapToDouble(step -> questions.get(question).allowance(truth[step][question]))
        .average()
        .orElseThrow();
  }

  /** The share of queries that these held values would answer outside their bounds at this step. */
  double outsidePercent(float[][] heldValues, int step) {
    double[] answers = answers(heldValues);
    int broken = 0;
    int queries = 0;
    for (int i = 0; i < answers.length; i++) {
      broken += questions.get(i).boundsBroken(answers[i], truth[step][i]);
      queries += questions.get(i).bounds().size();
    }
    return 100.0 * broken / Math.max(1, queries);
  }

  private double[] answers(float[][] values) {
    return questions.stream().mapToDouble(question -> question.answer(values)).toArray();
  }
}
