package io.leeway.simulation.script;

import static java.lang.Double.parseDouble;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.metric.Range;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a script can expect of an answer, or of one of its groups. */
final class Facts {
  /** How far "from A to B" lets each end be rounded outwards or blurred by filters. */
  private static final double SLACK = 0.05;

  private final Answer answer;
  private final Result estimate;

  Facts(Answer answer, Map<String, String> labels) {
    this.answer = answer;
    this.estimate =
        labels.isEmpty()
            ? answer.estimate()
            : answer.groups().stream()
                .filter(group -> group.labels().equals(labels))
                .findAny()
                .orElseThrow(() -> new AssertionError("no such group in " + answer))
                .estimate();
  }

  void check(String fact) {
    assertThat(holds(fact.split(" ", -1))).as("%s, of %s", fact, answer).isTrue();
  }

  private boolean holds(String[] words) {
    List<String> rest = List.of(words).subList(1, words.length);
    return switch (words[0]) {
      case "bounded", "widened", "unavailable" -> is(estimate.status(), words[0]);
      case "firing", "clear", "unknown" -> is(estimate.alert(), words[0]);
      case "usable" -> is(estimate.actOn(), words[2]);
      case "unusable" -> estimate.actOn() == null;
      case "within" -> estimate.withinBound();
      case "beyond" -> !estimate.withinBound();
      case "decided" ->
          estimate.alertDecision() != null && is(estimate.alertDecision().basis(), words[2]);
      case "reason" -> is(estimate.reason(), words[1]);
      case "holds" -> covers(estimate.range(), parseDouble(words[1]), parseDouble(words[1]));
      case "from" -> isAbout(estimate.range(), parseDouble(words[1]), parseDouble(words[3]));
      case "above" -> estimate.range() != null && estimate.range().lo() > parseDouble(words[1]);
      case "below" -> estimate.range() != null && estimate.range().hi() < parseDouble(words[1]);
      case "reported" -> covers(estimate.reported(), parseDouble(words[1]), parseDouble(words[1]));
      case "members" -> estimate.members() == Integer.parseInt(words[1]);
      case "missing" ->
          estimate.missing() == rest.size() && estimate.missingSources().containsAll(rest);
      case "groups" -> answer.groups().size() == Integer.parseInt(words[1]);
      case "ranks" ->
          Set.copyOf(rest)
              .equals(estimate.ranking().stream().map(Facts::spell).collect(Collectors.toSet()));
      default -> throw new IllegalArgumentException("there is no such fact: " + words[0]);
    };
  }

  private static boolean is(@Nullable Enum<?> actual, String name) {
    return actual != null && actual.name().equalsIgnoreCase(name);
  }

  private static boolean covers(@Nullable Range range, double lo, double hi) {
    return range != null && range.lo() <= lo && hi <= range.hi();
  }

  private static boolean isAbout(@Nullable Range range, double lo, double hi) {
    return range != null && covers(range, lo, hi) && range.width() <= (hi - lo) * (1 + SLACK);
  }

  private static String spell(Ranked ranked) {
    String worst = ranked.worstRank() == ranked.bestRank() ? "" : ".." + ranked.worstRank();
    return ranked.source() + "=" + ranked.bestRank() + worst;
  }
}
