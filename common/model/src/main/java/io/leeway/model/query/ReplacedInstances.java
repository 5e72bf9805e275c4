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

  private ReplacedInstances() {}

  /** Returns a test that fails only an instance which none of these servers' groups can have. */
  public static Predicate<String> mayBeOf(Set<String> servers, Expression expression) {
    List<Syntax.Apply> calls =
        expression
            .relabellings()
            .filter(call -> Functions.textsOf(call).get(0).equals(Schema.INSTANCE))
            .toList();
    if (calls.size() != 1 || !Shapes.isCallOf(calls.get(0), "label_replace")) {
      return any -> true;
    }
    List<String> texts = Functions.textsOf(calls.get(0));
    try {
      return texts.get(2).equals(Schema.INSTANCE)
          ? namesOf(servers, texts.get(1), Regex.compile(texts.get(3)))::contains
          : any -> true;
    } catch (WorkMeter.Overrun e) {
      return any -> true;
    }
  }

  private static Set<String> namesOf(Set<String> servers, String replacement, Regex pattern) {
    WorkMeter meter = new WorkMeter(MOST_STEPS);
    Set<String> names = new HashSet<>(servers);
    // An aggregate of several servers has no instance until it is given one.
    names.add("");
    for (String name : List.copyOf(names)) {
      meter.charge((long) replacement.length() * (1 + name.length()) / 4);
      List<String> captured = pattern.groups(name, meter::charge);
      if (captured != null) {
        names.add(LabelReplace.expand(replacement, captured));
      }
    }
    return names;
  }
}
