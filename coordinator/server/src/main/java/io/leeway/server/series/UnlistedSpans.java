package io.leeway.server.series;

import io.leeway.coordinator.answer.Answer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When each query's answers may have lacked groups, and which labels those are known to have. */
final class UnlistedSpans {
  private static final int KEPT_PER_QUERY = 8;

  /** It lasts until the next begins. */
  private record Span(long fromUs, List<Map<String, String>> tracks) {}

  /** The newest come first. */
  private final Map<String, Deque<Span>> byQuery = new HashMap<>();

  void add(Answer answer) {
    if (answer.unlisted().others().isEmpty() && !byQuery.containsKey(answer.query())) {
      return;
    }
    List<Map<String, String>> tracks =
        answer.unlisted().others().stream()
            .filter(some -> some.result().actOn() == null)
            .map(some -> Series.trackOf(answer.query(), some.labels()))
            .toList();
    Deque<Span> spans = byQuery.computeIfAbsent(answer.query(), first -> new ArrayDeque<>(2));
    if (spans.isEmpty() || !spans.getFirst().tracks().equals(tracks)) {
      spans.addFirst(new Span(answer.timestampUs(), tracks));
    }
    if (spans.size() > KEPT_PER_QUERY) {
      spans.removeLast();
    }
  }

  /** Before the spans that are kept, any group may have been lacking. */
  List<Map<String, String>> at(String query, long instantUs) {
    Deque<Span> spans = byQuery.getOrDefault(query, new ArrayDeque<>(0));
    return spans.stream()
        .filter(span -> span.fromUs() <= instantUs)
        .findFirst()
        .map(Span::tracks)
        .orElse(spans.size() < KEPT_PER_QUERY ? List.of() : List.of(Series.trackOf(query)));
  }

  void remove(String query) {
    byQuery.remove(query);
  }
}
