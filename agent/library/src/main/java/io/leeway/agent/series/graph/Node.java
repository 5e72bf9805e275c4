package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One part of an expression, and its latest value: the series that it may have, and for each a
 * value, unless it is absent. A scalar is one series without labels. The array of labels is
 * replaced when it changes, and never written to.
 */
abstract class Node {
  static final Labels[] NO_SERIES = {};
  static final Labels[] ONE_SERIES = {Labels.NONE};
  static final Node[] NONE = {};

  private final Node[] operands;

  /** This rises whenever its series are replaced. */
  private long edition;

  /** The sum of the operands' editions when {@link #bind} was last called. */
  private long boundEditions = -1;

  Labels[] series = NO_SERIES;
  Values values = Values.NONE;

  /** If there is one, the series and values mean nothing. */
  @Nullable Unknown problem;

  /** When the oldest scrape that the value depends on will be too old. */
  long freshUntilUs = Long.MAX_VALUE;

  /** Whether it is to be recomputed, or has been, in the present evaluation. */
  boolean changed = true;

  /** The graph notes here in which list of an expression's nodes it last put this one. */
  long listing;

  private boolean upToDate;
  private boolean readsGauge;
  private long seriesCells;

  /** What {@link #cells} was after the last update. */
  private long chargedCells;

  /** Of the present values, if one has been asked for. */
  private @Nullable Values copy;

  /** When each copy was made that a log of results may still hold. Most nodes never have one. */
  private @Nullable Deque<Long> copiedAtUs;

  Node(List<Node> operands) {
    this.operands = operands.toArray(NONE);
  }

  /** Works out the series from those of the operands, which are new. */
  abstract void bind();

  /** Works out the values from those of the operands, which are known. It may set a problem. */
  abstract void compute();

  /** Tells a trace how it got each of its values, and returns their symbols. */
  int[] trace(Trace trace) {
    throw new Trace.Refused();
  }

  /** Whether {@link #bind} reads only its operands' series, and spends nothing. */
  boolean bindsWithoutValues() {
    return false;
  }

  /** Whether it is unknown if this operand is. */
  boolean needs(Node operand) {
    return true;
  }

  /** Whether its value may change although no operand and no metric of its expression has. */
  boolean followsTheClock() {
    return false;
  }

  static long cellsOf(Collection<Node> nodes) {
    return nodes.stream().mapToLong(node -> node.chargedCells).sum();
  }

  /** Counts the numbers that it holds, with its labels reckoned in numbers of the same size. */
  long cells() {
    return seriesCells;
  }

  /** Counts the values that the next update will work through. */
  final int pendingWork() {
    int work = 0;
    boolean isDue = changed;
    for (Node operand : operands) {
      work += operand.series.length;
      isDue |= operand.changed;
    }
    return isDue ? work : 0;
  }

  final List<Node> operands() {
    return List.of(operands);
  }

  /** Returns the node of its expression's operand that has this position. */
  final Node operand(int index) {
    return operands[index];
  }

  /**
   * Has the rates below it remember their {@code Span}s, which most expressions need not pay for.
   */
  void keepSpans() {
    for (Node operand : operands) {
      operand.keepSpans();
    }
  }

  /** Whether its value depends on the present value of a gauge. */
  boolean readsGauge() {
    return readsGauge;
  }

  /** Whether it has been updated in the present evaluation. */
  final boolean isUpToDate() {
    return upToDate;
  }

  /** Recomputes the value if an operand has changed, and returns by how much its cells grew. */
  final long update() {
    for (Node operand : operands) {
      changed |= operand.changed;
    }
    if (changed) {
      recompute();
    }
    upToDate = true;
    long before = chargedCells;
    long copies = copiedAtUs == null ? 0 : copiedAtUs.size();
    chargedCells = cells() + copies * values.size() * Values.CELLS;
    return chargedCells - before;
  }

  /** Returns a copy of the values, which all expressions share and none may change. */
  final Values sharedCopy(long nowUs) {
    if (copy == null) {
      copy = new Values(values.size());
      copy.copy(0, values, 0, values.size());
      copiedAtUs = copiedAtUs == null ? new ArrayDeque<>() : copiedAtUs;
      copiedAtUs.removeIf(atUs -> nowUs - atUs > ResultLog.HORIZON_US);
      copiedAtUs.add(nowUs);
    }
    return copy;
  }

  void endEvaluation() {
    changed = false;
    upToDate = false;
  }

  /** Of two problems it keeps the later in {@link Unknown}, which is the more likely to last. */
  final void dependOn(@Nullable Unknown otherProblem, long otherFreshUntilUs) {
    if (otherProblem != null && (problem == null || otherProblem.compareTo(problem) > 0)) {
      problem = otherProblem;
    }
    freshUntilUs = Math.min(freshUntilUs, otherFreshUntilUs);
  }

  final void setSeries(Labels[] next) {
    edition += next == series ? 0 : 1;
    series = next;
    seriesCells = (long) next.length * SeriesLimits.CELLS_PER_PART;
    boolean areOwn = true;
    for (Node operand : operands) {
      areOwn &= operand.series != next;
    }
    for (int i = 0; areOwn && i < next.length; i++) {
      seriesCells += next[i].cells();
    }
    if (values.size() != next.length) {
      values = new Values(next.length);
    }
  }

  private void recompute() {
    copy = null;
    problem = null;
    freshUntilUs = Long.MAX_VALUE;
    readsGauge = false;
    for (Node operand : operands) {
      dependOn(needs(operand) ? operand.problem : null, operand.freshUntilUs);
      readsGauge |= operand.readsGauge();
    }
    if (problem == null) {
      bindIfNew();
      compute();
    } else if (problem == Unknown.WINDOW_FILLING && bindsWithoutValues()) {
      // Windows that were begun together fill at one scrape, which then has less to do.
      bindIfNew();
    }
  }

  /** Binding may overrun the budget, so the operands' series are noted only once it is done. */
  private void bindIfNew() {
    long editions = 0;
    for (Node operand : operands) {
      editions += operand.edition;
    }
    if (editions != boundEditions) {
      bind();
      boundEditions = editions;
    }
  }
}
