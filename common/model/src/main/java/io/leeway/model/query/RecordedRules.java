package io.leeway.model.query;

import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.model.query.Syntax.Subquery;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes recording rules into the expressions that read them. Leeway stores no series, so a
 * recorded name stands for its rule's expression, with the reader's tests moved onto its metrics. A
 * window over the name becomes a subquery, whose steps are kept under the name and the rule's
 * labels.
 */
public final class RecordedRules {
  /** Rules that each read the next several times would otherwise grow without end. */
  private static final int MAX_PARTS = 2_000;

  private static final Set<String> ABSENCES = Set.of("absent", "absent_over_time");
  private static final Set<String> COUNTING = Set.of("sum_over_time", "count_over_time");

  private record Rule(String expression, SortedMap<String, String> labels, Duration interval) {}

  private final Map<String, List<Rule>> byName = new HashMap<>();
  private final Predicate<String> isExported;
  private final Predicate<String> isDeclared;
  private final Set<String> beingWritten = new HashSet<>();

  /** Whether the query being written has an undeclared metric, so that id is no server's there. */
  private boolean losesIds;

  /** Whether the query being written has its {@link LongRates} made into windows. */
  private boolean rewritesRates;

  /**
   * Starts with no rules.
   *
   * @param isExported tests whether servers give series of a name, which its readers then see too
   * @param isDeclared tests whether a metric is declared. It is asked only where id is named
   */
  public RecordedRules(Predicate<String> isExported, Predicate<String> isDeclared) {
    this.isDeclared = isDeclared;
    this.isExported = isExported;
  }

  /**
   * Reads the interval of a group of rules, or the empty text. Throws {@link QuerySyntaxException}.
   */
  public static Duration intervalOf(String text) {
    Duration given =
        text.isEmpty() || text.equals("0") ? Duration.ZERO : new Cursor(text).durationOrZero();
    return given.isZero()
        ? Subqueries.USUAL_STEP
        : Collections.max(List.of(given, Subqueries.SHORTEST_STEP));
  }

  /** Returns whether an expression has a long sum of rates of its own. */
  public boolean hasLongRates(String expression, Duration interval) {
    Syntax syntax = Syntax.parse(expression);
    return !LongRates.asWindows(syntax, interval, byName::containsKey).equals(syntax);
  }

  /** Several rules may record series of one name. */
  public void add(
      String name, String expression, SortedMap<String, String> labels, Duration interval) {
    byName
        .computeIfAbsent(name, first -> new ArrayList<>())
        .add(new Rule(expression, labels, interval));
  }

  /**
   * Returns an expression without recorded names, whose series also have some labels. Throws {@link
   * QuerySyntaxException}.
   *
   * @param rewritesRates whether long sums of rates are to be windows over answers
   */
  public Syntax writtenOut(
      String expression,
      SortedMap<String, String> labels,
      Duration interval,
      boolean rewritesRates) {
    Rule rule = new Rule(expression, labels, interval);
    Syntax written = writtenOut(rule, rewritesRates);
    if (rewritesRates && Subqueries.areIn(written)) {
      written = LongRates.heldToAgents(written, writtenOut(rule, /* rewritesRates= */ false));
    }
    return withLabels(written, labels);
  }

  private Syntax writtenOut(Rule rule, boolean rewritesRates) {
    this.rewritesRates = rewritesRates;
    losesIds = false;
    String expression = rule.expression();
    Syntax written = writtenOut(rule);
    losesIds =
        Shapes.namedLabels(written).contains(Schema.ID)
            && namesReadBy(expression).stream().anyMatch(byName::containsKey)
            && written
                .parts()
                .anyMatch(it -> it instanceof Series one && !isDeclared.test(one.metric()));
    return losesIds ? writtenOut(rule) : written;
  }

  /** Returns the names that an expression reads, by itself or through recording rules. */
  public Set<String> namesReadBy(String expression) {
    Set<String> names = new TreeSet<>();
    visitReaders(expression, reader -> names.add(reader.metric()));
    return names;
  }

