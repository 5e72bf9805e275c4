package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Term;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the records of some servers have in common. It shows at a glance that a term asks them all
 * the same, as it usually does, and so saves looking at each.
 */
public final class CommonNames {
  private final Set<String> labels = new HashSet<>();
  private final Set<String> gauges = new HashSet<>();
  private final Set<String> gaugesOfAny = new HashSet<>();
  private boolean hasServers;
  private boolean hasOpenServers;
  private boolean hasInputs;
  private boolean lacksInputs;

  static CommonNames of(Member member) {
    CommonNames names = new CommonNames();
    names.hasServers = true;
    names.hasInputs = member.metrics().inputs();
    names.lacksInputs = !names.hasInputs;
    names.hasOpenServers = member.metrics().open();
    names.gauges.addAll(member.metrics().names());
    names.gaugesOfAny.addAll(names.gauges);
    names.labels.addAll(member.labels().keySet());
    names.labels.removeIf(label -> member.label(label).isEmpty());
    return names;
  }

  static CommonNames ofAll(Stream<CommonNames> parts) {
    CommonNames common = new CommonNames();
    parts.filter(part -> part.hasServers).forEachOrdered(common::narrowTo);
    return common;
  }

  public boolean allHave(String label) {
    return !hasServers || labels.contains(label);
  }

  /** Returns whether any of the servers {@linkplain MemberMetrics#includes includes} a metric. */
  boolean anyHas(String metric) {
    return hasOpenServers
        || gaugesOfAny.contains(metric)
        || (hasServers && metric.equals(MemberMetrics.SERIES));
  }

  /** Returns whether each of the servers would pass a test, if it lacked the test's label. */
  boolean allPassWithout(Matcher matcher) {
    return (!hasInputs || matcher.acceptsAbsent(true))
        && (!lacksInputs || matcher.acceptsAbsent(false));
  }

  boolean anyDeclares(String gauge) {
    return gaugesOfAny.contains(gauge);
  }

  /** Returns true only if each of the servers {@linkplain Member#givesGaugeTo gives its gauge}. */
  public boolean allGiveGaugeTo(Term term) {
    return term.isOfGauge()
        && (!hasInputs
            || (gauges.contains(term.metric())
                && labels.containsAll(requireNonNull(term.gaugeLabels()))));
  }

  private void narrowTo(CommonNames other) {
    hasInputs |= other.hasInputs;
    lacksInputs |= other.lacksInputs;
    hasOpenServers |= other.hasOpenServers;
    gaugesOfAny.addAll(other.gaugesOfAny);
    if (hasServers) {
      labels.retainAll(other.labels);
      gauges.retainAll(other.gauges);
    } else {
      labels.addAll(other.labels);
      gauges.addAll(other.gauges);
      hasServers = true;
    }
  }
}
