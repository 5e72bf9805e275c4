package io.leeway.simulation.rivals;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The fewest reports that fixed widths can cost, when they are chosen knowing the whole trace.
 *
 * <p><b>What it bounds.</b> Filters of one source and one metric each, of a constant absolute
 * width, judged at beats, and recentred on a value that escapes. A source costs one report at a
 * beat where any of its values escapes. Leases, digests and orders are free.
 *
 * <p><b>What it does not.</b> A group's filter, in which moves cancel, can do better. So can widths
 * that follow changing noise, and filters centred elsewhere. Nor can a real allocator expect to
 * reach it: hindsight fits each width to the luck of its trace, the more so the shorter that is.
 *
 * <p><b>How.</b> Put a price on each budget and let each source buy what suits it. At any prices,
 * what all pay in reports and reach, less the worth of the budgets, is at most the reports of any
 * widths that fit (Lagrangian duality). Prices are moved towards those that just spend each budget,
 * and the highest such figure is the lower bound. Widths that do fit are then bought at the last
 * prices, and the true optimum lies between the two.
 */
final class Hindsight {
  private static final int ROUNDS = 40;

  /**
   * The first rounds only bring prices near, for which a sample of each filter's candidate widths
   * is enough.
   */
  private static final int ROUGH_ROUNDS = 32;

  private static final int ROUGH_ENTRIES = 32;
  private static final double FIRST_STEP = 1;
  private static final double LAST_STEP = 0.1;

  /** Passes at ever lower prices hand out the room that the first pass left. */
  private static final double[] DISCOUNTS = {1, 0.8, 0.4};

  /** Both in percent of streaming. */
  record Outcome(double foundPercent, double atLeastPercent) {}

  private final Trace trace;
  private final List<Budgets> budgets;
  private final int[] beatSteps;
  private final SourceOptimizer[] optimizers;

  /** By metric and budget. */
  private final double[][] prices;

  Hindsight(Trace trace, List<Budgets> budgets) {
    this.trace = trace;
    this.budgets = budgets;
    this.beatSteps =
        IntStream.range(Math.max(0, trace.firstStep() - 1), trace.steps())
            .map(step -> trace.beatAtOrBefore(step, 0))
            .distinct()
            .toArray();
    this.optimizers =
        sources().parallel().mapToObj(this::optimizer).toArray(SourceOptimizer[]::new);
    this.prices = budgets.stream().map(this::firstPrices).toArray(double[][]::new);
  }

  Outcome solve() {
    double atLeast = 0;
    for (int round = 0; round < ROUNDS; round++) {
      if (round < ROUGH_ROUNDS) {
        sources().parallel().forEach(source -> buyFreely(source, ROUGH_ENTRIES));
      } else {
        atLeast = Math.max(atLeast, lowerBound());
      }
      movePrices(FIRST_STEP * Math.pow(LAST_STEP / FIRST_STEP, round / (ROUNDS - 1.0)));
    }
    return new Outcome(percent(reportsOfWidthsThatFit()), percent(atLeast));
  }

  private SourceOptimizer optimizer(int source) {
    CandidateWidths[] menus = new CandidateWidths[trace.metrics()];
    for (int metric = 0; metric < menus.length; metric++) {
      double[] values = new double[beatSteps.length];
      for (int beat = 0; beat < values.length; beat++) {
        values[beat] = trace.values()[beatSteps[beat]][metric][source];
      }
      Budgets ofMetric = budgets.get(metric);
      menus[metric] = CandidateWidths.of(values, ofMetric.mostReach(source, 0, ofMetric.limits()));
    }
    return new SourceOptimizer(menus);
  }

  /** A guess: that an equal part is worth a report at one beat in a hundred. */
  private double[] firstPrices(Budgets ofMetric) {
    double[] first = new double[ofMetric.count()];
    Arrays.setAll(
        first, b -> 0.01 * beatSteps.length * ofMetric.members()[b].length / ofMetric.limits()[b]);
    return first;
  }

  private double lowerBound() {
    double bound =
        sources().parallel().mapToDouble(source -> buyFreely(source, SourceOptimizer.ALL)).sum();
    for (int metric = 0; metric < prices.length; metric++) {
      for (int budget = 0; budget < prices[metric].length; budget++) {
        bound -= prices[metric][budget] * budgets.get(metric).limits()[budget];
      }
    }
    return bound;
  }

  private double buyFreely(int source, int entries) {
    for (int metric = 0; metric < prices.length; metric++) {
      optimizers[source].offer(metric, price(source, metric), Double.POSITIVE_INFINITY);
    }
    return optimizers[source].choose(entries);
  }

  private void movePrices(double step) {
    for (int metric = 0; metric < prices.length; metric++) {
      Budgets ofMetric = budgets.get(metric);
      double[] reaches = chosenReaches(metric);
      for (int budget = 0; budget < ofMetric.count(); budget++) {
        double use = ofMetric.total(budget, reaches) / ofMetric.limits()[budget];
        prices[metric][budget] *= Math.pow(Math.max(0.5, Math.min(2, use)), step);
      }
    }
  }

  /** Sources choose in turn, and each takes no more than the others have left. */
  private long reportsOfWidthsThatFit() {
    double[][] held = new double[prices.length][optimizers.length];
    double[][] room = budgets.stream().map(of -> of.limits().clone()).toArray(double[][]::new);
    for (double discount : DISCOUNTS) {
      for (int source = 0; source < optimizers.length; source++) {
        SourceOptimizer optimizer = optimizers[source];
        for (int metric = 0; metric < prices.length; metric++) {
          double most = budgets.get(metric).mostReach(source, held[metric][source], room[metric]);
          optimizer.offer(metric, discount * price(source, metric), most);
        }
        optimizer.choose(SourceOptimizer.ALL);
        for (int metric = 0; metric < prices.length; metric++) {
          double growth = optimizer.reach(metric) - held[metric][source];
          budgets.get(metric).spend(source, growth, room[metric]);
          held[metric][source] = optimizer.reach(metric);
        }
      }
    }
    return Arrays.stream(optimizers).mapToLong(SourceOptimizer::reports).sum();
  }

  private double price(int source, int metric) {
    double price = 0;
    for (int budget : budgets.get(metric).budgetsOf()[source]) {
      price += prices[metric][budget];
    }
    return price;
  }

  private double[] chosenReaches(int metric) {
    return Arrays.stream(optimizers).mapToDouble(optimizer -> optimizer.reach(metric)).toArray();
  }

  private IntStream sources() {
    return IntStream.range(0, trace.sources());
  }

  /** The first beat only places the filters, so it is not counted. */
  private double percent(double reports) {
    int beats = Math.max(1, beatSteps.length - 1);
    return trace.everyBeatPercent() * reports / beats / optimizers.length;
  }
}
