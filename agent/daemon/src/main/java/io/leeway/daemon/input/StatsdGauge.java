package io.leeway.daemon.input;

import io.leeway.agent.instrument.ExactSum;
import org.jspecify.annotations.Nullable;

/**
 * One gauge, which lines set or change. To Etsy's StatsD {@code -3|g} is a change, and to DogStatsD
 * it is the new value. So such a line makes the gauge unknown, unless both readings agree or the
 * sender has shown by a plus sign that it sends changes.
 */
final class StatsdGauge {
  private @Nullable ExactSum level;
  private boolean isSentChanges;

  /** Takes a line. A change to a gauge that is unknown leaves it unknown. */
  void take(StatsdLine line) {
    for (String value : line.values()) {
      take(value);
      // The changes that sampling has left out are not known.
      if (line.sampleRate() != 1 && (value.startsWith("+") || value.startsWith("-"))) {
        forget();
      }
    }
  }

  /** Makes the gauge unknown until it is set anew. */
  void forget() {
    level = null;
  }

  /** Returns NaN while it is unknown. */
  double value() {
    return level == null ? Double.NaN : level.value();
  }

  private void take(String text) {
    if (text.startsWith("+")) {
      isSentChanges = true;
    } else if (!text.startsWith("-")) {
      level = new ExactSum();
    } else if (!isSentChanges && value() != 0) {
      forget();
    }
    if (level != null) {
      level.add(StatsdLine.number(text));
    }
  }
}
