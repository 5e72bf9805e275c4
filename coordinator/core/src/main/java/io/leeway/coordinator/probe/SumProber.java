package io.leeway.coordinator.probe;

import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Probes the widest parts of a sum first. With equal costs, that is the cheapest way to shed a
 * given width.
 *
 * @param bySums whether a relay may be asked for the sum of a group, or only for single sources
 */
record SumProber(LocalGroups groups, boolean bySums, ProbeRequests requests) implements Prober {
  /** It aims a little below the width, since a probed value still has some width. */
  private static final double AIM = 0.95;

  /** A source, or a group, that accounts for some of the sum's width. */
  private record Piece(ZoneEvidence zone, SourceSet group, long width) {}

  /** Each coordinator sheds the same share of its own part's width. */
  @Override
  public void probe(Interval merged, double width, long nowUs) {
    long ownWidth = groups.own().summaryOf(groups.term()).value().width();
    double toShed = ownWidth * (1 - width * AIM / merged.width());
    List<Piece> pieces = piecesWidestFirst();
    double shed = 0;
    for (int i = 0; i < pieces.size() && shed < toShed; i++) {
      requests.askForGroup(pieces.get(i).zone(), pieces.get(i).group());
      shed += pieces.get(i).width();
    }
  }

  @Override
  public long leastWidth(Interval merged) {
    LongSummaryStatistics widths = new LongSummaryStatistics();
    groups.forEach(
        (zone, group) -> {
          if (zone.isSharp(group)) {
            widths.accept(Math.max(0, zone.of(group).sum().width() - group.sources().size()));
          }
        });
    return widths.getSum();
  }

  private List<Piece> piecesWidestFirst() {
    List<Piece> pieces = new ArrayList<>();
    groups.forEach(
        (zone, group) -> {
          if (bySums) {
            addPiece(pieces, zone, group);
          } else {
            for (int i = 0; i < group.sources().size(); i++) {
              Positions one = Positions.only(group.sources().get(i));
              addPiece(pieces, zone, new SourceSet(group.metric(), one));
            }
          }
        });
    pieces.sort(Comparator.comparingLong(Piece::width).reversed());
    return pieces;
  }

  private static void addPiece(List<Piece> pieces, ZoneEvidence zone, SourceSet group) {
    if (!zone.isSharp(group)) {
      pieces.add(new Piece(zone, group, zone.of(group).sum().width()));
    }
  }
}
