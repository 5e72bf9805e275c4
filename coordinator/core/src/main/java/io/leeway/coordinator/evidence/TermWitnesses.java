package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.answer.Witnesses;
import io.leeway.coordinator.answer.Witnesses.Given;
import io.leeway.link.evidence.Variant;
import io.leeway.model.formula.GaugeExpressions;
import io.leeway.model.query.Term;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReportedNaN;
import io.leeway.protocol.number.Range;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads agents' past values of a term as their relay reads the present ones. */
record TermWitnesses(Term term, Subjects subjects, KeyValidator keys, MemberSet members)
    implements Witnesses {
  @Override
  public List<Topic> topicsOf(Member member) {
    if (member.givesGaugeTo(term)) {
      return Stream.ofNullable(GaugeExpressions.gaugeIn(ofGauge()))
          .map(name -> new Topic(name, 0))
          .toList();
    }
    Variant.Asked asked = subjects.askedOf(member);
    return asked.expression() == null
        ? List.of()
        : Stream.concat(Stream.of(asked.expression()), Stream.ofNullable(asked.count()))
            .map(expression -> new Topic("", expression.id()))
            .toList();
  }

  @Override
  public @Nullable Given read(Member member, List<List<KeyedValue>> told) {
    List<KeyedValue> values = told.get(0);
    if (member.givesGaugeTo(term)) {
      return values.size() == 1 ? readGauge(values.get(0).range()) : null;
    } else if (!values.stream().allMatch(value -> keys.accepts(value.key(), member))) {
      return null;
    }
    List<KeyedValue> sorted =
        values.stream().sorted(Comparator.comparing(KeyedValue::key)).toList();
    return subjects.askedOf(member).standsForGauge()
        ? inPlaceOfGauge(sorted, told.size() > 1 ? told.get(1) : null)
        : new Given(sorted, 1);
  }

  private ServerExpression ofGauge() {
    return term.reduction().contributionOf(term.expression());
  }

  private Given readGauge(Range read) {
    // An agent keeps an infinite value as the largest double.
    double lo = read.lo() == -Double.MAX_VALUE ? Double.NEGATIVE_INFINITY : read.lo();
    double hi = read.hi() == Double.MAX_VALUE ? Double.POSITIVE_INFINITY : read.hi();
    Range value = requireNonNullElse(GaugeExpressions.test(ofGauge(), lo, hi), new Range(lo, hi));
    return new Given(List.of(KeyedValue.of(Key.NONE, value.lo(), value.hi())), 1);
  }

  /** Series stand in for a gauge only if it is certain how many numbers they are. */
  private @Nullable Given inPlaceOfGauge(
      List<KeyedValue> series, @Nullable List<KeyedValue> count) {
    ReportedNaN nan =
        term.reduction().combination().direction() > 0
            ? ReportedNaN.BELOW_ALL
            : ReportedNaN.ABOVE_ALL;
    if (series.stream().anyMatch(value -> value.surely() == 0 || nan.mayBeIn(value.range()))) {
      return null;
    } else if (count == null || series.isEmpty()) {
      return new Given(series, series.size());
    }
    boolean isCounted =
        count.size() == 1 && count.get(0).range().isExact() && count.get(0).lo() >= 1;
    return isCounted ? new Given(series, (int) count.get(0).lo()) : null;
  }
}
