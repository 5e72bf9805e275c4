package io.leeway.server.series;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Answer;
import io.leeway.server.series.Series.Sample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Current answers in Prometheus's text format.
 *
 * <p>The samples carry no timestamps. Prometheus ends an unstamped series at the first scrape that
 * lacks it, but would go on showing a stamped one for five minutes.
 *
 * <p>The text has a limit, which is shared out among the tokens that own the queries. Each gets an
 * equal part, and what one does not need goes to the others. An answer that does not fit is shown
 * as if it had expired, so that it is never mistaken for a query that was deleted.
 */
public final class Exposition {
  /** The text is copied several times on its way out, and two scrapes may be made at once. */
  static final long MAX_CHARACTERS = Runtime.getRuntime().maxMemory() / 32;

  private static final String LEFT_OUT =
      """
      # HELP leeway_queries_left_out How many answers were too large for this scrape.
      # TYPE leeway_queries_left_out gauge
      leeway_queries_left_out %s
      """;

  private record Line(MetricFamily family, String text) {
    static Line of(MetricFamily family, String labels, double value) {
      return new Line(family, family.metricName() + labels + " " + value + "\n");
    }
  }

  /** The format wants the samples of one family together. */
  private final Map<MetricFamily, StringBuilder> families = new LinkedHashMap<>();

  private final long nowUs;
  private long charactersLeft;

  private Exposition(long nowUs, long maxCharacters) {
    this.nowUs = nowUs;
    this.charactersLeft = maxCharacters;
    MetricFamily.all().forEach(this::addHeader);
  }

  /** Takes one list of answers for each owner. */
  public static String of(Collection<List<Answer>> answersByOwner, long nowUs) {
    return of(answersByOwner, nowUs, MAX_CHARACTERS);
  }

  static String of(Collection<List<Answer>> answersByOwner, long nowUs, long maxCharacters) {
    Exposition exposition = new Exposition(nowUs, maxCharacters);
    List<Answer> leftOut = exposition.addFairly(answersByOwner);
    for (Answer answer : leftOut) {
      linesOf(Series.wholeOf(answer), answer.expiresUs()).forEach(exposition::add);
    }
    List<CharSequence> parts = new ArrayList<>(exposition.families.values());
    if (!leftOut.isEmpty()) {
      parts.add(LEFT_OUT.formatted(leftOut.size()));
    }
    return String.join("", parts);
  }

  /** Shares out the room again whenever an owner has had enough. Returns what did not fit. */
  private List<Answer> addFairly(Collection<List<Answer>> answersByOwner) {
    List<Deque<Answer>> waiting = new ArrayList<>();
    answersByOwner.forEach(answers -> waiting.add(new ArrayDeque<>(answers)));
    do {
      long share = charactersLeft / Math.max(1, waiting.size());
      waiting.forEach(answers -> addWithin(share, answers));
    } while (waiting.removeIf(Deque::isEmpty));
    return waiting.stream().flatMap(Deque::stream).toList();
  }

  /** Moves whole answers from the queue to the text, until one does not fit in the share. */
  private void addWithin(long share, Deque<Answer> answers) {
    long reservedForOthers = charactersLeft - share;
    while (!answers.isEmpty() && tryAdd(answers.element(), charactersLeft - reservedForOthers)) {
      answers.remove();
    }
  }

  private boolean tryAdd(Answer answer, long room) {
    List<Line> lines = new ArrayList<>();
    long characters = 0;
    for (Supplier<List<Line>> track : tracksOf(answer)) {
      for (Line line : track.get()) {
        lines.add(line);
        characters += line.text().length();
      }
      if (characters > room) {
        return false;
      }
    }
    lines.forEach(this::add);
    return true;
  }

  /** The lines of each track are made on demand, since all of them might fill the heap. */
  private List<Supplier<List<Line>>> tracksOf(Answer answer) {
    List<Supplier<List<Line>>> tracks = new ArrayList<>();
    Series.samplesOf(answer).forEach(sample -> tracks.add(() -> linesOf(sample, nowUs)));
    if (nowUs < answer.expiresUs()) {
      RankSeries.entriesOf(answer).forEach(entry -> tracks.add(() -> linesOf(entry)));
    }
    return tracks;
  }

  private static List<Line> linesOf(Sample sample, long atUs) {
    String labels = format(sample.track());
    List<Line> lines = new ArrayList<>();
    for (Series series : Series.values()) {
      Double value = series.valueAt(atUs, sample.point());
      if (value != null) {
        lines.add(Line.of(series, labels, value));
      }
    }
    return lines;
  }

  private static List<Line> linesOf(RankSeries.Entry entry) {
    String labels = format(entry.track());
    return Stream.of(RankSeries.values())
        .map(series -> Line.of(series, labels, series.read(entry.ranked())))
        .toList();
  }

  private void addHeader(MetricFamily family) {
    String name = family.metricName();
    String header = "# HELP " + name + " " + family.help() + "\n# TYPE " + name + " gauge\n";
    families.put(family, new StringBuilder(header));
  }

  private void add(Line line) {
    charactersLeft -= line.text().length();
    requireNonNull(families.get(line.family())).append(line.text());
  }

  private static String format(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label -> label.getKey() + "=" + quote(label.getValue()))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String quote(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }
}
