package io.leeway.relay.evidence;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.evidence.KeptOutliers.Outlier;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one source last told of each of its gauges. It outlasts a session, so that the next can
 * compare a silent source with the ranges that it assumes, which may be narrower.
 */
public final class LastHeard {
  /** The gauge was somewhere in a range, no later than a time. */
  record Held(Range range, long untilUs) {}

  /* These are the fields of one gauge's entry. The first two are the bits of doubles. */
  private static final int LO = 0;
  private static final int HI = 1;
  private static final int UNTIL = 2;
  private static final int FIELDS = 3;
  private static final long NEVER = Long.MIN_VALUE;

  private List<String> names = List.of();
  private long[] entries = {};

  /** A known reading replaces whatever was held before its instant. */
  public void onReport(SourceReport said) {
    turnTo(said.gauges());
    long instantUs = said.report().instantUs();
    for (int gauge = 0; gauge < names.size(); gauge++) {
      Reading reading = said.report().readings().get(gauge);
      if (reading.isKnown()) {
        boolean isLater = entries[gauge * FIELDS + UNTIL] < instantUs;
        hold(gauge * FIELDS, reading.lo(), reading.hi(), instantUs, isLater);
      }
    }
  }

  /** Takes a report that came too late to be collected, as far as nothing later has been heard. */
  public void onUncollected(SourceReport said) {
    for (int gauge = 0; gauge < said.gauges().size(); gauge++) {
      Reading reading = said.report().readings().get(gauge);
      if (reading.isKnown()) {
        Range range = new Range(reading.lo(), reading.hi());
        learn(said.gauges().get(gauge), range, said.report().instantUs());
      }
    }
  }

  /** Takes a gauge's value from elsewhere, unless a later one has been heard. */
  public void learn(String gauge, Range range, long untilUs) {
    if (!names.contains(gauge)) {
      turnTo(Stream.concat(names.stream(), Stream.of(gauge)).toList());
    }
    int entry = names.indexOf(gauge) * FIELDS;
    if (entries[entry + UNTIL] <= untilUs) {
      hold(entry, range.lo(), range.hi(), untilUs, false);
    }
  }

  /** Adds an outlier for each end of a range that a gauge was last beyond. */
  public void findOutliers(Enrolled source, List<Metric> metrics, Collection<Outlier> found) {
    for (Metric metric : metrics) {
      Held held = of(metric.name());
      if (held != null) {
        Range assumed = metric.assumedRange(source.limits());
        if (held.range().hi() > assumed.hi()) {
          found.add(new Outlier(source.id(), metric.name(), true, held.range(), held.untilUs()));
        }
        if (held.range().lo() < assumed.lo()) {
          found.add(new Outlier(source.id(), metric.name(), false, held.range(), held.untilUs()));
        }
      }
    }
  }

  public void onMove(List<String> gauges, Move move) {
    if (!Double.isNaN(move.value())) {
      turnTo(gauges);
      hold(move.gauge() * FIELDS, move.value(), move.value(), move.when().latestUs(), false);
    }
  }

  /** Another relay has been hearing the source, and may know better. */
  public void forget() {
    Arrays.fill(entries, NEVER);
  }

  /**
   * Compares the values with the ranges that are assumed of a run that the roster does not
   * describe.
   */
  public UndescribedRun compare(Member member, RunState state, List<Metric> metrics) {
    UndescribedRun run = new UndescribedRun(member, state);
    for (Metric metric : metrics) {
      Held held = of(metric.name());
      if (held != null) {
        Range assumed = member.assumedRange(metric);
        run.noteCompared(
            metric, held.range().lo() < assumed.lo(), held.range().hi() > assumed.hi());
      }
    }
    return run;
  }

  /** Returns null if nothing has been heard of a gauge. */
  @Nullable Held of(String gauge) {
    int entry = names.indexOf(gauge) * FIELDS;
    return entry < 0 || entries[entry + UNTIL] == NEVER
        ? null
        : new Held(new Range(end(entry + LO), end(entry + HI)), entries[entry + UNTIL]);
  }

  private void hold(int entry, double lo, double hi, long untilUs, boolean replaces) {
    boolean isAlone = replaces || entries[entry + UNTIL] == NEVER;
    entries[entry + LO] = Double.doubleToRawLongBits(isAlone ? lo : Math.min(lo, end(entry + LO)));
    entries[entry + HI] = Double.doubleToRawLongBits(isAlone ? hi : Math.max(hi, end(entry + HI)));
    entries[entry + UNTIL] = Math.max(entries[entry + UNTIL], untilUs);
  }

  private double end(int field) {
    return Double.longBitsToDouble(entries[field]);
  }

  /** Keeps only the gauges that the source has now, in its order. */
  @SuppressWarnings("ReferenceEquality") // One run always gives the same list.
  private void turnTo(List<String> gauges) {
    if (gauges != names) {
      long[] kept = new long[gauges.size() * FIELDS];
      Arrays.fill(kept, NEVER);
      for (int gauge = 0; gauge < gauges.size(); gauge++) {
        int before = names.indexOf(gauges.get(gauge));
        if (before >= 0) {
          System.arraycopy(entries, before * FIELDS, kept, gauge * FIELDS, FIELDS);
        }
      }
      names = gauges;
      entries = kept;
    }
  }
}
