package io.leeway.coordinator.explain;

import java.util.List;

/**
 * How wide a query's filters are beside the noise of what they hold, in the zones that one
 * coordinator owns. It is for operators: no answer depends on it. Of a ratio it shows the
 * numerator.
 *
 * <p>Widths are from end to end, and noise is the deviation of a move from one beat to the next.
 * Both are in the metric's unit.
 *
 * @param members the query's, in all zones
 * @param ownedMembers those in zones whose relay is in session with this coordinator
 * @param sources those of them that have a filter on the query's gauge, thinned out if many
 * @param pools the cells of a sum, or of a gauge's max or min, up to a limit
 */
public record FilterSurvey(
    String coordinator,
    String unit,
    int members,
    int ownedMembers,
    List<SourceFilter> sources,
    List<ZonePool> pools) {

  /** A source has one filter for each gauge, which all its queries share between beats. */
  public record SourceFilter(String source, double noise, double width) {}

  /**
   * One cell.
   *
   * @param width of a sum's cell, its share of the bound, of which a quiet one uses only a part
   */
  public record ZonePool(String zone, int members, double noise, double width) {}
}
