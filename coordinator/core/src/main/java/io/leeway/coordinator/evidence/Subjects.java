package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Variant;
import io.leeway.model.keyed.Question;
import io.leeway.model.query.Specialiser;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.CommonNames;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says what a relay is asked about one term's members in its zone. What each member evaluates
 * follows from its own record. The subject must follow from the members alone, since it is planned
 * again only when they change.
 */
public final class Subjects {
  /** A fleet has few sets of label names, but its servers could make up any number. */
  private static final int KINDS_KEPT = 64;

  private record OfVersion(long zoneVersion, Subject subject) {}

  private final Term term;
  private final List<String> openLabels;
  private final Question question;
  private Map<List<String>, Variant.Asked> byLacked = Map.of();

  /** By zone number, the last subject for which each member had to be looked at. */
  private Map<Integer, OfVersion> mixed = Map.of();

  public Subjects(Term term) {
    this.term = term;
    this.openLabels = term.selector().openLabels();
    Reduction reduction = term.reduction();
    ServerExpression usual =
        term.isOfGauge()
            ? reduction.contributionOf(term.expression())
            : requireNonNull(Specialiser.of(term, List.of()));
    this.question =
        new Question(
            EncodedExpression.of(usual),
            reduction.combination(),
            reduction instanceof HistogramSum sum ? sum.q() : null,
            term.isShared());
  }

  /** Returns what is asked of a member that has the term's labels, and its gauge if it has one. */
  Question question() {
    return question;
  }

  public Question questionIn(Zone zone) {
    Question common = commonQuestion(zone);
    if (common != null || term.gaugeLabels() != null) {
      return requireNonNullElse(common, question);
    }
    Positions members = zone.membersOf(term);
    return withVariants(members, variantsOf(zone, members)).question();
  }

  /** Returns what one member evaluates, or null if that is beyond its agent. */
  public @Nullable EncodedExpression expressionOf(Member member) {
    return member.givesGaugeTo(term) ? question.expression() : askedOf(member).expression();
  }

  /** Returns what is asked of a member whose series are read. */
  Variant.Asked askedOf(Member member) {
    return askedWithout(member.lacking(openLabels));
  }

  public Subject of(Zone zone, Positions sources) {
    Question common = commonQuestion(zone);
    if (common != null) {
      return new Subject(common, sources);
    }
    OfVersion known = mixed.get(zone.number());
    if (known == null
        || known.zoneVersion != zone.version()
        || !known.subject.sources().equals(sources)) {
      known = new OfVersion(zone.version(), withVariants(sources, variantsOf(zone, sources)));
      mixed = mixed.isEmpty() ? new HashMap<>() : mixed;
      mixed.put(zone.number(), known);
    }
    return known.subject;
  }

  /** Returns null unless it is plain that all the zone's servers would be asked the same. */
  private @Nullable Question commonQuestion(Zone zone) {
    CommonNames common = zone.commonNames();
    if (term.gaugeLabels() != null) {
      return common.allGiveGaugeTo(term) ? question : null;
    }
    List<String> lacked = new ArrayList<>(0);
    for (String label : openLabels) {
      if (!zone.labelNames().contains(label)) {
        lacked.add(label);
      } else if (!common.allHave(label)) {
        return null;
      }
    }
    return lacked.isEmpty() ? question : questionFor(askedWithout(lacked));
  }

  /** A variant of series that has all the members becomes the question, as a common one does. */
  private Subject withVariants(Positions sources, List<Variant> variants) {
    Question ofAll =
        term.gaugeLabels() == null
                && variants.size() == 1
                && variants.get(0).sources().equals(sources)
            ? questionFor(variants.get(0).asked())
            : null;
    return ofAll == null ? new Subject(question, sources, variants) : new Subject(ofAll, sources);
  }

  private @Nullable Question questionFor(Variant.Asked asked) {
    EncodedExpression expression = asked.expression();

    return expression == null
        ? null
        : new Question(
            expression,
            question.combination(),
            question.histogramQuantile(),
            question.isPickedFrom());
  }

  private List<Variant> variantsOf(Zone zone, Positions sources) {
    Map<Variant.Asked, BitSet> byAsked = new LinkedHashMap<>();
    for (int index = 0; index < sources.size(); index++) {
      Member member = zone.member(sources.get(index));
      if (!member.givesGaugeTo(term)) {
        List<String> lacked = member.lacking(openLabels);
        if (term.gaugeLabels() != null || !lacked.isEmpty()) {
          byAsked
              .computeIfAbsent(askedWithout(lacked), first -> new BitSet())
              .set(sources.get(index));
        }
      }
    }
    List<Variant> variants = new ArrayList<>();
    byAsked.forEach(
        (asked, positions) -> variants.add(new Variant(asked, Positions.of(positions))));
    return List.copyOf(variants);
  }

  private Variant.Asked askedWithout(List<String> lacked) {
    if (byLacked.isEmpty() || byLacked.size() > KINDS_KEPT) {
      byLacked = new HashMap<>();
    }
    return byLacked.computeIfAbsent(lacked, this::specialise);
  }

  private Variant.Asked specialise(List<String> lacked) {
    Aggregation series = Specialiser.of(term, lacked);
    if (series == null) {
      return new Variant.Asked(null, false, null);
    }
    EncodedExpression count =
        term.isOfGauge() && term.reduction().equals(Reduction.SUM)
            ? EncodedExpression.of(Aggregation.of(Aggregation.Function.COUNT, series.operand()))
            : null;
    return new Variant.Asked(EncodedExpression.of(series), term.gaugeLabels() != null, count);
  }
}