  /** Returns how an expression reads the recorded names that no server is known to give. */
  public List<RecordedName> recordedNamesOf(String expression) {
    Set<RecordedName> names = new TreeSet<>(Comparator.comparing(RecordedName::toString));
    visitReaders(
        expression,
        reader ->
            byName.containsKey(reader.metric())
                && names.add(new RecordedName(reader.metric(), reader.selector())));
    return names.stream().filter(name -> !isExported.test(name.metric())).toList();
  }

  /** The visitor returns whether to go on into the rules that a selector reads. */
  private void visitReaders(String expression, Predicate<Series> visitor) {
    try {
      for (Syntax part : Syntax.parse(expression).partsAtAnyTime().toList()) {
        if (part instanceof Series reader && visitor.test(reader)) {
          byName
              .getOrDefault(reader.metric(), List.of())
              .forEach(rule -> visitReaders(rule.expression(), visitor));
        }
      }
    } catch (QuerySyntaxException ignored) {
      // Such an expression reads nothing, and is refused when it is written out.
    }
  }

  private Syntax writtenOut(Rule rule) {
    Syntax syntax = Syntax.parse(rule.expression());
    if (rewritesRates) {
      syntax = LongRates.asWindows(syntax, rule.interval(), byName::containsKey);
    }
    Syntax written = writtenOut(syntax, rule.interval());
    return keepingIds(
        rewritesRates ? LongRates.withPartialShares(written) : written, rule.expression());
  }

  private Syntax writtenOut(Syntax syntax, Duration interval) {
    IdentityHashMap<Syntax, Syntax> readers = new IdentityHashMap<>();
    Set<Syntax> counted = countedReadersIn(syntax);
    Predicate<Syntax> readsSteps = part -> counted.contains(part) || readsSteps(part);
    return syntax
        .rewritten(
            part ->
                part instanceof Infix infix && infix.left().operands().stream().anyMatch(readsSteps)
                    ? Subqueries.asMean(infix)
                    : part)
        .rewritten(
            part -> {
              if (part instanceof Subquery past) {
                return writtenOut(past, interval);
              } else if (part instanceof Apply call) {
                Syntax window =
                    call.operands().stream().filter(readsSteps).findFirst().orElse(null);
                return window == null ? fitted(part, readers) : overSteps(call, (Series) window);
              } else if (!(part instanceof Series reader)
                  || !byName.containsKey(reader.metric())
                  || readsSteps.test(reader)) {
                return fitted(part, readers);
              } else {
                Syntax written = inRulesOf(reader, () -> standIn(reader));
                readers.put(written, reader);
                return written;
              }
            });
  }

  /** Prometheus writes ALERTS whenever it evaluates a group of rules. */
  private Subquery writtenOut(Subquery past, Duration interval) {
    return new Subquery(
        past.column(),
        writtenOut(past.inner(), interval),
        past.tests(),
        past.window(),
        past.step().isZero() && past.inner() instanceof Syntax.Alerts ? interval : past.step(),
        past.offset(),
        past.name(),
        past.isInFull());
  }

  /** Keeps id for the server's in what an expression of declared metrics was written out as. */
  private Syntax keepingIds(Syntax written, String expression) {
    if (!losesIds
        || written.parts().anyMatch(part -> Shapes.replaces(part, Schema.ID))
        || !namesReadBy(expression).stream().allMatch(isDeclared.or(byName::containsKey))) {
      return written;
    }
    return written.rewritten(
        part -> {
          if (part instanceof Series series) {
            return isDeclared.test(series.metric()) ? withInstanceForId(series) : series;
          } else if (Shapes.labelsNamedBy(part).anyMatch(Schema.ID::equals)) {
            throw part.refusal("beside an undeclared metric, write instance in place of id");
          }
          return part;
        });
  }

