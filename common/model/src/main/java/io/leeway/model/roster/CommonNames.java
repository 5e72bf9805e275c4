package io.leeway.model.roster;

import io.leeway.model.query.Schema;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The labels and the gauges that each of some servers has. A source whose agent has never been
 * heard is left out, since it is missing however a query is read.
 */
final class CommonNames {
  private final Set<String> labels = new HashSet<>();
  private final Set<String> gauges = new HashSet<>();
  private final Set<String> gaugesOfAny = new HashSet<>();
  private final Set<String> seriesOfAny = new HashSet<>();
  private boolean hasServers;

  static CommonNames of(Member member) {
    CommonNames names = new CommonNames();
    names.hasServers = !member.metrics().open();
    names.gauges.addAll(member.metrics().names());
    names.gaugesOfAny.addAll(names.gauges);
    names.seriesOfAny.addAll(member.metrics().series());
    names.labels.addAll(member.labels().keySet());
    names.labels.removeIf(label -> member.label(label).isEmpty());
    names.labels.addAll(Set.of(Schema.ID, Schema.INSTANCE));
    return names;
  }

  static CommonNames ofAll(Stream<CommonNames> parts) {
    CommonNames common = new CommonNames();
    parts.filter(part -> part.hasServers).forEachOrdered(common::narrowTo);
    return common;
  }

  boolean hasLabel(String label) {
    return !hasServers || labels.contains(label);
  }

  boolean hasGauges(Collection<String> metrics) {
    return !hasServers || gauges.containsAll(metrics);
  }

  boolean isGaugeOfAny(String metric) {
    return gaugesOfAny.contains(metric);
  }

  boolean hasSeriesOfAny(Collection<String> metrics) {
    return !Collections.disjoint(seriesOfAny, metrics);
  }

  private void narrowTo(CommonNames other) {
    seriesOfAny.addAll(other.seriesOfAny);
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
