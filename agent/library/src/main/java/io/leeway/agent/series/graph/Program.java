package io.leeway.agent.series.graph;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.agent.series.window.StepWindow;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arithmetic that takes a {@link Block} from a scrape to its results, as one list of
 * instructions. It holds for as long as the same series are present in every part of the
 * expressions, and all their values are finite. A run checks that, and changes nothing if it fails.
 *
 * <p>Each instruction fills the next registers. A register is a lower and an upper end, and is
 * named by the index of its lower end.
 */
final class Program {
  /** Takes the index of a constant's lower end. */
  static final char CONSTANT = 0;

  /** Takes the index of one of the kept samples. */
  static final char SAMPLE = 1;

  /** Takes a window. It gives the seconds that it covers, and each series' rise. */
  static final char RISES = 2;

  /** Takes a count, and so many registers. */
  static final char SUM = 3;

  /** Takes an operator and two registers. */
  static final char APPLY = 4;

  // These two take two registers.
  static final char MIN = 5;
  static final char MAX = 6;

  /** Takes a function and a register. */
  static final char MAP = 7;

  /** Takes two registers, and ends the run unless they are equal. It fills none. */
  static final char EXPECT = 8;

  /** Takes a divisor or 0, a count, and so many registers. Their quotients are the next results. */
  static final char RESULTS = 9;

  static final int PREFETCH_PASSES = 3;

  private static final Operator[] OPERATORS = Operator.values();

  /** Programs that share a thread share its registers, which thus stay in the cache. */
  private static final ThreadLocal<double[]> REGISTERS =
      ThreadLocal.withInitial(() -> new double[0]);

  /**
   * One metric that it reads.
   *
   * @param keptAt where its samples begin among the kept ones, or -1 if it is read only by windows
   */
  record Metric(String name, String creationName, List<Labels> series, int keptAt) {}

  private final char[] code;
  private final Metric[] metrics;
  private final StepWindow[] windows;
  private final MapNode.Mapping[] functions;
  private final double[] constants;

  /** The last run's samples of the metrics that are read without a window. */
  private final double[] kept;

  /** After the registers come the samples that are to be kept, and then the results. */
  private final int samplesAt;

  private final int length;
  private final long holdsUntilUs;
  private long lastAtUs;
  private long lastDoubtUs;

  Program(Trace trace) {
    code = trace.code();
    metrics = trace.metrics.toArray(Metric[]::new);
    windows = trace.windows.toArray(StepWindow[]::new);
    functions = trace.functions.toArray(MapNode.Mapping[]::new);
    constants = trace.constants();
    kept = new double[trace.keptSamples];
    samplesAt = trace.nextRegister;
    length = samplesAt + kept.length + trace.results;
    holdsUntilUs = trace.holdsUntilUs;
  }

  /** Reads its own arrays in the first pass, then the windows' objects, and then their numbers. */
  long prefetch(int pass, Tape tape) {
    if (pass == 0) {
      return tape.prefetch() + code.length + windows.length + metrics.length + kept.length;
    }
    long sum = pass == 1 ? tape.prefetchFrame(0) : 0;
    for (StepWindow window : windows) {
      sum += pass == 1 ? window.prefetch() : window.prefetchNumbers();
    }
    return sum;
  }

  /** Moves the windows on and adds the results to a tape, or else returns false. */
  boolean run(Scrape scrape, ScrapeContext context, Tape tape) {
    double[] ends = REGISTERS.get();
    if (ends.length < length) {
      ends = new double[length];
      REGISTERS.set(ends);
    }
    double[][] samples = new double[metrics.length][];
    long[] creations = new long[metrics.length];
    for (int i = 0; i < metrics.length; i++) {
      Metric metric = metrics[i];
      Family family = scrape.family(metric.name());
      if (!family.isPlain() || !family.series().equals(metric.series())) {
        return false;
      }
      samples[i] = family.values();
      creations[i] = SampleNotes.digestOf(scrape.family(metric.creationName()));
      if (metric.keptAt() >= 0) {
        System.arraycopy(samples[i], 0, ends, samplesAt + metric.keptAt(), metric.series().size());
      }
    }
    for (int i = 0; i < windows.length; i++) {
      if (!windows[i].knowsCreations(creations[metricOfWindow(i)])) {
        return false;
      }
    }
    if (context.atUs() > holdsUntilUs || !execute(ends, samples, context)) {
      return false;
    }
    for (int i = 0; i < windows.length; i++) {
      windows[i].takeRises(samples[metricOfWindow(i)], context);
    }
    System.arraycopy(ends, samplesAt, kept, 0, kept.length);
    lastAtUs = context.atUs();
    lastDoubtUs = context.doubtUs();
    tape.add(ends, samplesAt + kept.length, context.feed().freshUntilUs());
    return true;
  }

