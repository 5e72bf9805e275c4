package io.leeway.server.http.answers;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.number.Range;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every member that is missing from one answer. The list is made as it is written. */
record MissingJson(String query, long timestampUs, Iterable<SourceJson> sources) {
  private static final String COUNTS_PARTIAL_WINDOWS = SeriesSelector.PARTIAL + "=";
  private static final Pattern MARK_OF_PARTIAL_WINDOWS =
      Pattern.compile("\\{%1$s}|, ?%1$s".formatted(SeriesSelector.PARTIAL + "!?=\"\\w+\""));

  /** From lo to hi is where the answer takes its value to be. */
  record SourceJson(
      String id,
      String zone,
      String metric,
      Reason reason,
      double lo,
      double hi,
      List<String> failingInputs) {
    static SourceJson of(Part part, int member, Map<String, List<String>> failingInputs) {
      Range assumed = part.assumed().rangeOf(member);
      return new SourceJson(
          part.id(member),
          part.zone().name(),
          MARK_OF_PARTIAL_WINDOWS.matcher(part.assumed().name()).replaceAll(""),
          part.reason(),
          assumed.lo(),
          assumed.hi(),
          failingInputs.getOrDefault(part.id(member), List.of()));
    }
  }

  static MissingJson of(Answer answer, Map<String, List<String>> failingInputs) {
    List<Part> parts = answer.result().coverage().missing().parts();
    return new MissingJson(
        answer.query(), answer.timestampUs(), () -> sourcesOf(parts, failingInputs).iterator());
  }

  /** The count of partial windows is no part of what was written, so it repeats no member. */
  private static Stream<SourceJson> sourcesOf(
      List<Part> parts, Map<String, List<String>> failingInputs) {
    Set<String> listed = new HashSet<>();
    List<Part> countsLast =
        parts.stream().sorted(Comparator.comparing(MissingJson::countsPartialWindows)).toList();
    return countsLast.stream()
        .flatMap(
            part ->
                IntStream.range(0, part.sources().size())
                    .filter(member -> listed.add(part.id(member)) || !countsPartialWindows(part))
                    .mapToObj(member -> SourceJson.of(part, member, failingInputs)));
  }

  private static boolean countsPartialWindows(Part part) {
    return part.assumed().name().contains(COUNTS_PARTIAL_WINDOWS);
  }
}
