package io.leeway.daemon.otlp;

import io.leeway.daemon.otlp.MetricStream.Kind;
import java.util.Arrays;

/** When one series' data points came, which tells a new one from a repeat and from an impostor. */
final class Arrivals {
  /** What a data point turns out to be. */
  enum Outcome {
    NEW,
    /** It has been taken already, or it is a total that a later one has replaced. */
    OLD,
    /** It is a sample of a gauge that came after a later one, too late for the windows. */
    MISSED,
    /** It shows that two series have these labels, or it is too late to be told from a repeat. */
    CONFLICT
  }

  /** So many times are remembered, to tell a data point that is out of order from a repeat. */
  private static final int REMEMBERED = 32;

  private final Kind kind;
  private final long maxSilenceUs;
  private final boolean mayBeShared;

  /** The times of the latest data points, in rising order. They start as zeros. */
  private final long[] timesNs;

  private long startNs;
  private int fingerprint;
  private boolean hasEnded;
  private long requestTimeNs;
  private long heardAtUs;

  /** The connection that the latest data point came by, or 0, and when it came. */
  private long connection;

  private long connectionUsedAtUs;

  /** Until when a sender that used the connection before may be silent and yet alive. */
  private long mayBeRivalledUntilUs = Long.MIN_VALUE;

  private boolean mayBeOfAnotherSender;

  /** How many more of its deltas have started exactly where the one before ended than have not. */
  private long seamlessDeltas;

  /** {@code mayBeShared} says whether two processes may have the series' resource. */
  Arrivals(Kind kind, long maxSilenceUs, boolean mayBeShared) {
    this.mayBeShared = mayBeShared;
    this.kind = kind;
    this.maxSilenceUs = maxSilenceUs;
    this.timesNs = new long[kind == Kind.CUMULATIVE ? 1 : REMEMBERED];
  }

  /** Takes a data point, which came in a request whose latest time for this metric is given. */
  Outcome take(DataPoint data, long timeOfRequestNs, Arrival arrival) {
    if (timeOfRequestNs > requestTimeNs) {
      requestTimeNs = timeOfRequestNs;
      heardAtUs = arrival.atUs();
    }
    Outcome outcome = judge(data);
    if (outcome == Outcome.NEW || outcome == Outcome.MISSED) {
      boolean onlyConnectionsTell = mayBeShared && !(kind == Kind.DELTA && data.hasStart());
      if (onlyConnectionsTell && showsTwoByConnection(data, arrival)) {
        outcome = Outcome.CONFLICT;
      }
      connection = arrival.connection();
      connectionUsedAtUs = arrival.atUs();
    }
    if (outcome != Outcome.OLD) {
      if (data.timeNs() > latestNs()) {
        startNs = data.startNs();
        fingerprint = data.fingerprint();
        hasEnded = !data.hasValue();
      }
      timesNs[0] = data.timeNs();
      Arrays.sort(timesNs);
    }
    return outcome;
  }

  /** Whether a data point that is yet to be taken has a total that started after the last. */
  boolean showsRestart(DataPoint data) {
    return kind == Kind.CUMULATIVE && latestNs() < data.startNs() && data.startNs() < data.timeNs();
  }

  /** Whether a data point that is yet to be taken has a total that started when the last did. */
  boolean showsNoRestart(DataPoint data) {
    return kind == Kind.CUMULATIVE && data.hasStart() && data.startNs() == startNs;
  }

  /**
   * Notes a delta that is yet to be taken, of a series that the collection before had too, and
   * returns whether another is missing between them. Some senders date a delta from its first
   * event, so a gap shows that only in a series that mostly has none.
   */
  boolean onNextDelta(DataPoint delta) {
    if (!delta.hasStart() || delta.timeNs() <= latestNs()) {
      return false;
    }
    long gapNs = delta.startNs() - latestNs();
    boolean followsALoss = seamlessDeltas > 0 && gapNs > MetricStream.SKEW_NS;
    seamlessDeltas += gapNs == 0 ? 1 : -1;
    return followsALoss;
  }

  /** Whether a data point that is yet to be taken came by another connection than the last. */
  boolean changesConnection(Arrival arrival) {
    return connection != 0 && connection != arrival.connection();
  }

  /** Returns the sender's time of the latest request that had the series. */
  long requestTimeNs() {
    return requestTimeNs;
  }

  long heardAtUs() {
    return heardAtUs;
  }

  /** Whether the sender has said that the series has no value any more. */
  boolean hasEnded() {
    return hasEnded;
  }

  /** Whether only the data points that follow will show whose the latest one was. */
  boolean mayBeOfAnotherSender() {
    return mayBeOfAnotherSender;
  }

  /** Returns the start time of the latest data point. */
  long startNs() {
    return startNs;
  }

  /**
   * Workers that were forked may share both their start time and the name of their process. So a
   * change of connection may be a second sender's, until the first has been silent for too long to
   * be alive. A further change in that time is taken to show two. So is any change by a sender that
   * gives neither of those, and a return to an older connection unless it gives both.
   */
  private boolean showsTwoByConnection(DataPoint data, Arrival arrival) {
    boolean wasInQuestion = mayBeOfAnotherSender;
    boolean isChange = changesConnection(arrival);
    if (isChange) {
      mayBeRivalledUntilUs = connectionUsedAtUs + maxSilenceUs;
    }
    mayBeOfAnotherSender = isChange || arrival.atUs() < mayBeRivalledUntilUs;
    boolean mayChange =
        arrival.connection() < connection
            ? data.hasStart() && arrival.namesItsProcess()
            : data.hasStart() || arrival.namesItsProcess();
    return isChange && (wasInQuestion || !mayChange);
  }

  private Outcome judge(DataPoint data) {
    boolean isLatest = data.timeNs() > latestNs();
    if (data.timeNs() == latestNs()) {
      return data.fingerprint() == fingerprint ? Outcome.OLD : Outcome.CONFLICT;
    } else if (kind == Kind.DELTA
        ? isLatest && overlapsTheLast(data)
        : isOfAnotherSender(data, isLatest)) {
      return Outcome.CONFLICT;
    } else if (isLatest) {
      return Outcome.NEW;
    } else if (kind == Kind.CUMULATIVE || Arrays.binarySearch(timesNs, data.timeNs()) >= 0) {
      return Outcome.OLD;
    } else if (kind != Kind.DELTA) {
      return Outcome.MISSED;
    }
    return data.timeNs() > timesNs[0] ? Outcome.NEW : Outcome.CONFLICT;
  }

  /** One sender's start time moves only when it restarts, and then to after its last data point. */
  private boolean isOfAnotherSender(DataPoint data, boolean isLatest) {
    boolean startsDiffer = data.hasValue() && data.startNs() != 0 && data.startNs() != startNs;
    boolean overlaps =
        isLatest && startNs != 0 && latestNs() - data.startNs() > MetricStream.SKEW_NS;
    return startsDiffer && (overlaps || isLatest != (data.startNs() > startNs));
  }

  private boolean overlapsTheLast(DataPoint delta) {
    return delta.hasValue()
        && delta.hasStart()
        && latestNs() - delta.startNs() > MetricStream.SKEW_NS;
  }

  private long latestNs() {
    return timesNs[timesNs.length - 1];
  }
}
