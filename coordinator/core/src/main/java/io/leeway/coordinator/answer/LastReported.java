package io.leeway.coordinator.answer;

import io.leeway.link.evidence.LastValue;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a term's missing members last reported. It is added up only if it is asked for. */
public final class LastReported {
  public static final LastReported NONE =
      new LastReported(() -> new Total(KeyedSummary.EMPTY, 0, List.of()), ByServer.NONE);

  /** Gives the last values of single servers. */
  public interface ByServer {
    ByServer NONE = (zone, server) -> null;

    /** Returns null unless the server is known to have given no other value by the instant. */
    @Nullable LastValue valueOf(Zone zone, String server);
  }

  /** Some servers of one zone, by their positions in the roster of the instant. */
  public record InZone(int zone, Positions sources) {}

  /** The parts of a result, which are described by its methods of the same names. */
  public record Total(KeyedSummary values, int pending, List<InZone> withoutReport) {}

  private final Supplier<Total> addUp;
  private final ByServer byServer;
  private @Nullable Total total;

  public LastReported(Supplier<Total> addUp, ByServer byServer) {
    this.addUp = addUp;
    this.byServer = byServer;
  }

  /**
   * Returns the last reports combined, in the cells of the term's summary. A silent zone goes by
   * its last tally. Each cell counts the missing servers that had its key.
   */
  public KeyedSummary values() {
    return total().values();
  }

  /** Returns how many of the missing may have a last report that has yet to arrive. */
  public int pending() {
    return total().pending();
  }

  /** Returns those of the missing that have no last report, and may have had values. */
  public List<InZone> withoutReport() {
    return total().withoutReport();
  }

  public ByServer byServer() {
    return byServer;
  }

  /** Returns the same reports, with their combined values changed. */
  public LastReported map(UnaryOperator<KeyedSummary> change) {
    return this == NONE
        ? NONE
        : new LastReported(
            () -> new Total(change.apply(values()), pending(), withoutReport()), byServer);
  }

  private Total total() {
    if (total == null) {
      total = addUp.get();
    }
    return total;
  }
}
