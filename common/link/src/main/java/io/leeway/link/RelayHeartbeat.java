package io.leeway.link;

import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A relay shows that it is alive and asks the time. It also tells all that a coordinator needs to
 * take over the zone without asking anything first.
 *
 * @param roundTripUs of this link; null until it is measured, and while the link is suspect
 */
public record RelayHeartbeat(long sentAtUs, Status status, @Nullable Long roundTripUs)
    implements Frame {

  /**
   * A relay sends a heartbeat whenever this changes.
   *
   * @param active the zone's agents report to it, so keeping it active disturbs nobody
   * @param rosterHash of the roster that it holds, or empty
   * @param unreachable the address of a coordinator that the relay cannot reach, or empty. The
   *     owner is told of the successor, and any other coordinator of the owner
   * @param heapBytes the size of its heap, or 0 until it has told
   * @param hasClock whether it knows the time by its own clock, and not only by round trips
   * @param idleSinceUs when it started or was last active, on its monotonic clock, unless it is
   *     active
   */
  public record Status(
      boolean active,
      String rosterHash,
      String unreachable,
      Hearing hearing,
      long heapBytes,
      boolean hasClock,
      long idleSinceUs) {
    public static final Status NEW = new Status(false, "", "", Hearing.UNKNOWN, 0, false, 0);

    public Status {
      if (Math.max(rosterHash.length(), unreachable.length()) > RelayHello.MAX_NAME_LENGTH) {
        throw new IllegalArgumentException(
            "a roster's hash or a coordinator's address is too long");
      }
    }
  }

  /** What a relay knows of whether a standby could take over its zone. */
  public enum Hearing {
    /** The relay has not told yet. */
    UNKNOWN,
    /** Agents answer this standby, or those of this active relay would answer one. */
    AGENTS,
    /** No agent answers this standby. */
    NOBODY
  }

  @Override
  public void write(WireWriter out) {
    out.signed(sentAtUs).flag(status.active).text(status.rosterHash).text(status.unreachable);
    out.choice(status.hearing)
        .unsigned(status.heapBytes)
        .flag(status.hasClock)
        .signed(status.idleSinceUs);
    out.optional(roundTripUs, (us, o) -> o.unsigned(us));
  }

  static RelayHeartbeat read(WireReader in) {
    return new RelayHeartbeat(
        in.signed(),
        new Status(
            in.flag(),
            in.text(),
            in.text(),
            in.choice(Hearing.values()),
            in.unsigned(),
            in.flag(),
            in.signed()),
        in.optional(i -> Math.max(0, Math.min(Timetable.LONGEST_ROUND_TRIP_US, i.unsigned()))));
  }
}
