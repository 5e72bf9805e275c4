package io.leeway.relay.estimate;

import io.leeway.link.Assignment;
import io.leeway.link.Frame;
import io.leeway.link.MovePlan;
import io.leeway.protocol.datagram.Alarm;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.EstimateTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows a zone's values between beats. It does nothing until its session has had a plan. */
public final class MoveForwarder {
  private static final long NEVER = Long.MAX_VALUE;

  private record Heard(AgentRun agent, Report report) {}

  private final MoveOrders orders;

  /** Reports are put aside while they are arriving, so that their digest is not held up. */
  private final List<Heard> unread = new ArrayList<>();

  private @Nullable TrackedZone zone;
  private long reviewAtUs = NEVER;
  private long sendAtUs = Long.MIN_VALUE;

  public MoveForwarder(DatagramPort port) {
    this.orders = new MoveOrders(port);
  }

  /** Positions mean something else now, and the coordinator has been told nothing. */
  public void endSession() {
    zone = null;
    unread.clear();
  }

  public void onPlan(Assignment assignment, MovePlan plan, long nowUs) {
    if (zone == null) {
      zone = new TrackedZone(assignment);
    }
    readReports(zone);
    zone.follow(plan, nowUs);
    orders.send(zone.sources(), zone::wantedRule, nowUs);
  }

  /** Reports for instants between beats are only counted: the agent's own filter ignores them. */
  public void onReport(AgentRun agent, Report report, TimeFix now) {
    if (zone == null) {
      return;
    }
    if (!zone.isBeat(report.instantUs())) {
      zone.countOtherMessage();
    } else if (report.instantUs() <= now.time().latestUs()) {
      if (unread.size() >= zone.sources().size()) {
        readReports(zone);
      }
      unread.add(new Heard(agent, report));
      reviewAtUs = now.monotonicUs() + EstimateTimes.REVIEW_LULL_US;
    }
  }

  /**
   * Agents keep their rules through a failover, when their moves are of no use until a plan comes.
   */
  public void onMove(AgentRun agent, Move move, TimeFix now) {
    if (zone == null) {
      orders.pause(agent, move.source());
      return;
    }
    readReports(zone);
    orders.pause(zone.countMove(agent, now.monotonicUs()));
    TrackedValue value = zone.sources().get(agent.position()).value(agent, move.gauge());
    if (value != null && Double.isFinite(move.value())) {
      zone.onMove(value, move.value(), move.atUs(), now);
    }
  }

  /** Takes an alarm that is being passed on as a spike. The agent sends no move for it. */
  public void onAlarm(AgentRun agent, Alarm alarm, TimeFix now) {
    if (zone == null) {
      return;
    }
    zone.countOtherMessage();
    TrackedValue value = zone.sources().get(agent.position()).value(agent, alarm.gauge());
    if (value != null && Double.isFinite(alarm.value())) {
      readReports(zone);
      value.onAlarm(alarm.value());
      zone.onMove(value, alarm.value(), alarm.when().earliestUs(), now);
    }
  }

  /** Sends what is due, and returns when to be called again. */
  public long poll(long nowUs, Consumer<Frame> uplink) {
    if (zone == null) {
      return NEVER;
    }
    if (nowUs >= reviewAtUs) {
      reviewAtUs = NEVER;
      readReports(zone);
      zone.review(nowUs);
    }
    if (zone.hasNews() && nowUs >= sendAtUs) {
      uplink.accept(zone.takeNews());
      sendAtUs = nowUs + EstimateTimes.BATCH_US;
    }
    return Math.min(reviewAtUs, zone.hasNews() ? sendAtUs : NEVER);
  }

  private void readReports(TrackedZone current) {
    unread.forEach(heard -> current.onReport(heard.agent(), heard.report()));
    unread.clear();
  }
}
