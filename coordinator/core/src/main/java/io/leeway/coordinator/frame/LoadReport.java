package io.leeway.coordinator.frame;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * How busy a coordinator is, as its heartbeats say.
 *
 * @param headroomPercent the share of its time for answers that it did not need at the last beat
 * @param level the total weight of the queries that it has time for, or {@link #NO_SHEDDING}
 */
public record LoadReport(int headroomPercent, long level) {
  public static final long NO_SHEDDING = Long.MAX_VALUE;
  public static final LoadReport IDLE = new LoadReport(100, NO_SHEDDING);

  /** With less headroom than this, a coordinator's answers are late or about to be. */
  public static final int STRAINED_PERCENT = 15;

  public boolean isStrained() {
    return headroomPercent < STRAINED_PERCENT;
  }

  /** Returns the lesser headroom and the lower level of the two. */
  public LoadReport worst(LoadReport other) {
    return new LoadReport(
        Math.min(headroomPercent, other.headroomPercent), Math.min(level, other.level));
  }

  void write(WireWriter out) {
    out.unsigned(headroomPercent).signed(level == NO_SHEDDING ? -1 : level);
  }

  static LoadReport read(WireReader in) {
    long headroomPercent = in.unsigned();
    WireReader.require(headroomPercent >= 0 && headroomPercent <= 100, "an impossible headroom");
    long level = in.signed();
    return new LoadReport((int) headroomPercent, level < 0 ? NO_SHEDDING : level);
  }
}
