package io.leeway.protocol.datagram;

import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * All that a relay has to tell an agent: the time, the lease and how to filter.
 *
 * @param id names its terms; reports repeat it, so the relay sees an order lost or overtaken
 * @param offsetUs how long after each beat the source is to report
 * @param enrolled whether the source's record names this run. A run that is leaving is told whether
 *     the source is still on the roster, and may go once it is not
 * @param rules one for each gauge, or none to leave the agent's rules as they are
 * @param twinned whether other agents have its id. A relay that takes over contacts only one of
 *     them, so each asks the time at every beat, and so notices that it must look for that relay
 * @param steps the recent steps of coordinators' clocks, by which the time may have moved
 */
public record Order(
    String source,
    long incarnation,
    Echo echo,
    Timetable timetable,
    long offsetUs,
    boolean enrolled,
    long id,
    List<MoveRule> rules,
    boolean twinned,
    List<ClockStep> steps)
    implements Datagram {
  /**
   * This bit of the id says that the source's first record is of this run, so that no earlier run's
   * samples count. It is in the id because an agent that does not know it just repeats it there.
   */
  public static final long SOURCE_IS_NEW = 1L << 32;

  /** This bit takes {@link #SOURCE_IS_NEW} back, since a restore has shown an earlier record. */
  public static final long SOURCE_IS_OLD = 1L << 33;

  public Order(
      String source,
      long incarnation,
      Echo echo,
      Timetable timetable,
      long offsetUs,
      boolean enrolled,
      long id,
      List<MoveRule> rules) {
    this(source, incarnation, echo, timetable, offsetUs, enrolled, id, rules, false, List.of());
  }

  public boolean isToOldSource() {
    return (id & SOURCE_IS_OLD) != 0;
  }

  public boolean isToNewSource() {
    return (id & SOURCE_IS_NEW) != 0;
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation);
    echo.write(out);
    out.unsigned(timetable.leaseUs()).unsigned(offsetUs);
    out.flag(enrolled).unsigned(id).list(rules, MoveRule::write);
    if (!steps.isEmpty()) {
      out.flag(twinned).list(steps, ClockStep::write);
    } else if (twinned) {
      out.flag(true);
    }
  }

  static Order read(WireReader in) {
    return new Order(
        in.text(),
        in.fixed64(),
        Echo.read(in),
        new Timetable(in.unsigned()),
        Math.min(in.unsigned(), ReportTimes.WIDEST_SPREAD_US),
        in.flag(),
        in.unsigned(),
        in.list(MoveRule::read),
        in.hasRemaining() && in.flag(),
        in.hasRemaining() ? in.list(ClockStep::read) : List.of());
  }
}
