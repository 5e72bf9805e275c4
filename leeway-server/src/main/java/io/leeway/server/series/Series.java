package io.leeway.server.series;

import io.leeway.core.answer.Answer;
import io.leeway.core.metric.Range;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The one mapping from answers to series. An answer gives a point to each of its tracks, a track
 * being a set of labels; and each track has one series of each kind.
 */
public enum Series {
  LO("The true value is at least this. Absent while the answer is unavailable."),
  HI("The true value is at most this. Absent while the answer is unavailable."),
  STATUS("2 if the answer is bounded, 1 if it is widened, 0 if it is unavailable or has expired."),
  TIMESTAMP_SECONDS("The instant that lo and hi speak of, in Unix time.");

  static final String NAME_LABEL = "__name__";
  private static final String QUERY_LABEL = "query";

  /** A point, and the labels of its track. */
  record Sample(Map<String, String> track, Point point) {}

  private final String metricName = "leeway_query_" + name().toLowerCase(Locale.ROOT);
  private final String help;

  Series(String help) {
    this.help = help;
  }

  public String metricName() {
    return metricName;
  }

  public String help() {
    return help;
  }

  /** The track of a query as a whole. */
  public static Map<String, String> trackOf(String query) {
    return Map.of(QUERY_LABEL, query);
  }

  static List<Sample> samplesOf(Answer answer) {
    Range range = answer.range();
    Point point =
        new Point(
            answer.timestampUs(),
            answer.expiresUs(),
            answer.revision(),
            answer.status(),
            range == null ? null : range.lo(),
            range == null ? null : range.hi(),
            answer.reason());
    return List.of(new Sample(trackOf(answer.query()), point));
  }

  /** This series' value at an instant, from the latest point until then. Null if it has none. */
  @Nullable Double valueAt(long instantUs, Point latest) {
    Point point = latest.asOf(instantUs);
    return switch (this) {
      case LO -> point.lo();
      case HI -> point.hi();
      case TIMESTAMP_SECONDS -> point.lo() == null ? null : point.timestampUs() / 1e6;
      case STATUS ->
          switch (point.status()) {
            case BOUNDED -> 2.0;
            case WIDENED -> 1.0;
            case UNAVAILABLE -> 0.0;
          };
    };
  }
}
