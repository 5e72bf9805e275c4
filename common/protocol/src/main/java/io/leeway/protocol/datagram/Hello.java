package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.SortedMap;

/**
 * An agent introduces itself, and asks the time.
 *
 * @param incarnation drawn at random when the agent starts, to detect a restart, or two agents with
 *     one id
 * @param leaving as in its reports, or a relay that first met it now would enrol it again
 * @param gauges metric names, in the order that its other messages use
 * @param hasInputs whether it has an input of series
 * @param predecessor the incarnation that its own process has stopped for this one, or 0
 * @param version the agent's protocol version
 * @param hadTwin whether its last order said that another agent has its id
 */
public record Hello(
    String source,
    long incarnation,
    long sentAtUs,
    boolean leaving,
    SortedMap<String, String> labels,
    List<String> gauges,
    Limits limits,
    int version,
    boolean hasInputs,
    long predecessor,
    boolean hadTwin)
    implements Datagram {

  /** Creates the hello of an agent that has been told of no twin. */
  public Hello(
      String source,
      long incarnation,
      long sentAtUs,
      boolean leaving,
      SortedMap<String, String> labels,
      List<String> gauges,
      Limits limits,
      int version,
      boolean hasInputs,
      long predecessor) {
    this(
        source,
        incarnation,
        sentAtUs,
        leaving,
        labels,
        gauges,
        limits,
        version,
        hasInputs,
        predecessor,
        false);
  }

  /** Creates the hello of an agent of this build. */
  public Hello(
      String source,
      long incarnation,
      long sentAtUs,
      boolean leaving,
      SortedMap<String, String> labels,
      List<String> gauges,
      Limits limits,
      boolean hasInputs) {
    this(
        source,
        incarnation,
        sentAtUs,
        leaving,
        labels,
        gauges,
        limits,
        Versions.CURRENT,
        hasInputs,
        0);
  }

  /** Of a source that declares no limits, and has no inputs. */
  public Hello(
      String source,
      long incarnation,
      long sentAtUs,
      boolean leaving,
      SortedMap<String, String> labels,
      List<String> gauges) {
    this(source, incarnation, sentAtUs, leaving, labels, gauges, Limits.NONE, false);
  }

  public Hello {
    Names.checkSource(source, labels);
    if (gauges.size() > MAX_GAUGES) {
      throw new IllegalArgumentException("a source can have at most " + MAX_GAUGES + " gauges");
    }
    gauges.forEach(gauge -> Names.checkIdentifier("metric name", gauge));
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).signed(sentAtUs).flag(leaving);
    out.labels(labels).texts(gauges);
    limits.write(out);
    out.unsigned(version).flag(hasInputs);
    // The longest descriptions leave no room for it, and such a run waits like any other successor.
    if ((predecessor != 0 || hadTwin) && out.size() + Long.BYTES <= MAX_BYTES) {
      out.fixed64(predecessor);
      if (hadTwin && out.size() < MAX_BYTES) {
        out.flag(true);
      }
    }
  }

  static Hello read(WireReader in) {
    return new Hello(
        in.text(),
        in.fixed64(),
        in.signed(),
        in.flag(),
        in.labels(),
        in.texts(),
        Limits.read(in),
        in.index(),
        in.flag(),
        in.hasRemaining() ? in.fixed64() : 0,
        in.hasRemaining() && in.flag());
  }
}
