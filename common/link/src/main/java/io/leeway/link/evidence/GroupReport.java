package io.leeway.link.evidence;

import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A group of sources reported as one. It speaks of those members that are present and whose values
 * are known.
 */
public record GroupReport(
    Positions sources, List<Subtotal> subtotals, List<Extremum> extrema, List<Ranks> ranks) {
  /**
   * The sum of the members' readings of a metric.
   *
   * @param shift to be shared out among the members' centres
   * @param noise the sum's typical move from beat to beat, or NaN if that is not known yet
   */
  public record Subtotal(int metric, Interval sum, long shift, float noise) {
    public Subtotal {
      noise = Noise.rounded(noise);
    }

    void write(WireWriter out) {
      sum.write(out.unsigned(metric));
      Noise.write(noise, out.signed(shift));
    }

    static Subtotal read(WireReader in) {
      return new Subtotal(in.index(), Interval.read(in), in.signed(), Noise.read(in));
    }
  }

  /**
   * The highest or the lowest of the members' readings of a metric.
   *
   * @param peak the furthest that a member certainly went since the last beat
   * @param filter where the value is whenever a later digest says that it is kept
   */
  public record Extremum(int metric, Extreme extreme, Interval value, long peak, Interval filter) {
    void write(WireWriter out) {
      value.write(out.unsigned(metric).flag(extreme.direction() > 0));
      filter.write(out.signed(peak - value.lo()));
    }

    static Extremum read(WireReader in) {
      int metric = in.index();
      Extreme extreme = in.flag() ? Reduction.MAX : Reduction.MIN;
      Interval value = Interval.read(in);
      return new Extremum(metric, extreme, value, value.lo() + in.signed(), Interval.read(in));
    }
  }

  public SourceSet groupOf(Subtotal subtotal) {
    return new SourceSet(subtotal.metric(), sources);
  }

  public GroupExtreme groupOf(Extremum extremum) {
    return new GroupExtreme(new SourceSet(extremum.metric(), sources), extremum.extreme());
  }

  void write(WireWriter out) {
    sources.write(out);
    out.list(subtotals, Subtotal::write).list(extrema, Extremum::write).list(ranks, Ranks::write);
  }

  static GroupReport read(WireReader in) {
    return new GroupReport(
        Positions.read(in), in.list(Subtotal::read), in.list(Extremum::read), in.list(Ranks::read));
  }
}
