package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Question;
import io.leeway.protocol.keyed.Rows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Foresees where each sum of a session is heading, so that a new filter can be laid there and not
 * around the present value. A rate over a window tends to go on as it was going, and a noisy gauge
 * tends to come back to its mean. A wrong forecast costs a report, and no answer relies on one.
 */
final class Forecasts {
  /** A subject's mean and variance forget in about so many beats. */
  private static final int MEMORY = 25;

  /** A move of more than this many deviations is a jump, and teaches nothing. */
  private static final double JUMP = 5;

  /** A distance from the mean counts as no more than so many deviations of a move. */
  private static final double FURTHEST = 10;

  /** A subject's variance means little until it has been seen at so many beats. */
  private static final int FIRST_BEATS = 5;

  private final Map<Question, Tendency> byQuestion = new HashMap<>();
  private final BitSet observed = new BitSet();
  private long beatUs = Long.MIN_VALUE;

  // By subject number. A level is the sum of all a subject's keys, without its zone's scale
  // factors.
  private @Nullable Subject[] subjects = {};
  private @Nullable Tendency[] tendencies = {};
  private int[] beats = {};
  private double[] levels = {};
  private double[] moves = {};
  private double[] means = {};
  private double[] variances = {};

  /** Notes the factors by which the centres are about to be multiplied. */
  void onScaled(List<ScaleFactor> factors, Layout layout) {
    for (ScaleFactor factor : factors) {
      tendencyOf(requireNonNull(layout.subject(factor.subject()))).onScaled(factor.factor());
    }
  }

  /** Turns to a beat and returns itself, or returns null if it has gone on to a later one. */
  @Nullable Forecasts at(long instantUs) {
    if (instantUs > beatUs) {
      beatUs = instantUs;
      observed.clear();
    }
    return instantUs == beatUs ? this : null;
  }

  /** Takes in some subjects' values, unless it has had theirs for this beat. */
  void observe(Rows values, BitSet numbers, Layout layout) {
    makeRoom(layout.size());
    for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
      Subject subject = requireNonNull(layout.subject(number));
      if (!observed.get(number) && isForeseen(layout.question(number)) && !layout.isExact(number)) {
        observed.set(number);
        double total = 0;
        for (int cell = values.start(number); cell < values.end(number); cell++) {
          total += values.middle(cell);
        }
        observe(number, subject, total);
      }
    }
  }

  /** Returns the share of itself by which a subject is expected to move in the next few beats. */
  double driftOf(int number) {
    if (!observed.get(number) || beats[number] <= FIRST_BEATS) {
      return 0;
    }
    double drift =
        requireNonNull(tendencies[number])
            .driftAfter(moves[number], distanceOf(number, levels[number]));
    return Double.isFinite(drift / levels[number]) ? drift / levels[number] : 0;
  }

  private void observe(int number, Subject subject, double total) {
    if (subjects[number] != subject || !Double.isFinite(means[number] + variances[number])) {
      subjects[number] = subject;
      tendencies[number] = tendencyOf(subject);
      beats[number] = 0;
      means[number] = 0;
      variances[number] = 0;
    }
    Tendency tendency = requireNonNull(tendencies[number]);
    double level = total / tendency.scale();
    double move = beats[number] == 0 ? 0 : level - levels[number];
    double lastDistance = distanceOf(number, levels[number]);
    beats[number] = Math.min(MEMORY, beats[number] + 1);
    means[number] += (level - means[number]) / beats[number];
    if (beats[number] > FIRST_BEATS && move * move < JUMP * JUMP * variances[number]) {
      tendency.learn(
          moves[number], lastDistance, move, distanceOf(number, level), variances[number]);
    }
    variances[number] += (move * move - variances[number]) / beats[number];
    levels[number] = level;
    moves[number] = move;
  }

  private double distanceOf(int number, double level) {
    double furthest = FURTHEST * Math.sqrt(variances[number]);
    return Math.max(-furthest, Math.min(furthest, level - means[number]));
  }

  /** Starts afresh once most of the questions that it knows must have gone. */
  private Tendency tendencyOf(Subject subject) {
    if (byQuestion.size() > 2 * subjects.length) {
      byQuestion.clear();
      Arrays.fill(subjects, null);
    }
    return byQuestion.computeIfAbsent(subject.question(), first -> new Tendency());
  }

  private void makeRoom(int size) {
    if (subjects.length < size) {
      subjects = Arrays.copyOf(subjects, size);
      tendencies = Arrays.copyOf(tendencies, size);
      beats = Arrays.copyOf(beats, size);
      levels = Arrays.copyOf(levels, size);
      moves = Arrays.copyOf(moves, size);
      means = Arrays.copyOf(means, size);
      variances = Arrays.copyOf(variances, size);
    }
  }

  /** A histogram's cells are differences, which do not move in proportion. */
  private static boolean isForeseen(Question question) {
    return question.combination() == Combination.SUM && question.histogramQuantile() == null;
  }
}
