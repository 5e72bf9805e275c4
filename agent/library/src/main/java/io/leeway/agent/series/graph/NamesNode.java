package io.leeway.agent.series.graph;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Recording;
import io.leeway.protocol.expression.NameSeries;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** A selector of one of the {@link NameSeries}, whose series are made from what the feeds have. */
final class NamesNode extends Node {
  private static final long REFRESH_US = 5_000_000;

  private final Selection selection;
  private final Graph graph;
  private long refreshAtUs;

  NamesNode(Selection selection, Graph graph) {
    super(List.of());
    this.selection = selection;
    this.graph = graph;
  }

  @Override
  void bind() {}

  @Override
  void compute() {
    SortedSet<String> words = new TreeSet<>();
    graph.feeds().forEach(feed -> addWordsOf(feed, words));
    words.remove("");
    List<Labels> listed =
        words.stream()
            .map(this::seriesOf)
            .filter(labels -> !labels.areTooLong())
            .filter(selection.compile())
            .toList();
    setSeries(listed.toArray(Labels[]::new));
    for (int i = 0; i < series.length; i++) {
      values.set(i, 1, 1);
    }
    refreshAtUs = graph.nowUs() + REFRESH_US;
  }

  @Override
  boolean followsTheClock() {
    return true;
  }

  @Override
  void endEvaluation() {
    super.endEvaluation();
    changed = graph.nowUs() >= refreshAtUs;
  }

  private void addWordsOf(Feed feed, Set<String> words) {
    String asked = selection.metric();
    Recording recording = feed.recording();
    selection.budget().spend(feed.metrics().size());
    if (asked.equals(NameSeries.METRICS)) {
      feed.presentMetrics().forEach(words::add);
    } else if (recording != null) {
      Labels origin = feed.config().labels().from(selection.server());
      for (String metric : feed.metrics()) {
        recording
            .seriesOf(metric)
            .forEach(own -> addWordsOf(own.withNormalNumbers().from(origin), words));
      }
    }
  }

  private void addWordsOf(Labels labels, Set<String> words) {
    String asked = selection.metric();
    selection.budget().spend(labels.size());
    if (asked.equals(NameSeries.LABELS)) {
      words.addAll(labels.toMap().keySet());
    } else if (asked.startsWith(NameSeries.VALUES_OF)) {
      words.add(labels.get(asked.substring(NameSeries.VALUES_OF.length())));
    }
  }

  private Labels seriesOf(String word) {
    String part = NameSeries.partOf(word);
    return Labels.of(NameSeries.WORD, word, NameSeries.PART, part).from(selection.server());
  }
}
