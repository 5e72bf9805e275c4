package io.leeway.coordinator;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * How wide a query's filters and pools are beside the noise of what they hold, in the zones that
 * one coordinator owns. It is for operators: no answer depends on it. Of a ratio it shows the
 * numerator.
 *
 * <p>Widths are from end to end, and noise is the deviation of a move from one beat to the next.
 * Both are in the metric's unit, and as of each source's last update.
 *
 * @param members the query's, in all zones
 * @param ownedMembers those in zones whose relay is in session with this coordinator
 * @param sources those of them whose noise is known, thinned out evenly if they are many
 * @param pools one for each group in each zone, up to a limit, for a pooled sum, a max or a min
 */
public record FilterSurvey(
    String coordinator,
    String unit,
    int members,
    int ownedMembers,
    List<SourceFilter> sources,
    List<ZonePool> pools) {

  static final int MAX_LISTED = 400;

  /**
   * The estimate for a value that has stopped moving decays for ever. Below this it counts as 0.
   */
  private static final double LEAST_NOISE_TICKS = 0.01;

  /** A source has one filter for each metric, which all its queries share. */
  public record SourceFilter(String source, double noise, double width) {}

  /** The noise is that of the sum, taking the sources to move independently. */
  public record ZonePool(String zone, int members, double noise, double width) {}

  private record Owned(RelaySession relaySession, SourceSet group) {}

  static FilterSurvey of(
      String coordinator,
      LiveQuery query,
      Roster roster,
      RosterScanner scanner,
      Map<Integer, RelaySession> relaySessions) {
    Term term = query.standing().query().expression().terms().get(0);
    // A query may have been suspended because this search takes too long.
    MemberSet selected = query.isSuspended() ? MemberSet.NONE : scanner.findMembers(term, roster);
    int index = roster.metricIndex(term.metric());
    if (index < 0) {
      return new FilterSurvey(coordinator, "", selected.members(), 0, List.of(), List.of());
    }
    List<Owned> zones = new ArrayList<>();
    for (Slice slice : selected.slices()) {
      RelaySession relaySession = relaySessions.get(slice.zone().number());
      if (relaySession != null && relaySession.matches(roster)) {
        zones.add(new Owned(relaySession, new SourceSet(index, slice.positions())));
      }
    }
    Metric metric = roster.metrics().get(index);
    int owned = zones.stream().mapToInt(zone -> zone.group().sources().size()).sum();
    return new FilterSurvey(
        coordinator, metric.unit(), selected.members(), owned, List.of(), List.of());
  }
}
