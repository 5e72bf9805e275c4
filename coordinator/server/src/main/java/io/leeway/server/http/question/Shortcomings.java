package io.leeway.server.http.question;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.server.http.answers.AnswerJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** Says in sentences what an answer lacks, for clients that are given only plain numbers. */
public final class Shortcomings {
  private static final int NAMES_SHOWN = 10;

  private Shortcomings() {}

  public static List<String> of(Answer answer) {
    List<String> sentences = new ArrayList<>();
    if (!new Midpoints(answer).isWhole()) {
      sentences.add(
          switch (Objects.requireNonNullElse(answer.reason(), Reason.TOO_WIDE)) {
            case NO_SERIES -> "no server that reported has such series (no_series)";
            case NO_MEMBERS -> "no server is selected (no_members)";
            case TOO_MANY_GROUPS ->
                "there are more series than an answer lists (too_many_groups): select fewer, or aggregate them";
            case TOO_WIDE ->
                "a value is not known closely enough, and is left out (too_wide): end the query with a looser bound, such as \"within 5% or 0.01\"";
            default ->
                "a value has no usable interval, and is left out (%s)"
                    .formatted(spell(requireNonNull(answer.reason())));
          });
    }
    if (answer.reason() != Reason.TOO_MANY_GROUPS && AnswerJson.isCut(answer)) {
      sentences.add(
          "there may be more series than an answer lists (too_many_groups): select fewer, or aggregate them");
    }
    if (answer.missing() > 0) {
      sentences.add(
          "%d of %d servers are missing (%s): %s%s"
              .formatted(
                  answer.missing(),
                  answer.members(),
                  spell(answer.result().coverage().missing().reason()),
                  answer.missingSources().stream()
                      .limit(NAMES_SHOWN)
                      .collect(Collectors.joining(", ")),
                  answer.missing() > NAMES_SHOWN ? ", ..." : ""));
    }
    return sentences;
  }

  private static String spell(Reason reason) {
    return reason.name().toLowerCase(Locale.ROOT);
  }
}
