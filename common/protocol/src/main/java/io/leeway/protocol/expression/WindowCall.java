package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * A function of each selected series' recent past, such as {@code rate(x[10s])}.
 *
 * @param horizonS how many seconds ahead {@code predict_linear} looks; 0 for other functions
 */
public record WindowCall(
    Function function, SeriesSelector selector, Duration window, double horizonS)
    implements ServerExpression {

  /** The order is part of the wire format. */
  public enum Function {
    RATE,
    IRATE,
    INCREASE,
    DELTA,
    IDELTA,
    CHANGES,
    RESETS,
    DERIV,
    PREDICT_LINEAR,
    AVG_OVER_TIME,
    MIN_OVER_TIME,
    MAX_OVER_TIME,
    SUM_OVER_TIME,
    COUNT_OVER_TIME,
    LAST_OVER_TIME,
    PRESENT_OVER_TIME,
    STDDEV_OVER_TIME,
    STDVAR_OVER_TIME;

    public String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public WindowCall {
    Duration longest = SeriesSelector.LONGEST_HISTORY.minus(selector.offset());
    require(window.compareTo(Duration.ofSeconds(1)) >= 0, "a window must be at least 1s");
    require(window.compareTo(longest) <= 0, "a window, with its offset, may be at most 35d");
    require(Double.isFinite(horizonS), "predict_linear needs a finite number of seconds");
    window = Duration.ofMillis(window.toMillis());
    horizonS = function == Function.PREDICT_LINEAR ? horizonS : 0;
  }

  public static WindowCall of(Function function, SeriesSelector selector, Duration window) {
    return new WindowCall(function, selector, window, 0);
  }

  /** Returns whether only a reboot changes a metric, or resets it. */
  public static boolean showsReboots(String metric) {
    return metric.contains("boot_time") || metric.contains("system_uptime");
  }

  @Override
  public String text() {
    String range = selector.text("[" + Texts.duration(window) + "]");
    String horizon = function == Function.PREDICT_LINEAR ? ", " + Texts.number(horizonS) : "";
    return function.text() + "(" + range + horizon + ")";
  }

  @Override
  public List<ServerExpression> operands() {
    return List.of(selector);
  }

  /**
   * Returns whether its query allows it to go by the samples on both sides of a restart. A sum or a
   * count never may, since the lost samples would read as a fall.
   */
  public boolean mayOmitSamples() {
    return selector.allowsPartial()
        && selector.offset().isZero()
        && switch (function) {
          case AVG_OVER_TIME, STDDEV_OVER_TIME, STDVAR_OVER_TIME, DERIV, PREDICT_LINEAR -> true;
          default -> false;
        };
  }
}
