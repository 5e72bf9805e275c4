package io.leeway.model.query;

import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Regex;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Tells whose groups may be whose, in an expression that replaces {@code instance}. */
public final class ReplacedInstances {
  /** Enough for some hundreds of servers and a plain pattern. */
  private static final long MOST_STEPS = 50_000;

  private record Replacement(String template, Regex pattern) {
    String of(String name, WorkMeter meter) {
      meter.charge((long) template.length() * (1 + name.length()) / 4);
      List<String> captured = pattern.groups(name, meter::charge);
      return captured == null ? name : LabelReplace.expand(template, captured);
    }
  }

  private ReplacedInstances() {}

  /** Returns a test that fails only an instance which none of these servers' groups can have. */
  public static Predicate<String> mayBeOf(Set<String> servers, Expression expression) {
    List<Syntax.Apply> calls =
        expression
            .relabellings()
            .filter(call -> Functions.textsOf(call).get(0).equals(Schema.INSTANCE))
            .toList();
    if (calls.isEmpty() || !calls.stream().allMatch(ReplacedInstances::readsOnlyInstance)) {
      return any -> true;
    }
    try {
      return namesOf(servers, calls)::contains;
    } catch (WorkMeter.Overrun e) {
      return any -> true;
    }
  }

  private static boolean readsOnlyInstance(Syntax.Apply call) {
    return Shapes.isCallOf(call, "label_replace")
        && Functions.textsOf(call).get(2).equals(Schema.INSTANCE);
  }

  /** Returns all that the calls can make of the servers' ids, in whatever order they are nested. */
  private static Set<String> namesOf(Set<String> servers, List<Syntax.Apply> calls) {
    List<Replacement> replacements =
        calls.stream()
            .map(Functions::textsOf)
            .map(texts -> new Replacement(texts.get(1), Regex.compile(texts.get(3))))
            .toList();
    WorkMeter meter = new WorkMeter(MOST_STEPS);
    Set<String> names = new HashSet<>(servers);
    // An aggregate of several servers has no instance until it is given one.
    names.add("");
    for (int depth = 0; depth < calls.size(); depth++) {
      for (String name : List.copyOf(names)) {
        replacements.forEach(replacement -> names.add(replacement.of(name, meter)));
      }
    }
    return names;
  }
}
