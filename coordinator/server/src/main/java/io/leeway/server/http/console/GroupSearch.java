package io.leeway.server.http.console;

import static java.util.stream.Collectors.joining;

import io.leeway.coordinator.answer.Answer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The queries whose groups have some word of a search. A page watches only the queries that are in
 * view, so it cannot search their groups itself.
 *
 * @param words by query id, the words that are in some {@code label=value} of its groups
 */
record GroupSearch(Map<String, List<String>> words) {
  static GroupSearch among(List<Answer> answers, String search) {
    List<String> wanted =
        Stream.of(search.toLowerCase(Locale.ROOT).split("\\s+"))
            .filter(word -> !word.isEmpty())
            .distinct()
            .toList();
    Map<String, List<String>> words = new TreeMap<>();
    for (Answer answer : answers) {
      List<String> found = wanted.stream().filter(labelsOf(answer)::contains).toList();
      if (!found.isEmpty()) {
        words.put(answer.query(), found);
      }
    }
    return new GroupSearch(words);
  }

  private static String labelsOf(Answer answer) {
    return answer.groups().stream()
        .flatMap(group -> group.labels().entrySet().stream())
        .map(label -> label.getKey() + "=" + label.getValue())
        .collect(joining(" "))
        .toLowerCase(Locale.ROOT);
  }
}
