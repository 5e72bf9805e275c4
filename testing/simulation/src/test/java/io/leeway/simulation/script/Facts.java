package io.leeway.simulation.script;

import static java.lang.Double.parseDouble;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.World;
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
  private final Result result;

  Facts(Answer answer, Map<String, String> labels) {
    this.answer = answer;
    this.result =
        labels.isEmpty()
            ? answer.result()
            : answer.groups().stream()
                .filter(group -> group.labels().equals(labels))
                .findAny()
                .orElseThrow(() -> new AssertionError("no such group in " + answer))
                .result();
  }

  void check(String fact) {
    assertThat(holds(fact.split(" ", -1))).as("%s, of %s", fact, answer).isTrue();
  }

  private boolean holds(String[] words) {
    List<String> rest = List.of(words).subList(1, words.length);
    return switch (words[0]) {
      case "bounded", "widened", "unavailable" -> is(result.status(), words[0]);
      case "firing", "clear", "unknown" -> is(result.alert(), words[0]);
      case "usable" -> is(result.actOn(), words[2]);
      case "unreported" -> result.reported() == null;
      case "unusable" -> result.actOn() == null;
      case "within" -> result.withinBound();
      case "beyond" -> !result.withinBound();
      case "decided" ->
          result.alertDecision() != null && is(result.alertDecision().basis(), words[2]);
      case "reason" -> is(result.reason(), words[1]);
      case "holds" -> covers(result.range(), parseDouble(words[1]), parseDouble(words[1]));
      case "from" -> isAbout(result.range(), parseDouble(words[1]), parseDouble(words[3]));
      case "near" -> isNear(result.range(), parseDouble(words[1]));
      case "bucket" -> isAbout(result.bucket(), parseDouble(words[1]), parseDouble(words[3]));
      case "above" -> result.range() != null && result.range().lo() > parseDouble(words[1]);
      case "below" -> result.range() != null && result.range().hi() < parseDouble(words[1]);
      case "reported" -> covers(result.reported(), parseDouble(words[1]), parseDouble(words[1]));
      case "members" -> result.members() == Integer.parseInt(words[1]);
      case "excluded" -> result.coverage().excluded() == Integer.parseInt(words[1]);
      case "partial" -> result.coverage().partial() == Integer.parseInt(words[1]);
      case "unseen" -> result.coverage().gaps().missingUs() == 1_000_000 * Long.parseLong(words[1]);
      case "undefined" ->
          result.coverage().gaps().undefinedUs() == 1_000_000 * Long.parseLong(words[1]);
      case "filled" ->
          (result.coverage().fillingUntilUs() - World.START_US) / 1_000_000
              == Long.parseLong(words[2]);
      case "missing" ->
          result.missing() == rest.size() && result.missingSources().containsAll(rest);
      case "unread" ->
          result.coverage().missing().living().stream()
              .filter(MissingMembers.Part::mayHaveAll)
              .flatMap(MissingMembers.Part::ids)
              .distinct()
              .toList()
              .equals(rest);
      case "groups" -> answer.groups().size() == Integer.parseInt(words[1]);
      case "gone" ->
          answer.unlisted().gone().stream().anyMatch(one -> is(one.result().alert(), words[1]));
      case "ranks" ->
          Set.copyOf(rest)
              .equals(result.ranking().stream().map(Facts::spell).collect(Collectors.toSet()));
      default -> throw new IllegalArgumentException("there is no such fact: " + words[0]);
    };
  }

  private static boolean is(@Nullable Enum<?> actual, String name) {
    return actual != null && actual.name().equalsIgnoreCase(name);
  }

  private static boolean covers(@Nullable Range range, double lo, double hi) {
    return range != null && range.lo() <= lo && hi <= range.hi();
  }

  /** Whether it holds a number that the script can only give to twelve digits. */
  private static boolean isNear(@Nullable Range range, double value) {
    double rounding = 1e-11 * Math.abs(value);
    return covers(range, value + rounding, value - rounding);
  }

  private static boolean isAbout(@Nullable Range range, double lo, double hi) {
    return range != null && covers(range, lo, hi) && range.width() <= (hi - lo) * (1 + SLACK);
  }

  private static String spell(Ranked ranked) {
    String worst = ranked.worstRank() == ranked.bestRank() ? "" : ".." + ranked.worstRank();
    return ranked.source() + "=" + ranked.bestRank() + worst;
  }
}
