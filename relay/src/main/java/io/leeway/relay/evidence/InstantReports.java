package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.keyed.ReadingsDecoder;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reports that a zone's sources gave for one instant, by their positions in one session. */
public final class InstantReports {
  private final long instantUs;
  private final List<Enrolled> sources;
  private final List<Metric> metrics;
  private final @Nullable SourceReport[] reports;
  private final ReadingsDecoder.Readings[] expressions;
  private final BitSet expected = new BitSet();
  private final BitSet present = new BitSet();
  private final BitSet relabelled = new BitSet();
  private final BitSet asEnrolled = new BitSet();
  private final BitSet late = new BitSet();
  private final GaugeReadings gauges;
  private final List<RangeCheck> ranges;
  private boolean isDigested;

  public InstantReports(long instantUs, List<Enrolled> sources, List<Metric> metrics) {
    this.instantUs = instantUs;
    this.sources = sources;
    this.metrics = metrics;
    this.reports = new SourceReport[sources.size()];
    this.expressions = new ReadingsDecoder.Readings[sources.size()];
    this.gauges = new GaugeReadings(sources.size());
    this.ranges =
        IntStream.range(0, metrics.size())
            .mapToObj(metric -> new RangeCheck(new BitSet(), Outliers.none(metric)))
            .toList();
  }

  /** Takes a source's first report for the instant. */
  public void add(int source, SourceReport said) {
    if (said.report().instantUs() != instantUs
        || !said.report().source().equals(sources.get(source).id())
        || reports[source] != null) {
      throw new IllegalArgumentException("a report was filed under the wrong source or instant");
    }
    reports[source] = said;
    expressions[source] = said.expressions();
    present.set(source);
    gauges.add(source, said);
    relabelled.set(source, enrolled(source).isRelabelled(said.member(), said.fingerprint()));
    asEnrolled.set(
        source,
        enrolled(source).lostGauges().isEmpty()
            && said.fingerprint().equals(enrolled(source).fingerprint()));
    for (int metric = 0; metric < metrics.size(); metric++) {
      checkRange(source, said, metrics.get(metric), ranges.get(metric));
    }
  }

  /** Notes that a source's report came after its lease had run out. */
  public void markLate(int source) {
    late.set(source);
  }

  public long instantUs() {
    return instantUs;
  }

  /** Returns the sources that the coordinator wants to hear of: all of them, at a beat. */
  public BitSet expected() {
    return expected;
  }

  public boolean isPresent(int source) {
    return present.get(source);
  }

  public BitSet present() {
    return (BitSet) present.clone();
  }

  /** Returns who has reported so far. */
  public Presence presence(BitSet twins, boolean complete) {
    return presence(twins, new BitSet(), complete);
  }

  /** Returns the same, with the absent sources whose reports could not be used. */
  public Presence presence(BitSet twins, BitSet unusable, boolean complete) {
    BitSet unasked = new BitSet();
    for (int source = expected.nextClearBit(0);
        source < sources.size();
        source = expected.nextClearBit(source + 1)) {
      unasked.set(source, !sources.get(source).isVacant());
    }
    return new Presence(present(), (BitSet) late.clone(), twins, unasked, unusable, complete);
  }

  /** Returns whether a digest has been made of the instant. */
  public boolean isDigested() {
    return isDigested;
  }

  void markDigested() {
    isDigested = true;
  }

  Enrolled enrolled(int source) {
    return sources.get(source);
  }

  /** Returns whether a present source's agent has other labels than its record. */
  boolean isRelabelled(int source) {
    return relabelled.get(source);
  }

  /** Returns whether a present source's agent has its record's fingerprint, and no lost gauge. */
  boolean isAsEnrolled(int source) {
    return asEnrolled.get(source);
  }

  GaugeReadings gauges() {
    return gauges;
  }

  int slots() {
    return reports.length;
  }

  /** Returns a present source's readings of server expressions. */
  ReadingsDecoder.Readings readingsOf(int source) {
    return expressions[source];
  }

  /** The source must be present. */
  SourceReport report(int source) {
    return requireNonNull(reports[source]);
  }

  /**
   * Returns how the present sources' gauges of a declared metric stand to the ranges that the
   * roster assumes of them.
   */
  RangeCheck rangeCheck(int metric) {
    return ranges.get(metric);
  }

  private void checkRange(int source, SourceReport said, Metric metric, RangeCheck check) {
    Reading reading = said.gauge(metric.name());
    if (reading.isKnown()) {
      int ends = SourceReport.endsPassedBy(reading, metric, sources.get(source).limits());
      check.measured().set(source);
      check.outliers().above().set(source, (ends & SourceReport.ABOVE) != 0);
      check.outliers().below().set(source, (ends & SourceReport.BELOW) != 0);
    }
  }
}