  private static Series withInstanceForId(Series it) {
    List<Matcher> tests =
        it.selector().matchers().stream()
            .map(test -> test.label().equals(Schema.ID) ? test.ofLabel(Schema.INSTANCE) : test)
            .toList();
    return new Series(it.column(), it.metric(), new Selector(tests), it.window(), it.offset());
  }

  /** Fits a part to those of its operands that stand in for readers. */
  private Syntax fitted(Syntax part, IdentityHashMap<Syntax, Syntax> readers) {
    for (Syntax operand : part.operands()) {
      if (part instanceof Apply call && readers.get(operand) instanceof Series reader) {
        return fitted(call, operand, reader);
      }
    }
    // Each server can compare its series with a number, but not with a series of the fleet.
    return part instanceof Infix infix
            && readers.containsKey(infix.right())
            && isNumber(infix.right())
            && pairsAllOnTheLeft(infix)
        ? new Infix(
            infix.column(),
            infix.operator(),
            infix.left(),
            infix.right().operands().get(0),
            Matching.DEFAULT)
        : part;
  }

  private Syntax fitted(Apply call, Syntax operand, Series reader) {
    boolean isAbsence = ABSENCES.contains(call.function()) && call.operands().size() == 1;
    if (!reader.window().isZero() && isExported.test(reader.metric())) {
      String function = isAbsence ? "present_over_time" : call.function();
      List<Syntax> own = new ArrayList<>(call.operands());
      own.set(own.indexOf(operand), reader);
      Syntax both =
          either(
              new Apply(call.column(), function, call.operands()),
              new Apply(call.column(), function, own));
      return isAbsence ? absence(new Apply(call.column(), "absent", List.of(both)), reader) : both;
    } else if (Shapes.isCallOf(call, "scalar")
        && isNumber(operand)
        && call.operands().size() == 1) {
      return operand.operands().get(0);
    }
    return isAbsence ? absence(call, reader) : call;
  }

  /** Returns whether a right side of one series with no labels acts as a plain number does. */
  private static boolean pairsAllOnTheLeft(Infix infix) {
    Matching toAll = new Matching(LabelChoice.NONE, Matching.Cardinality.GROUP_LEFT, List.of());
    return infix.operator().kind() != Operator.Kind.SET
        && !Shapes.isScalar(infix.left())
        && (infix.matching().equals(toAll) || List.of().equals(Shapes.labelsOf(infix.left())));
  }

  /** An absence takes its labels from the selector that was written, whatever that stands for. */
  private static Syntax absence(Apply call, Syntax reader) {
    Syntax operand = call.operands().get(0);
    Map<String, String> labels = Normalizer.labelsOfAbsent(reader);
    if (!(operand instanceof Series series)) {
      return withLabels(call, labels);
    } else if (labels.equals(Normalizer.labelsOfAbsent(operand))) {
      return call;
    }
    Syntax present =
        call.function().equals("absent")
            ? new Reduce(call.column(), Aggregate.GROUP, null, LabelChoice.NONE, series)
            : new Apply(call.column(), "present_over_time", List.of(series));
    return withLabels(new Apply(call.column(), "absent", List.of(present)), labels);
  }

  /** Does some work on the rules that a reader reads, and says so in any refusal. */
  private <T> T inRulesOf(Series reader, Supplier<T> work) {
    if (!beingWritten.add(reader.metric())) {
      throw reader.refusal(reader.metric() + " is recorded from itself");
    }
    try {
      return work.get();
    } catch (QuerySyntaxException e) {
      throw reader.refusal("in the recording rule %s: %s".formatted(reader.metric(), e.problem()));
    } finally {
      beingWritten.remove(reader.metric());
    }
  }

  /** A name has one sample for each interval, so its sums and counts are never the agents'. */
  private Set<Syntax> countedReadersIn(Syntax syntax) {
    return syntax
        .parts()
        .filter(part -> part instanceof Apply call && COUNTING.contains(call.function()))
        .flatMap(call -> call.operands().stream())
        .filter(part -> part instanceof Series it && byName.containsKey(it.metric()))
        .filter(part -> !((Series) part).window().isZero())
        .collect(Collectors.toSet());
  }

