package io.leeway.server.series;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** The series of each entry in a ranking. They exist only while the entry is listed. */
enum RankSeries implements MetricFamily {
  LO("The value of an entry in a ranking is at least this.", entry -> entry.range().lo()),
  HI("The value of an entry in a ranking is at most this.", entry -> entry.range().hi()),
  BEST("The best rank that an entry may have, counting from 1.", Ranked::bestRank),
  WORST("The worst rank that an entry may have.", Ranked::worstRank);

  private static final String SOURCE_LABEL = "source";

  /** An entry, the labels of its series, and those of the group whose ranking it is in. */
  record Entry(Map<String, String> track, Map<String, String> group, Ranked ranked) {
    boolean isUsableIn(Answer answer) {
      return answer.mayBeActedOn()
          || answer.groups().stream()
              .anyMatch(one -> one.result().actOn() != null && one.labels().equals(group));
    }
  }

  private final String metricName = "leeway_query_rank_" + name().toLowerCase(Locale.ROOT);
  private final String help;

  @SuppressWarnings("ImmutableEnumChecker") // Each function is stateless.
  private final ToDoubleFunction<Ranked> reading;

  RankSeries(String help, ToDoubleFunction<Ranked> reading) {
    this.help = help;
    this.reading = reading;
  }

  @Override
  public String metricName() {
    return metricName;
  }

  @Override
  public String help() {
    return help;
  }

  double read(Entry entry) {
    return reading.applyAsDouble(entry.ranked());
  }

  static boolean hasRanking(Answer answer) {
    return !answer.result().ranking().isEmpty()
        || answer.groups().stream().anyMatch(group -> !group.result().ranking().isEmpty());
  }

  /** An answer that is not sure of the roster has none, since its ranks promise nothing. */
  static List<Entry> entriesOf(Answer answer) {
    List<Entry> entries = new ArrayList<>();
    if (answer.reason() != Reason.CATALOG_UNCONFIRMED) {
      answer.result().ranking().forEach(one -> entries.add(entry(answer, Map.of(), one)));
      for (Answer.Group group : answer.groups()) {
        group.result().ranking().forEach(one -> entries.add(entry(answer, group.labels(), one)));
      }
    }
    return entries;
  }

  static Entry entry(Answer answer, Map<String, String> groupLabels, Ranked ranked) {
    Map<String, String> labels = new TreeMap<>(groupLabels);
    labels.putAll(ranked.labels());
    Map<String, String> track = Series.trackOf(answer.query(), labels);
    if (labels.equals(groupLabels)) {
      String name = SOURCE_LABEL;
      while (track.containsKey(name)) {
        name = ExportedLabels.EXPORTED + name;
      }
      track.put(name, ranked.source().isEmpty() ? ExportedLabels.NO_VALUE : ranked.source());
    }
    return new Entry(track, groupLabels, ranked);
  }
}
