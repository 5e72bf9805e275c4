package io.leeway.relay.expression;

import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.wire.Versions;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What one run of an agent has reported of its server expressions. It outlasts sessions. */
public final class AgentExpressions {
  private final ReadingsDecoder decoder = new ReadingsDecoder();

  private final TokenChanges tokenChanges = new TokenChanges();
  private final int version;
  private Readings latest = Readings.NONE;
  private long nextOrderAtUs = Long.MIN_VALUE;
  private long nextPromotionAtUs = Long.MIN_VALUE;

  /** The tokens that it is not asked for, since its reports did not fit with their expressions. */
  private final IntSet withheldTokens = new IntArraySet();

  /** About how much memory the largest of those reports would have taken. */
  private int refusedBytes;

  private long restoreAtUs;

  /** Takes the protocol version of the agent. */
  public AgentExpressions(int version) {
    this.version = version;
  }

  public int version() {
    return version;
  }

  boolean takesPieces() {
    return version >= Versions.OLDEST_AGENT_WITH_PIECES;
  }

  /** Whether a later report has made this one unreadable. */
  public boolean isOutdated(Report report) {
    EncodedReadings encoded = report.expressions();
    return encoded != null && decoder.isOutdated(encoded);
  }

  /** Returns a report's readings, or null if they use names from a report that was lost. */
  public @Nullable Readings accept(Report report) {
    EncodedReadings encoded = report.expressions();
    Readings readings = encoded == null ? Readings.NONE : decoder.accept(encoded);
    if (encoded != null && readings != null && !withheldTokens.isEmpty()) {
      readings.markCutShort();
    }
    if (encoded != null && readings != null && !takesPieces()) {
      readings.markWithoutPieces();
    }
    latest = readings == null ? latest : readings;
    return encoded == null && !takesPieces() ? Readings.NONE_WITHOUT_PIECES : readings;
  }

  /** Forgets all that it keeps, and returns what stands for a report that there is no room for. */
  public Readings refuse() {
    decoder.forget();
    latest = Readings.NO_ROOM;
    return latest;
  }

  /** Forgets the dictionaries and the last readings. */
  public void forget() {
    decoder.forget();
    latest = Readings.NONE;
  }

  /**
   * Asks for every token's expressions again, if there is room for so many more bytes, or it is
   * time to try.
   */
  public void restoreIf(IntPredicate hasRoom, long nowUs) {
    if (refusedBytes > 0 && (nowUs >= restoreAtUs || hasRoom.test(refusedBytes))) {
      withheldTokens.clear();
      refusedBytes = 0;
    }
  }

  void withhold(int token, EncodedReadings refused, long nowUs) {
    restoreAtUs = nowUs + ReportTimes.WITHHELD_US;
    withheldTokens.add(token);
    refusedBytes = Math.max(refusedBytes, refused.footprint());
  }

  TokenChanges tokenChanges() {
    return tokenChanges;
  }

  IntSet withheldTokens() {
    return withheldTokens;
  }

  public Readings latest() {
    return latest;
  }

  /** The ids of the expressions in its last report. */
  long[] held() {
    return latest.expressions();
  }

  /** The same, given that report. One that was refused names them if it begins a dictionary. */
  long[] heldAfter(Report report) {
    EncodedReadings encoded = report.expressions();
    return latest == Readings.NO_ROOM && encoded != null && encoded.expressions().first() == 0
        ? ReadingsDecoder.idsOf(encoded.expressions().names())
        : held();
  }

  /** Orders are spaced, because a report may have crossed the last one, or be one of a flood. */
  boolean mayBeOrdered(long nowUs) {
    return nowUs >= nextOrderAtUs;
  }

  /** Promotions are spaced by themselves, so that a stream of new questions cannot put them off. */
  boolean takeTurnToPromote(long nowUs) {
    if (nowUs < nextPromotionAtUs) {
      return false;
    }
    nextPromotionAtUs = nowUs + ReportTimes.EXPRESSION_ORDER_US;
    return true;
  }

  void onOrdered(long nowUs) {
    nextOrderAtUs = nowUs + ReportTimes.EXPRESSION_ORDER_US;
  }
}