  /** Any other window over a name that only stands for a selector is left to the agents. */
  private boolean readsSteps(Syntax part) {
    if (!(part instanceof Series reader) || reader.window().isZero()) {
      return false;
    }
    List<Rule> rules = byName.getOrDefault(reader.metric(), List.of());
    return rules.size() > 1
        || rules.stream()
            .anyMatch(
                rule ->
                    !rule.labels().isEmpty()
                        || !(inRulesOf(reader, () -> writtenOut(rule)) instanceof Series));
  }

  /** Makes a call once for each set of labels that the name is recorded with. */
  private Syntax overSteps(Apply call, Series reader) {
    boolean isAbsence = ABSENCES.contains(call.function());
    Function<Syntax, Syntax> callOf =
        window ->
            new Apply(
                call.column(),
                isAbsence ? "present_over_time" : call.function(),
                call.operands().stream().map(it -> it.equals(reader) ? window : it).toList());
    Map<SortedMap<String, String>, List<Rule>> byLabels = new LinkedHashMap<>();
    for (Rule rule : byName.getOrDefault(reader.metric(), List.of())) {
      byLabels.computeIfAbsent(rule.labels(), first -> new ArrayList<>()).add(rule);
    }
    List<Syntax> calls = new ArrayList<>();
    byLabels.forEach(
        (labels, rules) -> {
          List<Matcher> tests = testsBesides(labels, reader);
          if (tests != null) {
            Syntax steps = inRulesOf(reader, () -> stepsOf(rules, new Selector(tests), reader));
            calls.add(withLabels(callOf.apply(steps), labels));
          }
        });
    if (isExported.test(reader.metric())) {
      calls.add(callOf.apply(reader));
    }
    Syntax all = calls.stream().reduce(RecordedRules::either).orElseThrow(() -> noSeries(reader));
    return isAbsence ? absence(new Apply(call.column(), "absent", List.of(all)), reader) : all;
  }

  private Subquery stepsOf(List<Rule> alike, Selector tests, Series reader) {
    Syntax recorded =
        alike.stream()
            .map(rule -> asVector(writtenOut(rule)))
            .reduce(RecordedRules::either)
            .orElseThrow();
    if (recorded.partsAtAnyTime().count() > MAX_PARTS) {
      throw reader.refusal("written out, it is too long");
    }
    Rule first = alike.get(0);
    return new Subquery(
        reader.column(),
        recorded,
        tests,
        reader.window(),
        first.interval(),
        reader.offset(),
        reader.metric() + (first.labels().isEmpty() ? "" : first.labels()),
        /* isInFull= */ false);
  }

  private static QuerySyntaxException noSeries(Series reader) {
    return reader.refusal("no series can pass " + reader.selector());
  }

  /** Returns the tests that a rule's labels leave open, or null if those fail one. */
  private static @Nullable List<Matcher> testsBesides(Map<String, String> labels, Series reader) {
    List<Matcher> tests = new ArrayList<>();
    for (Matcher test : reader.selector().matchers()) {
      String fixed = labels.get(test.label());
      if (fixed == null) {
        tests.add(test);
      } else if (!test.accepts(fixed)) {
        return null;
      }
    }
    return tests;
  }

  private Syntax standIn(Series reader) {
    List<Syntax> sources =
        byName.getOrDefault(reader.metric(), List.of()).stream()
            .flatMap(rule -> Stream.ofNullable(readBy(reader, rule)))
            .toList();
    if (sources.isEmpty() && isExported.test(reader.metric())) {
      return reader;
    }
    // Another team's rule of the same name must not change a reader that cannot select it.
    List<Syntax> selected = sources.stream().filter(source -> !isEmpty(source)).toList();
    Syntax written =
        (selected.isEmpty() ? sources : selected)
            .stream().reduce(RecordedRules::either).orElseThrow(() -> noSeries(reader));
    if (written.partsAtAnyTime().count() > MAX_PARTS) {
      throw reader.refusal("written out, it is too long");
    }
    // A window cannot be over both, so the call around it is made twice instead.
    return reader.window().isZero() && isExported.test(reader.metric())
        ? either(written, reader)
        : written;
  }