  /** Returns what a rate needs to know of the last run's scrape. */
  ScrapeContext lastScrape(Feed feed) {
    return new ScrapeContext(feed, lastAtUs, lastDoubtUs, 0, 0, false);
  }

  /** Returns the last run's samples of a metric, or none if only windows read it. */
  double[] keptOf(String name) {
    for (Metric metric : metrics) {
      if (metric.name().equals(name) && metric.keptAt() >= 0) {
        return Arrays.copyOfRange(kept, metric.keptAt(), metric.keptAt() + metric.series().size());
      }
    }
    return new double[0];
  }

  /** The code ends with the metric of each window. */
  private int metricOfWindow(int window) {
    return code[code.length - windows.length + window];
  }

  private boolean execute(double[] ends, double[][] samples, ScrapeContext context) {
    int end = code.length - windows.length;
    int result = samplesAt + kept.length;
    int to = Trace.FIRST_REGISTER;
    for (int at = 0; at < end; ) {
      int kind = code[at];
      int first = code[at + 1];
      if (kind == RISES) {
        to = windows[first].previewRises(samples[metricOfWindow(first)], context, ends, to);
        at += 2;
      } else if (kind == EXPECT) {
        int second = code[at + 2];
        to = ends[first] == ends[second] && ends[first + 1] == ends[second + 1] ? to : -1;
        at += 3;
      } else if (kind == RESULTS) {
        to = writeResults(at + 1, ends, result) ? to : -1;
        result += 2 * code[at + 2];
        at += 3 + code[at + 2];
      } else {
        at = calculate(at, ends, to);
        to = Double.isFinite(ends[to] - ends[to + 1]) ? to + 2 : -1;
      }
      if (to < 0) {
        return false;
      }
    }
    return true;
  }

  /** Carries out an instruction that fills one register, and returns where the next one is. */
  private int calculate(int at, double[] ends, int to) {
    int first = code[at + 1];
    switch (code[at]) {
      case CONSTANT -> set(ends, to, constants[first], constants[first + 1]);
      case SAMPLE -> set(ends, to, ends[samplesAt + first], ends[samplesAt + first]);
      case SUM -> {
        add(at + 2, first, ends, to);
        return at + 2 + first;
      }
      case APPLY -> {
        Operators.apply(OPERATORS[first], ends, code[at + 2], code[at + 3], to);
        return at + 4;
      }
      default -> {
        int second = code[at + 2];
        Range value = new Range(ends[second], ends[second + 1]);
        if (code[at] == MAP) {
          set(ends, to, functions[first].apply(value));
        } else {
          Range other = new Range(ends[first], ends[first + 1]);
          set(ends, to, code[at] == MIN ? value.min(other) : value.max(other));
        }
        return at + 3;
      }
    }
    return at + 2;
  }

  /** Most sums are of exact counts, and need no rounding. */
  private void add(int from, int count, double[] ends, int to) {
    double lo = 0;
    double hi = 0;
    for (int at = from; at < from + count; at++) {
      double least = ends[code[at]];
      double most = ends[code[at] + 1];
      if (lo == hi && least == most && Values.isExactSum(lo, least)) {
        lo += least;
        hi = lo;
      } else {
        lo = Range.sumAtMost(lo, least);
        hi = Range.sumAtLeast(hi, most);
      }
    }
    set(ends, to, lo, hi);
  }

  private boolean writeResults(int operands, double[] ends, int start) {
    int divisor = code[operands];
    for (int i = 0; i < code[operands + 1]; i++) {
      int from = code[operands + 2 + i];
      int to = start + 2 * i;
      if (divisor == Trace.NO_DIVISOR) {
        set(ends, to, ends[from], ends[from + 1]);
      } else {
        Operators.divideByPositive(ends, from, divisor, to);
      }
      if (!Tape.canHold(ends[to], ends[to + 1])) {
        return false;
      }
    }
    return true;
  }

  private static void set(double[] ends, int to, @Nullable Range value) {
    Range known = Arithmetic.finiteOrUnknown(value);
    set(ends, to, known.lo(), known.hi());
  }

  private static void set(double[] ends, int to, double lo, double hi) {
    ends[to] = lo;
    ends[to + 1] = hi;
  }
}
