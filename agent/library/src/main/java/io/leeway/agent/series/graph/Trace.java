package io.leeway.agent.series.graph;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.agent.series.window.StepWindow;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Program} that repeats what some nodes have just computed. Each node says how it
 * got each of its values, which the trace stands for by a symbol. A symbol names a register and, if
 * the value is a rate, the register of its {@code Span}. A rate is divided by that only at the end,
 * so equal spans cancel.
 */
final class Trace {
  /** Says that no program can repeat what a node has done. */
  static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    Refused() {
      super(null, null, false, false);
    }
  }

  /** The symbol of a series that is absent. */
  static final int ABSENT = 0;

  static final int NO_DIVISOR = 0;
  static final int FIRST_REGISTER = 2;

  /** A program is not charged to the work budget, so it may take only about a millisecond. */
  private static final int LONGEST_CODE = 200_000;

  final List<Program.Metric> metrics = new ArrayList<>();
  final List<StepWindow> windows = new ArrayList<>();
  final List<MapNode.Mapping> functions = new ArrayList<>();
  int keptSamples;
  int nextRegister = FIRST_REGISTER;
  int results;
  long holdsUntilUs = Long.MAX_VALUE;

  private char[] code = new char[128];
  private int length;
  private final List<Integer> metricsOfWindows = new ArrayList<>();
  private double[] constants = {};
  private final IdentityHashMap<Object, int[]> symbols = new IdentityHashMap<>();

  /** The register of each constant, and of the span from each time. */
  private final Map<Object, Integer> registers = new HashMap<>();

  private @Nullable Feed feed;

  static void require(boolean condition) {
    if (!condition) {
      throw new Refused();
    }
  }

  /** Returns the one feed that the program reads, or null if it reads none. */
  @Nullable Feed feed() {
    return feed;
  }

  /** Says that a series which has gone is to be forgotten after this time on the feed's clock. */
  void holdUntil(long atUs) {
    holdsUntilUs = Math.min(holdsUntilUs, atUs);
  }

  char[] code() {
    metricsOfWindows.forEach(this::write);
    return Arrays.copyOf(code, length);
  }

  double[] constants() {
    return constants;
  }

  /** Returns the symbol of each of a node's series. The array must not be changed. */
  int[] of(Node node) {
    int[] known = symbols.get(node);
    if (known == null) {
      require(node.problem == null && node.values.areFinite());
      known = node.trace(this);
      for (int i = 0; i < known.length; i++) {
        require((known[i] != ABSENT) == node.values.isPresent(i));
      }
      symbols.put(node, known);
    }
    return known;
  }

  /** Follows a node that has no value until some windows have filled, and so needs no symbols. */
  void await(Node node) {
    if (node.problem != Unknown.WINDOW_FILLING) {
      of(node);
    } else if (node instanceof SelectorNode) {
      node.trace(this);
    } else {
      node.operands().forEach(this::await);
    }
  }

  /** Returns the symbol of each of a window's series. The array must not be changed. */
  int[] of(SelectedSeries window) {
    require(feed == null || feed == window.feed());
    feed = window.feed();
    return symbols.computeIfAbsent(window, first -> window.trace(this));
  }

  /** Reads the samples at some indexes of a metric. */
  int[] samples(LeafPlan leaf, List<Labels> series, int[] indexes) {
    int metric = numberOf(leaf, series);
    if (metrics.get(metric).keptAt() < 0) {
      metrics.set(
          metric, new Program.Metric(leaf.metric, leaf.creationMetric, series, keptSamples));
      keptSamples += series.size();
    }
    int[] samples = new int[indexes.length];
    Arrays.setAll(samples, i -> fill(Program.SAMPLE, metrics.get(metric).keptAt() + indexes[i]));
    return samples;
  }

  /** Reads a window's rates, of which the last are given. It has none until it has filled. */
  int[] rates(LeafPlan leaf, List<Labels> series, StepWindow window, Values last) {
    metricsOfWindows.add(numberOf(leaf, series));
    int own = fill(Program.RISES, windows.size());
    windows.add(window);
    int divisor =
        window.isFilled() ? registers.computeIfAbsent(window.startUs(), first -> own) : own;
    int[] rates = new int[last.size()];
    for (int i = 0; i < rates.length; i++) {
      int rise = next();
      rates[i] = window.isFilled() && last.isPresent(i) ? over(rise, divisor) : ABSENT;
    }
    expect(own, divisor);
    return rates;
  }

  int constant(Range value) {
    return registers.computeIfAbsent(
        value,
        first -> {
          constants = Arrays.copyOf(constants, constants.length + 2);
          constants[constants.length - 2] = value.lo();
          constants[constants.length - 1] = value.hi();
          return fill(Program.CONSTANT, constants.length - 2);
        });
  }

  /** Takes values that depend only on which series are present. */
  int[] constants(Values values) {
    int[] all = new int[values.size()];
    Arrays.setAll(all, i -> values.isPresent(i) ? constant(values.get(i)) : ABSENT);
    return all;
  }

  /** Adds up some symbols, whose array it may overwrite. */
  int sum(int[] terms, int from, int until) {
    int divisor = divisorOf(terms[from]);
    for (int i = from; i < until; i++) {
      divisor = divisorOf(terms[i]) == divisor ? divisor : NO_DIVISOR;
    }
    for (int i = from; i < until; i++) {
      terms[i] = divisor == NO_DIVISOR ? valueOf(terms[i]) : amountOf(terms[i]);
    }
    int sum = until - from == 1 ? terms[from] : fill(Program.SUM, until - from);
    for (int i = from; i < until && until - from > 1; i++) {
      write(terms[i]);
    }
    return over(sum, divisor);
  }

  /** Takes the least or the greatest of some symbols. */
  int extreme(char instruction, int[] terms, int from, int until) {
    int extreme = terms[from];
    for (int i = from + 1; i < until; i++) {
      extreme = fill(instruction, valueOf(extreme), valueOf(terms[i]));
    }
    return extreme;
  }

  int map(MapNode.Mapping function, int symbol) {
    if (!functions.contains(function)) {
      functions.add(function);
    }
    return fill(Program.MAP, functions.indexOf(function), valueOf(symbol));
  }

  /**
   * Applies an operator as {@link Operators} does.
   *
   * @param isKept whether a filter has let the left value through, as it must go on doing
   */
  int apply(Operator operator, int left, int right, boolean isKept) {
    int ofLeft = divisorOf(left);
    int ofRight = divisorOf(right);
    boolean isShared = ofLeft != NO_DIVISOR && ofLeft == ofRight;
    if (Operators.keepsSpan(operator, ofLeft != NO_DIVISOR, ofRight != NO_DIVISOR, isShared)) {
      int amount = fill(Program.APPLY, operator.ordinal(), amountOf(left), amountOf(right));
      return over(amount, ofLeft | ofRight);
    }
    int result =
        isShared && Operators.cancelsSpan(operator)
            ? fill(Program.APPLY, operator.ordinal(), amountOf(left), amountOf(right))
            : fill(Program.APPLY, operator.ordinal(), valueOf(left), valueOf(right));
    if (operator.kind() != Operator.Kind.FILTER) {
      return result;
    }
    expect(result, constant(isKept ? Arithmetic.ONE : Arithmetic.ZERO));
    return isKept ? left : ABSENT;
  }

  /** Makes the symbols that are present the next results. */
  void addResults(int[] some) {
    int countAt = -1;
    for (int symbol : some) {
      if (symbol == ABSENT) {
        continue;
      } else if (countAt < 0 || code[countAt - 1] != divisorOf(symbol)) {
        write(Program.RESULTS, divisorOf(symbol), 0);
        countAt = length - 1;
      }
      write(amountOf(symbol));
      code[countAt]++;
      results += 2;
    }
  }

  private int numberOf(LeafPlan leaf, List<Labels> series) {
    for (int i = 0; i < metrics.size(); i++) {
      if (metrics.get(i).name().equals(leaf.metric)) {
        require(metrics.get(i).series().equals(series));
        return i;
      }
    }
    metrics.add(new Program.Metric(leaf.metric, leaf.creationMetric, series, -1));
    return metrics.size() - 1;
  }

  private void expect(int register, int other) {
    if (register != other) {
      write(Program.EXPECT, register, other);
    }
  }

  /** Returns a register with a symbol's value, for which a rate must be divided. */
  private int valueOf(int symbol) {
    return divisorOf(symbol) == NO_DIVISOR
        ? symbol
        : fill(Program.APPLY, Operator.DIVIDE.ordinal(), amountOf(symbol), divisorOf(symbol));
  }

  private static int over(int amount, int divisor) {
    return divisor << Character.SIZE | amount;
  }

  private static int amountOf(int symbol) {
    return symbol & Character.MAX_VALUE;
  }

  private static int divisorOf(int symbol) {
    return symbol >>> Character.SIZE;
  }

  /** Writes an instruction, and returns the register that it fills. */
  private int fill(char instruction, int... operands) {
    write(instruction);
    write(operands);
    return next();
  }

  private int next() {
    require(nextRegister < Character.MAX_VALUE);
    nextRegister += 2;
    return nextRegister - 2;
  }

  private void write(int... words) {
    for (int word : words) {
      write(word);
    }
  }

  private void write(int word) {
    require(word <= Character.MAX_VALUE && length < LONGEST_CODE);
    code = length < code.length ? code : Arrays.copyOf(code, 2 * length);
    code[length++] = (char) word;
  }
}