  /** Returns null if none of the rule's series can pass the reader's tests. */
  private @Nullable Syntax readBy(Series reader, Rule rule) {
    List<Matcher> tests = testsBesides(rule.labels(), reader);
    if (tests == null) {
      return null;
    }
    Syntax written = asVector(writtenOut(rule));
    for (Matcher test : tests) {
      written = written == null ? null : tested(written, test);
    }
    return written == null
        ? null
        : shifted(withLabels(keepingIds(written, rule.expression()), rule.labels()), reader);
  }

  /** Returns whether tests that contradict each other leave an expression no series. */
  private static boolean isEmpty(Syntax syntax) {
    if (syntax instanceof Series series) {
      List<Matcher> tests = series.selector().matchers();
      return tests.stream().anyMatch(one -> tests.stream().anyMatch(it -> rulesOut(one, it)));
    } else if (syntax instanceof Infix infix && infix.operator() == Operator.OR) {
      return isEmpty(infix.left()) && isEmpty(infix.right());
    } else if (syntax instanceof Infix infix && infix.operator() == Operator.UNLESS) {
      return isEmpty(infix.left());
    }
    boolean mayMakeSeries =
        Shapes.isScalar(syntax)
            || (syntax instanceof Apply call && ABSENCES.contains(call.function()))
            || (syntax instanceof Reduce reduce && reduce.by().equals(LabelChoice.NONE));
    return !mayMakeSeries && syntax.operands().stream().anyMatch(RecordedRules::isEmpty);
  }

  private static boolean rulesOut(Matcher one, Matcher other) {
    String value = one.onlyValue();
    return value != null && one.label().equals(other.label()) && !other.accepts(value);
  }

  /** Gives an expression the reader's window and offset. */
  private static Syntax shifted(Syntax written, Series reader) {
    return written.rewritten(
        part -> {
          boolean readsTime =
              (part instanceof Apply && part.operands().isEmpty())
                  || Shapes.isCallOf(part, "predict_linear");
          if (readsTime && !reader.offset().isZero()) {
            throw reader.refusal("it reads the time, so it cannot have an offset");
          } else if (part instanceof Syntax.Alerts && !reader.offset().isZero()) {
            throw reader.refusal("it reads ALERTS, so an offset needs a window too");
          } else if (part instanceof Subquery past) {
            return past.with(past.inner(), past.tests(), past.offset().plus(reader.offset()));
          }
          return part instanceof Series it
              ? new Series(
                  it.column(),
                  it.metric(),
                  it.selector(),
                  it.window().plus(reader.window()),
                  it.offset().plus(reader.offset()))
              : part;
        });
  }

