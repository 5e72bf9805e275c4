package io.leeway.coordinator.explain;

import io.leeway.coordinator.allocation.PlannedSubject;
import io.leeway.coordinator.allocation.ZonePlan;
import io.leeway.coordinator.allocation.ZonePlans;
import io.leeway.coordinator.explain.FilterSurvey.SourceFilter;
import io.leeway.coordinator.explain.FilterSurvey.ZonePool;
import io.leeway.coordinator.explain.GaugeCache.ZoneMembers;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.GaugeStatistics.OfSource;
import io.leeway.link.evidence.Slack;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Makes a {@link FilterSurvey} from the planner's cells, and from what relays say of sources. */
record FilterSurveyor(RoundContext context, ZonePlans plans, GaugeCache gauges, Roster roster) {
  private static final int MAX_LISTED = 400;

  /** The noise of a steady value decays for ever. Below this share of a resolution it is zero. */
  private static final double LEAST_NOISE = 0.01;

  /** If it may, this also asks the relays about the listed sources, for the next survey. */
  FilterSurvey survey(LiveQuery query, IntPredicate mayAsk) {
    Term term = query.standing().query().expression().terms().get(0);
    // A query may have been suspended because this search takes too long.
    MemberSet members =
        query.isSuspended() ? MemberSet.NONE : context.scanner().findMembers(term, roster);
    List<ZoneMembers> zones = gauges.ownedAmong(members, term, roster);
    int owned = zones.stream().mapToInt(zone -> zone.sources().size()).sum();
    List<ZoneMembers> listed = thinned(zones, 1 + (owned - 1) / MAX_LISTED);
    int metric = term.isOfGauge() ? roster.metricIndex(term.metric()) : -1;
    if (metric >= 0 && mayAsk.test(Math.min(owned, MAX_LISTED))) {
      listed.forEach(gauges::refresh);
    }
    return new FilterSurvey(
        context.self(),
        metric < 0 ? "" : roster.metrics().get(metric).unit(),
        members.members(),
        owned,
        listed.stream().flatMap(this::filtersOf).toList(),
        query.groups().stream()
            .flatMap(group -> cellsOf(group.terms().get(0)))
            .filter(cell -> Double.isFinite(cell.noise() + cell.width()))
            .limit(MAX_LISTED)
            .toList());
  }

  private static List<ZoneMembers> thinned(List<ZoneMembers> zones, int stride) {
    List<ZoneMembers> thinned = new ArrayList<>();
    int passed = 0;
    for (ZoneMembers zone : zones) {
      BitSet kept = new BitSet();
      for (int member = 0; member < zone.sources().size(); member++) {
        kept.set(zone.sources().get(member), passed++ % stride == 0);
      }
      thinned.add(new ZoneMembers(zone.session(), zone.metric(), zone.sources().within(kept)));
    }
    return thinned;
  }

  private Stream<SourceFilter> filtersOf(ZoneMembers zone) {
    return gauges
        .get(zone)
        .filter(source -> source.width() >= 0 && Float.isFinite(source.width()))
        .map(
            source ->
                new SourceFilter(
                    zone.session().zone().member(source.position()).id(),
                    noiseOf(source, zone),
                    source.width()));
  }

  private Stream<ZonePool> cellsOf(LiveTerm term) {
    MemberSet members = term.existsIn(roster) ? term.resolveMembers(roster) : MemberSet.NONE;
    return gauges.ownedAmong(members, term.term(), roster).stream()
        .flatMap(zone -> cellsOf(term, zone));
  }

  /** The planner measures only the noise of sums, so a max or a min has its noisiest member's. */
  private Stream<ZonePool> cellsOf(LiveTerm term, ZoneMembers members) {
    ZonePlan plan = plans.planOf(members.session());
    PlannedSubject subject = plan == null ? null : plan.subjectOf(term);
    if (subject == null) {
      return Stream.empty();
    }
    String zone = members.session().zone().name();
    int size = members.sources().size();
    if (term.reduction() instanceof Extreme && members.metric() >= 0) {
      double noise = gauges.get(members).mapToDouble(one -> noiseOf(one, members)).max().orElse(0);
      return subject.centres().stream()
          .map(centre -> new ZonePool(zone, size, noise, widthAround(centre, subject)));
    }
    return Stream.ofNullable(subject.buyer())
        .map(buyer -> new ZonePool(zone, size, buyer.noise(), 2 * buyer.slack()));
  }

  /** Returns twice the distance from a max or a min to the edge at which it would be reported. */
  private static double widthAround(KeyedValue centre, PlannedSubject subject) {
    Slack slack = subject.slackOf(centre.key());
    Slack.Band band = slack.band();
    double value = centre.range().middle();
    if (band == null || !slack.roams(centre.range())) {
      return 2 * slack.halfWidth().at(value);
    }
    boolean isMax = subject.subject().combination().direction() > 0;
    return 2 * (isMax ? band.filter().hi() - value : value - band.filter().lo());
  }

  private double noiseOf(OfSource source, ZoneMembers zone) {
    double least = LEAST_NOISE * roster.metrics().get(zone.metric()).resolution();
    return source.noise() < least ? 0 : source.noise();
  }
}
