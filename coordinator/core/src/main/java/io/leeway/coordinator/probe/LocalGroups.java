package io.leeway.coordinator.probe;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.MemberSet.Slice;
import java.util.function.BiConsumer;

/** A term's members in each of the zones of which this coordinator has evidence. */
record LocalGroups(LiveTerm term, LocalAggregator own) {
  Metric metric() {
    return own.roster().metrics().get(term.metricIn(own.roster()));
  }

  void forEach(BiConsumer<ZoneEvidence, SourceSet> action) {
    int metric = term.metricIn(own.roster());
    for (Slice slice : term.resolveMembers(own.roster()).slicesIn(own.heardZones())) {
      ZoneEvidence zone = requireNonNull(own.evidence(slice.zone().number()));
      action.accept(zone, new SourceSet(metric, zone.relaySession().positionsOf(slice)));
    }
  }
}