  /** Returns those of an expression's series that pass a test, or null if none can. */
  private static @Nullable Syntax tested(Syntax syntax, Matcher test) {
    if (Shapes.isScalar(syntax) || syntax instanceof Syntax.Text) {
      return syntax;
    } else if (Shapes.isCallOf(syntax, "label_replace")
        && Shapes.replaces(syntax, test.label())
        && ExpressionParser.setsFixedLabel(syntax.operands())) {
      return test.accepts(((Syntax.Text) syntax.operands().get(2)).value()) ? syntax : null;
    } else if (syntax instanceof Apply call && mayMake(call, test.label())) {
      throw untestable(syntax, test);
    } else if (dropsLabel(syntax, test.label())
        || Shapes.isCallOf(syntax, "vector")
        || (syntax instanceof Apply && syntax.operands().isEmpty())) {
      return test.accepts("") ? syntax : null;
    } else if (syntax instanceof Series it) {
      return new Series(
          it.column(), it.metric(), it.selector().and(test), it.window(), it.offset());
    } else if (syntax instanceof Syntax.Alerts it) {
      return new Syntax.Alerts(it.column(), it.selector().and(test));
    } else if (syntax instanceof Subquery it) {
      // Readers with different tests share the steps, but all the alerts may be too many groups.
      return it.name().isEmpty() && it.inner() instanceof Syntax.Alerts all
          ? it.with(
              new Syntax.Alerts(all.column(), all.selector().and(test)), it.tests(), it.offset())
          : it.with(it.inner(), it.tests().and(test), it.offset());
    } else if (syntax instanceof Infix infix) {
      return testedSides(infix, test);
    } else if (syntax instanceof Reduce reduce) {
      if (!reduce.by().keeps(test.label())) {
        throw untestable(syntax, test);
      }
      Syntax operand = tested(reduce.operand(), test);
      return operand == null ? null : reduce.with(reduce.by(), operand);
    }
    List<Syntax> operands =
        syntax.operands().stream().flatMap(one -> Stream.ofNullable(tested(one, test))).toList();
    return operands.size() < syntax.operands().size()
        ? null
        : new Apply(syntax.column(), ((Apply) syntax).function(), operands);
  }

  private static @Nullable Syntax testedSides(Infix infix, Matcher test) {
    Matching matching = infix.matching();
    boolean isMatched = matching.on().keeps(test.label());
    if (infix.operator() == Operator.OR && !isMatched) {
      throw untestable(infix, test);
    }
    boolean isOfRight =
        (matching.cardinality() == Matching.Cardinality.GROUP_RIGHT)
            != matching.copied().contains(test.label());
    Syntax left = isMatched || !isOfRight ? tested(infix.left(), test) : infix.left();
    Syntax right = isMatched || isOfRight ? tested(infix.right(), test) : infix.right();
    if (left != null && right != null) {
      return infix.with(left, right);
    } else if (infix.operator() == Operator.OR) {
      return left == null ? right : left;
    }
    return infix.operator() == Operator.UNLESS ? left : null;
  }

  private static boolean dropsLabel(Syntax syntax, String label) {
    if (syntax instanceof Infix infix) {
      return infix.operator().kind() != Operator.Kind.SET
          && infix.matching().cardinality() == Matching.Cardinality.ONE_TO_ONE
          && !infix.matching().on().keeps(label);
    }
    return syntax instanceof Reduce reduce
        ? !reduce.aggregate().isRanking() && !reduce.by().keeps(label)
        : Shapes.isCallOf(syntax, "histogram_quantile") && label.equals("le");
  }

  private static boolean mayMake(Apply call, String label) {
    return ABSENCES.contains(call.function())
        || (call.operands().size() > 1
            && call.operands().get(1) instanceof Syntax.Text target
            && target.value().equals(label));
  }

  private static QuerySyntaxException untestable(Syntax syntax, Matcher test) {
    return syntax.refusal("the test %s cannot be moved onto its metrics".formatted(test));
  }

  private static Syntax either(Syntax one, Syntax other) {
    return new Infix(one.column(), Operator.OR, one, other, Matching.DEFAULT);
  }

  private static boolean isNumber(Syntax syntax) {
    return Shapes.isCallOf(syntax, "vector") && syntax.operands().size() == 1;
  }

  private static Syntax asVector(Syntax syntax) {
    return Shapes.isScalar(syntax) ? new Apply(1, "vector", List.of(syntax)) : syntax;
  }

  private static Syntax withLabels(Syntax syntax, Map<String, String> labels) {
    Syntax labelled = syntax;
    for (Map.Entry<String, String> label : labels.entrySet()) {
      List<Syntax> arguments = new ArrayList<>();
      arguments.add(asVector(labelled));
      Stream.of(label.getKey(), label.getValue().replace("$", "$$"), label.getKey(), ".*")
          .forEach(text -> arguments.add(new Syntax.Text(1, text)));
      labelled = new Apply(1, "label_replace", arguments);
    }
    return labelled;
  }
}
