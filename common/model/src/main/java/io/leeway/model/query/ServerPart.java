package io.leeway.model.query;

import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.expression.WindowCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is inside a fleet-wide aggregate, divided into the servers that it concerns and the
 * expression that their agents evaluate. A test that every series must pass is in both: it rules
 * out the servers whose own label fails it, and those that lack the label try it on their series.
 */
final class ServerPart {
  private final Syntax syntax;
  private final Schema schema;
  private final @Nullable List<String> gaugeLabels;
  private final Set<Matcher> members;

  /** The tests of members that are not in the expression. */
  private final Set<Matcher> leftOut = new HashSet<>();

  /**
   * The expression must be {@linkplain Shapes#isPerServer per server}.
   *
   * @param gaugeLabels if not null, a server with these labels gives its gauge, and not its series
   */
  ServerPart(Syntax syntax, Schema schema, @Nullable List<String> gaugeLabels) {
    this.syntax = syntax;
    this.schema = schema;
    this.gaugeLabels = gaugeLabels;
    this.members = requiredOfServers(syntax);
    members.stream().filter(test -> schema.namesServer(test.label())).forEach(leftOut::add);
  }

  /** The term in which each agent first aggregates its own series by these labels. */
  Term term(Reduction reduction, Aggregation.Function onServer, List<String> keys) {
    return term(reduction, () -> new Aggregation(onServer, LabelChoice.only(keys), of(syntax)));
  }

  /**
   * The term in which each series is an entry of its own, with all its labels as its key. An agent
   * that has two series with equal labels reports it as unknown.
   */
  Term termOfEachSeries(Reduction reduction) {
    // The function decides only at which end of a ranking a NaN is put.
    Aggregation.Function alone =
        reduction.combination().direction() > 0
            ? Aggregation.Function.MAX
            : Aggregation.Function.MIN;
    Supplier<ServerExpression> each = () -> new Aggregation(alone, LabelChoice.ALL, of(syntax));
    List<String> known = Shapes.labelsOf(syntax);
    if (reduction instanceof TopK && known != null && known.contains(Schema.INSTANCE)) {
      // An agent leaves its server's labels out of a key, unless they are asked for by name.
      LabelChoice by = LabelChoice.only(known);
      return term(reduction, () -> new Aggregation(alone, by, each.get()));
    }
    return term(reduction, each);
  }

  /** The term that counts the series which pass, and is 0 where they exist and all fail. */
  Term termCounting(List<String> keys) {
    if (syntax instanceof Infix infix && infix.operator().kind() == Operator.Kind.FILTER) {
      return new ServerPart(withoutFilters(infix), schema, gaugeLabels)
          .term(Reduction.SUM, Aggregation.Function.SUM, keys);
    } else if (!Shapes.isCondition(syntax)) {
      return term(Reduction.SUM, Aggregation.Function.COUNT, keys);
    }
    LabelChoice by = LabelChoice.only(keys);
    return term(
        Reduction.SUM,
        () -> {
          ServerExpression passing = new Aggregation(Aggregation.Function.COUNT, by, of(syntax));
          ServerExpression all =
              new Aggregation(Aggregation.Function.COUNT, by, of(withoutFilters(syntax)));
          ServerExpression zeros = Binary.of(Operator.MULTIPLY, new Constant(0), all);
          return new Aggregation(
              Aggregation.Function.SUM, by, Binary.of(Operator.OR, passing, zeros));
        });
  }

  /** Has a series wherever the condition has one to judge, whether it passes or not. */
  static Syntax withoutFilters(Syntax condition) {
    if (!(condition instanceof Infix infix) || !Shapes.isCondition(infix)) {
      return condition;
    } else if (infix.operator() == Operator.UNLESS) {
      return withoutFilters(infix.left());
    } else if (infix.operator().kind() == Operator.Kind.FILTER) {
      Operator bool = Operator.of(infix.operator().symbol() + " bool");
      return new Infix(infix.column(), bool, infix.left(), infix.right(), infix.matching());
    }
    return infix.with(withoutFilters(infix.left()), withoutFilters(infix.right()));
  }

