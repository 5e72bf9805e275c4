package io.leeway.server.http.answers;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every member that is missing from one answer. The list is made as it is written. */
record MissingJson(String query, long timestampUs, Iterable<SourceJson> sources) {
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
          part.assumed().name(),
          part.reason(),
          assumed.lo(),
          assumed.hi(),
          failingInputs.getOrDefault(part.id(member), List.of()));
    }
  }

  static MissingJson of(Answer answer, Map<String, List<String>> failingInputs) {
    List<Part> parts = answer.result().coverage().missing().parts();
    return new MissingJson(
        answer.query(),
        answer.timestampUs(),
        () -> parts.stream().flatMap(part -> sourcesOf(part, failingInputs)).iterator());
  }

  private static Stream<SourceJson> sourcesOf(Part part, Map<String, List<String>> failingInputs) {
    return IntStream.range(0, part.sources().size())
        .mapToObj(member -> SourceJson.of(part, member, failingInputs));
  }
}
