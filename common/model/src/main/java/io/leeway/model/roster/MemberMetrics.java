package io.leeway.model.roster;

import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The metrics that a source has. It is a member of a term only if it may have the term's metric.
 *
 * <p>The set never shrinks while the source stays enrolled. An agent that restarts without a gauge
 * is still counted for that metric, with an unknown value, so it cannot lower a sum unnoticed.
 *
 * @param open whether no enrolled agent has said which it has, so that it may have any
 * @param declared the gauges of its latest agent, sorted
 * @param former those that only its earlier agents had, sorted
 * @param inputs whether its agent has or may have an input of series, and so may have any metric
 */
public record MemberMetrics(
    boolean open, List<String> declared, List<String> former, boolean inputs) {
  /** A server for which no agent has spoken may have any gauge, and any number of series. */
  public static final MemberMetrics ANY = new MemberMetrics(true, List.of(), List.of(), true);

  static final MemberMetrics ANY_GAUGES = ANY.withInputs(false);

  /** Stands for all series. Every source has it: that it has none is evidence, not membership. */
  static final String SERIES = "";

  public MemberMetrics {
    declared = checked(declared);
    former = checked(former);
  }

  /** Of a source that has no input of series. */
  public MemberMetrics(boolean open, List<String> declared, List<String> former) {
    this(open, declared, former, false);
  }

  public static MemberMetrics of(List<String> gauges) {
    return new MemberMetrics(false, gauges, List.of());
  }

  /** The reverse of {@link #names}, which may be more than one agent can declare. */
  public static MemberMetrics ofNames(List<String> names) {
    int declared = Math.min(names.size(), Roster.MAX_METRICS);
    return new MemberMetrics(
        false, names.subList(0, declared), names.subList(declared, names.size()));
  }

  public MemberMetrics withInputs(boolean hasInputs) {
    return new MemberMetrics(open, declared, former, hasInputs);
  }

  /** Returns the metrics of a server whose agent has ended, and whose next one may have any. */
  public MemberMetrics reopened() {
    return new MemberMetrics(
        true, List.of(), names().stream().limit(Roster.MAX_METRICS).toList(), true);
  }

  /** Returns whether a gauge of this name is known to hide any series of the same name. */
  public boolean hasGauge(String metric) {
    return open ? declared.contains(metric) : includes(metric);
  }

  /** An open entry has inputs unless it says otherwise, so its flag is stored inverted. */
  boolean storedInputsFlag() {
    return inputs != open;
  }

  /** Whether the source may have the metric in either form, and so is a member of its queries. */
  public boolean mayHave(String metric) {
    return inputs || includes(metric);
  }

  /** Whether the source has the gauge, has had it, or may have it. */
  public boolean includes(String metric) {
    return open || metric.equals(SERIES) || declared.contains(metric) || former.contains(metric);
  }

  /** Declared and former together, sorted. Empty if it is open. */
  public List<String> names() {
    return Stream.concat(declared.stream(), former.stream()).sorted().toList();
  }

  /** These, and whichever of the cluster's metrics an earlier agent of the source had. */
  public MemberMetrics keeping(MemberMetrics earlier, List<Metric> metrics) {
    List<String> had = earlier.names();
    List<String> dropped =
        metrics.stream()
            .map(Metric::name)
            .filter(name -> had.contains(name) && !declared.contains(name))
            .toList();
    return new MemberMetrics(open, declared, dropped, inputs);
  }

  void write(WireWriter out) {
    out.flag(open).texts(declared).texts(former);
    out.flag(storedInputsFlag());
  }

  static MemberMetrics read(WireReader in) {
    boolean open = in.flag();
    return new MemberMetrics(open, in.texts(), in.texts(), in.flag() != open);
  }

  private static List<String> checked(List<String> names) {
    if (names.size() > Roster.MAX_METRICS) {
      throw new IllegalArgumentException(
          "a source can have at most " + Roster.MAX_METRICS + " metrics");
    }
    names.forEach(name -> Names.checkIdentifier("metric name", name));
    // A large fleet repeats a few names many thousands of times.
    SortedSet<String> sorted = new TreeSet<>();
    names.forEach(name -> sorted.add(MemberReader.intern(name)));
    return List.copyOf(sorted);
  }
}
