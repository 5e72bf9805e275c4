package io.leeway.server.series;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A run of the history's points, in arrays so that millions of them are no work to collect. */
final class Page {
  static final int POINTS = 4_096;
  static final int BYTES_PER_POINT = 6 * Long.BYTES + 7 * Integer.BYTES + 5 * Byte.BYTES;

  private static final Status[] STATUSES = Status.values();
  private static final Reason[] REASONS = Reason.values();
  private static final Basis[] BASES = Basis.values();
  private static final AlertState[] ALERT_STATES = AlertState.values();
  private static final byte NONE = -1;

  /** Each point's track. */
  final TrackIndex.@Nullable Track[] tracks = new TrackIndex.Track[POINTS];

  /** How far back in the history the track's point before is, or 0 if it has none. */
  final int[] distancesBack = new int[POINTS];

  private final long[] timestampsUs = new long[POINTS];
  private final int[] shelfLivesUs = new int[POINTS];
  private final int[] endsAfterUs = new int[POINTS];
  private final long[] revisions = new long[POINTS];
  private final double[] los = new double[POINTS];
  private final double[] his = new double[POINTS];
  private final byte[] statuses = new byte[POINTS];
  private final byte[] reasons = new byte[POINTS];
  private final int[] members = new int[POINTS];
  private final int[] missing = new int[POINTS];
  private final int[] excluded = new int[POINTS];
  private final double[] reportedLos = new double[POINTS];
  private final double[] reportedHis = new double[POINTS];
  private final boolean[] withinBound = new boolean[POINTS];
  private final byte[] actOn = new byte[POINTS];
  private final byte[] alerts = new byte[POINTS];

  void set(int slot, Point point) {
    timestampsUs[slot] = point.timestampUs();
    shelfLivesUs[slot] = (int) Math.min(point.expiresUs() - point.timestampUs(), Integer.MAX_VALUE);
    endsAfterUs[slot] = NONE;
    revisions[slot] = point.revision();
    los[slot] = point.lo() == null ? Double.NaN : point.lo();
    his[slot] = point.hi() == null ? Double.NaN : point.hi();
    statuses[slot] = (byte) point.status().ordinal();
    reasons[slot] = point.reason() == null ? NONE : (byte) point.reason().ordinal();
    members[slot] = point.members();
    missing[slot] = point.missing();
    excluded[slot] = point.excluded();
    reportedLos[slot] = point.reported() == null ? Double.NaN : point.reported().lo();
    reportedHis[slot] = point.reported() == null ? Double.NaN : point.reported().hi();
    withinBound[slot] = point.withinBound();
    actOn[slot] = point.actOn() == null ? NONE : (byte) point.actOn().ordinal();
    alerts[slot] = point.alert() == null ? NONE : (byte) point.alert().ordinal();
  }

  /** Ends a point's track at the timestamp of an answer that no longer lists it. */
  void end(int slot, long atUs) {
    endsAfterUs[slot] = (int) Math.max(0, Math.min(atUs - timestampsUs[slot], Integer.MAX_VALUE));
  }

  /** When its track ended after a point, or the end of time. */
  long endUs(int slot) {
    return endsAfterUs[slot] == NONE ? Long.MAX_VALUE : timestampsUs[slot] + endsAfterUs[slot];
  }

  TrackIndex.Track removeTrack(int slot) {
    TrackIndex.Track track = Objects.requireNonNull(tracks[slot]);
    tracks[slot] = null;
    return track;
  }

  Point get(int slot) {
    return new Point(
        timestampsUs[slot],
        timestampsUs[slot] + shelfLivesUs[slot],
        revisions[slot],
        STATUSES[statuses[slot]],
        Double.isNaN(los[slot]) ? null : los[slot],
        Double.isNaN(his[slot]) ? null : his[slot],
        reasons[slot] == NONE ? null : REASONS[reasons[slot]],
        members[slot],
        missing[slot],
        excluded[slot],
        Double.isNaN(reportedLos[slot])
            ? null
            : new Point.Ends(reportedLos[slot], reportedHis[slot]),
        withinBound[slot],
        actOn[slot] == NONE ? null : BASES[actOn[slot]],
        alerts[slot] == NONE ? null : ALERT_STATES[alerts[slot]]);
  }
}
