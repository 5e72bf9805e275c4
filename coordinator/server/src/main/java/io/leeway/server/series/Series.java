package io.leeway.server.series;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The one mapping from answers to series. An answer gives a point to each of its tracks, a track
 * being a set of labels; and each track has one series of each kind.
 */
public enum Series implements MetricFamily {
  LO("The true value is at least this. Absent while the answer is unavailable."),
  HI("The true value is at most this. Absent while the answer is unavailable."),
  STATUS("2 if the answer is bounded, 1 if it is widened, 0 if it is unavailable or has expired."),
  TIMESTAMP_SECONDS("The instant that lo and hi speak of, in Unix time."),
  MEMBERS("How many sources the query selects."),
  MISSING("How many of them gave no evidence for the instant."),
  EXCLUDED("How many more it selects that are in maintenance."),
  ALERT_STATE("2 if the alert is firing, 1 if it is unknown or has expired, 0 if it is clear."),
  WITHIN_BOUND("1 if lo to hi meets the bound, with members missing or not, and otherwise 0."),
  REPORTED_LO(
      "The aggregate of the members that reported is at least this. Absent unless lo and hi allow for others."),
  REPORTED_HI(
      "The aggregate of the members that reported is at most this. Absent unless lo and hi allow for others."),
  USABLE_LO("The lower end of the interval to act on. Absent while there is none."),
  USABLE_HI("The upper end of the interval to act on. Absent while there is none.");

  static final String NAME_LABEL = "__name__";
  static final String QUERY_LABEL = "query";

  /** A point, and the labels of its track. */
  record Sample(Map<String, String> track, Point point) {}

  private final String metricName = "leeway_query_" + name().toLowerCase(Locale.ROOT);
  private final String help;

  Series(String help) {
    this.help = help;
  }

  @Override
  public String metricName() {
    return metricName;
  }

  @Override
  public String help() {
    return help;
  }

  /** The track of a query as a whole. */
  static Map<String, String> trackOf(String query) {
    return Map.of(QUERY_LABEL, query);
  }

  /** The track of one of a query's groups, or with no labels that of the whole query. */
  public static Map<String, String> trackOf(String query, Map<String, String> labels) {
    Map<String, String> track = ExportedLabels.of(labels, Set.of(QUERY_LABEL));
    track.put(QUERY_LABEL, query);
    return track;
  }

  /** A group with no labels is given one, since it would otherwise pass for the whole query. */
  static Map<String, String> trackOfGroup(String query, Map<String, String> labels) {
    Map<String, String> track = trackOf(query, labels);
    return track.size() > 1 ? track : trackOf(query, Map.of("leeway_group", "unlabelled"));
  }

  /** The sample of a query as a whole. */
  static Sample wholeOf(Answer answer) {
    return new Sample(trackOf(answer.query()), pointOf(answer, answer.result()));
  }

  static List<Sample> samplesOf(Answer answer) {
    List<Sample> samples = new ArrayList<>();
    samples.add(wholeOf(answer));
    samples.addAll(leadersOf(answer, Map.of(), answer.result()));
    for (Answer.Group group : answer.groups()) {
      Map<String, String> track = trackOfGroup(answer.query(), group.labels());
      samples.add(new Sample(track, pointOf(answer, group.result())));
      samples.addAll(leadersOf(answer, group.labels(), group.result()));
    }
    return samples;
  }

  /** Returns false for a server in a ranking of one gauge. */
  static boolean hasTrack(Map<String, String> leadersLabels, String source) {
    return !leadersLabels.isEmpty() || source.isEmpty();
  }

  /** Each leader of a ranking of series or groups has a track, with the ranking's status. */
  private static List<Sample> leadersOf(Answer answer, Map<String, String> group, Result ranking) {
    List<Sample> samples = new ArrayList<>();
    for (Ranked leader : ranking.ranking()) {
      if (hasTrack(leader.labels(), leader.source())) {
        Point point = pointOf(answer, ranking, leader.range(), leader.reported());
        samples.add(new Sample(RankSeries.entry(answer, group, leader).track(), point));
      }
    }
    return samples;
  }

  private static @Nullable Double valueOf(@Nullable AlertState alert) {
    if (alert == null) {
      return null;
    }
    return switch (alert) {
      case FIRING -> 2.0;
      case UNKNOWN -> 1.0;
      case CLEAR -> 0.0;
    };
  }

  private static Double oneIf(boolean condition) {
    return condition ? 1.0 : 0.0;
  }

  static Point pointOf(Answer answer, Result result) {
    return pointOf(answer, result, result.range(), result.reported());
  }

  static Point pointOf(
      Answer answer, Result result, @Nullable Range range, @Nullable Range reported) {
    return new Point(
        answer.timestampUs(),
        answer.expiresUs(),
        answer.revision(),
        result.status(),
        range == null ? null : range.lo(),
        range == null ? null : range.hi(),
        result.reason(),
        result.members(),
        result.missing(),
        result.coverage().excluded(),
        reported == null ? null : new Point.Ends(reported.lo(), reported.hi()),
        result.withinBound(),
        result.actOn(),
        result.alert(),
        null);
  }

  /** This series' value at an instant, from the latest point until then. Null if it has none. */
  @Nullable Double valueAt(long instantUs, Point latest) {
    Point point = latest.asOf(instantUs);
    Point.Ends reported = point.reported();
    Point.Ends usable = point.usable();
    return switch (this) {
      case LO -> point.lo();
      case HI -> point.hi();
      case TIMESTAMP_SECONDS ->
          point.lo() == null || point.summary() != null ? null : point.timestampUs() / 1e6;
      case MEMBERS -> point.members() == 0 ? null : (double) point.members();
      case MISSING -> point.members() == 0 ? null : (double) point.missing();
      case EXCLUDED -> point.members() + point.excluded() == 0 ? null : (double) point.excluded();
      case ALERT_STATE -> valueOf(point.alert());
      case WITHIN_BOUND -> point.status() == Status.UNAVAILABLE ? null : oneIf(point.withinBound());
      case REPORTED_LO -> reported == null ? null : reported.lo();
      case REPORTED_HI -> reported == null ? null : reported.hi();
      case USABLE_LO -> usable == null ? null : usable.lo();
      case USABLE_HI -> usable == null ? null : usable.hi();
      case STATUS ->
          switch (point.status()) {
            case BOUNDED -> 2.0;
            case WIDENED -> 1.0;
            case UNAVAILABLE -> 0.0;
          };
    };
  }
}
