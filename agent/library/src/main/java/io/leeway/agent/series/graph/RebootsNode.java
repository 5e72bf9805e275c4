package io.leeway.agent.series.graph;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.BootTimes;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.window.Checkpoints;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Clock;
import java.util.Arrays;
import java.util.List;

/**
 * The {@code changes} or {@code resets} of a boot time or an uptime. The one event that it is to
 * show empties its window. Until that has filled again, {@link BootTimes} may show that there was
 * at least one change.
 */
final class RebootsNode extends Node {
  private final WindowCall call;
  private final Node window;
  private final Node samples;
  private final BootTimes seen;
  private final Clock clock;

  /** A sample that is no older than this is inside the window, wherever exactly that starts. */
  private final long insideUs;

  /** No input is read more often than once a millisecond. */
  private final Range atLeastOne;

  /** The operands are the leaves of the window and of the present samples. */
  RebootsNode(WindowCall call, List<Node> operands, BootTimes seen, Clock clock) {
    super(operands);
    this.call = call;
    this.window = operands.get(0);
    this.samples = operands.get(1);
    this.seen = seen;
    this.clock = clock;
    long windowUs = MICROSECONDS.convert(call.window());
    this.insideUs = windowUs - windowUs / Checkpoints.STEPS;
    this.atLeastOne = new Range(1, (double) Math.max(1, call.window().toMillis()));
  }

  static boolean isFor(WindowCall call) {
    return (call.function() == WindowCall.Function.CHANGES
            || call.function() == WindowCall.Function.RESETS)
        && WindowCall.showsReboots(call.selector().metric())
        && call.selector().offset().isZero();
  }

  @Override
  boolean needs(Node operand) {
    return operand != window || window.problem != Unknown.WINDOW_FILLING;
  }

  @Override
  void bind() {}

  @Override
  void compute() {
    long wallUs = clock.wallUs();
    // The result may stand until its scrape is too old.
    long standsUs = Math.max(0, Math.min(insideUs, freshUntilUs - clock.monotonicUs()));
    Node shown = window.problem == null ? window : samples;
    setSeries(shown.series);
    values.copy(0, shown.values, 0, series.length);
    boolean hasChanged = false;
    for (int i : samples.values.presentIndexes()) {
      seen.note(call, samples.series[i], samples.values.lo(i), wallUs);
      if (shown == samples) {
        boolean differed =
            seen.differedBetween(call, series[i], wallUs + standsUs - insideUs, wallUs);
        values.set(i, differed ? atLeastOne.max(seenOf(series[i])) : Arithmetic.UNKNOWN);
        hasChanged |= differed;
      }
    }
    problem = hasChanged ? null : window.problem;
  }

  /** Returns the changes that a window has counted across clean reboots, or else none. */
  private Range seenOf(Labels labels) {
    boolean hasCounted = window instanceof SelectorNode leaf && leaf.isOneSided();
    int place = hasCounted ? Arrays.asList(window.series).indexOf(labels) : -1;
    return place >= 0 && window.values.isPresent(place)
        ? window.values.get(place)
        : Arithmetic.ZERO;
  }
}
