package io.leeway.workload.generator;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Bound;
import io.leeway.workload.Expression;
import io.leeway.workload.Fleet;
import io.leeway.workload.Operation;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Makes up overlapping queries and, with churn, changes to them. */
final class Queries {
  /** The labels that pick a query's members. Repeats make a choice likelier. */
  private static final List<List<String>> SCOPES =
      List.of(
          List.of("site"),
          List.of("site"),
          List.of("site"),
          List.of("rack"),
          List.of("rack"),
          List.of("site", "hardware"),
          List.of("pool"),
          List.of("pool", "region"),
          List.of("pool", "region"),
          List.of("pool", "hardware"));

  private static final List<Aggregate> OF_AMOUNTS =
      List.of(Aggregate.SUM, Aggregate.SUM, Aggregate.SUM, Aggregate.AVG, Aggregate.MAX);
  private static final List<Aggregate> OF_RATES =
      List.of(Aggregate.MAX, Aggregate.MAX, Aggregate.MAX, Aggregate.AVG);

  private final Recipe recipe;
  private final Fleet fleet;
  private final Distributions random;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Operation.Put> standing = new ArrayList<>();
  private int made;

  private Queries(Recipe recipe, Fleet fleet, Distributions random) {
    this.recipe = recipe;
    this.fleet = fleet;
    this.random = random;
  }

  static List<Operation> make(Recipe recipe, Fleet fleet, Distributions random) {
    Queries queries = new Queries(recipe, fleet, random);
    for (int i = 0; i < recipe.queries(); i++) {
      queries.add(0);
    }
    if (recipe.churn()) {
      for (int step = recipe.warmupSteps() + 1; step < recipe.steps(); step++) {
        queries.change(step);
      }
    }
    return queries.operations;
  }

  private void add(int step) {
    int metric = random.below(recipe.metrics());
    Quantity quantity = Quantity.ofMetric(metric);
    Expression expression =
        new Expression(
            aggregate(quantity),
            random.oneOf(List.of(0.5, 0.9, 0.99)),
            Quantity.metric(metric, recipe.profile()).name(),
            selector());
    Bound bound = bound(quantity, expression.aggregate()).times(recipe.boundScale());
    Operation.Put put =
        new Operation.Put(step, "q" + made++, expression, bound, recipe.tolerance());
    operations.add(put);
    standing.add(put);
  }

  private void change(int step) {
    int which = random.below(standing.size());
    Operation.Put old = standing.get(which);
    if (random.chance(0.5)) {
      Bound bound = old.bound().times(random.oneOf(List.of(0.5, 2.0)));
      standing.set(
          which, new Operation.Put(step, old.id(), old.expression(), bound, old.tolerance()));
      operations.add(standing.get(which));
    } else {
      standing.remove(which);
      operations.add(new Operation.Delete(step, old.id()));
      add(step);
    }
  }

  private Aggregate aggregate(Quantity quantity) {
    if (random.chance(0.08)) {
      return random.oneOf(List.of(Aggregate.MIN, Aggregate.QUANTILE));
    }
    return random.oneOf(quantity == Quantity.ERROR_RATE ? OF_RATES : OF_AMOUNTS);
  }

  /** Copies a random server's labels, so that no query is without members. */
  private Selector selector() {
    if (random.chance(0.04)) {
      return random.chance(0.1) ? Selector.EVERYONE : like(List.of("region"));
    }
    return like(random.oneOf(SCOPES));
  }

  private Selector like(List<String> labels) {
    Server server = random.oneOf(fleet.servers());
    Map<String, List<String>> where = new TreeMap<>();
    labels.forEach(label -> where.put(label, List.of(server.label(label))));
    return new Selector(where);
  }

  private Bound bound(Quantity quantity, Aggregate aggregate) {
    if (quantity == Quantity.ERROR_RATE) {
      return new Bound(random.oneOf(List.of(0.2, 0.5, 1.0)), 0)
          .times(aggregate == Aggregate.AVG ? 0.2 : 1);
    }
    // Where the truth can be zero, no share of it is room enough even for rounding.
    boolean staysClearOfZero =
        recipe.profile() == Profile.EVERYDAY || recipe.profile() == Profile.LOCKSTEP;
    return new Bound(
        staysClearOfZero ? 0 : quantity.typical / 20,
        random.oneOf(List.of(0.01, 0.02, 0.03, 0.05)));
  }
}