  /**
   * A coordinator can try longer lists and more kinds of pattern than an agent. So the tests of
   * members are left out, the worst first, until an agent can evaluate the rest.
   */
  private Term term(Reduction reduction, Supplier<ServerExpression> build) {
    Iterator<Matcher> worstFirst =
        members.stream()
            .sorted(
                Comparator.comparing((Matcher test) -> test.problemForAgents() == null)
                    .thenComparing(test -> -test.toString().length())
                    .thenComparing(Matcher::toString))
            .iterator();
    while (true) {
      try {
        ServerExpression expression = QuerySyntaxException.at(syntax.column(), build);
        QuerySyntaxException.at(syntax.column(), () -> ServerExpressionCodec.encode(expression));
        // Leases have only their servers' labels, so no test is left to series.
        boolean isOfLeases =
            gaugeLabels == null && expression.metrics().contains(Liveness.SOURCE_UP);
        Matcher.IfAbsent ifAbsent = isOfLeases ? Matcher.IfAbsent.EMPTY : Matcher.IfAbsent.PASSES;
        return new Term(reduction, expression, Selector.of(members, ifAbsent));
      } catch (QuerySyntaxException refusal) {
        if (!worstFirst.hasNext()) {
          throw refusal;
        }
        leftOut.add(worstFirst.next());
      }
    }
  }

  /** The tests that a server must pass for the expression to have any series there. */
  private Set<Matcher> requiredOfServers(Syntax part) {
    Set<Matcher> required = new HashSet<>();
    if (part instanceof Series series) {
      for (Matcher matcher : series.selector().matchers()) {
        if (Schema.mayBeOfEither(matcher.label()) || schema.namesServer(matcher.label())) {
          required.add(matcher);
        }
      }
    } else if (part instanceof Infix infix && infix.operator() == Operator.OR) {
      required.addAll(requiredOfServers(infix.left()));
      required.retainAll(requiredOfServers(infix.right()));
    } else if (part instanceof Infix infix && infix.operator() == Operator.UNLESS) {
      required.addAll(requiredOfServers(infix.left()));
    } else {
      part.operands().forEach(operand -> required.addAll(requiredOfServers(operand)));
    }
    return required;
  }

  private ServerExpression of(Syntax part) {
    return QuerySyntaxException.at(part.column(), () -> translate(part));
  }

  private ServerExpression translate(Syntax part) {
    if (Constants.isConstant(part)) {
      return new Constant(Constants.valueOf(part));
    } else if (part instanceof Series series && series.window().isZero()) {
      return selector(series);
    } else if (part instanceof Series) {
      throw part.refusal("a window needs a function, as in rate(m[1m]) or avg_over_time(m[1m])");
    } else if (part instanceof Reduce reduce) {
      return new Aggregation(reduce.aggregate().onServer(), reduce.by(), of(reduce.operand()));
    } else if (part instanceof Infix infix) {
      return new Binary(infix.operator(), of(infix.left()), of(infix.right()), infix.matching());
    } else if (part instanceof Apply call) {
      return call(call);
    }
    throw part.refusal("expected a metric or a number, but found a string");
  }

  private ServerExpression call(Apply call) {
    List<Syntax> arguments = Functions.argumentsOf(call);
    WindowCall.Function overWindow = Functions.overWindow(call);
    if (overWindow != null) {
      if (!(arguments.get(0) instanceof Series series) || series.window().isZero()) {
        throw call.refusal("write %s(metric[1m])".formatted(call.function()));
      }
      double horizonS = arguments.size() > 1 ? Constants.valueOf(arguments.get(1)) : 0;
      return new WindowCall(overWindow, selector(series), series.window(), horizonS);
    } else if (Shapes.sorts(call)) {
      return of(arguments.get(0));
    } else if (Shapes.isCallOf(call, "label_replace")) {
      List<String> texts = Functions.textsOf(call);
      return new LabelReplace(
          of(arguments.get(0)), texts.get(0), texts.get(1), texts.get(2), texts.get(3));
    } else if (Shapes.isCallOf(call, "label_join")) {
      List<String> texts = Functions.textsOf(call);
      return new LabelJoin(
          of(arguments.get(0)), texts.get(0), texts.get(1), texts.subList(2, texts.size()));
    } else if (Shapes.isCallOf(call, "histogram_quantile")) {
      return Call.of(
          Call.Function.HISTOGRAM_QUANTILE,
          new Constant(Constants.checkQuantile(arguments.get(0))),
          of(arguments.get(1)));
    }
    return new Call(Functions.ofValues(call), arguments.stream().map(this::of).toList());
  }

  private SeriesSelector selector(Series series) {
    List<LabelMatcher> left = new ArrayList<>();
    for (Matcher matcher : series.selector().matchers()) {
      if (!leftOut.contains(matcher)) {
        left.add(
            matcher.forAgents(schema.isId(matcher.label()) ? Schema.INSTANCE : matcher.label()));
      }
    }
    if (gaugeLabels != null) {
      left.add(SeriesSelector.preferringGauge(gaugeLabels));
    }
    SeriesSelector selector = new SeriesSelector(series.metric(), left, series.offset());
    boolean looksBack = selector.looksBack() || !series.window().isZero();
    return looksBack && schema.manner().allowsPartialWindows()
        ? selector.allowingPartial()
        : selector;
  }
}
