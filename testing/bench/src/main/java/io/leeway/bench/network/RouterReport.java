package io.leeway.bench.network;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;

/** What the router carried in a run, and how accurately. */
public record RouterReport(double cpuS, List<Direction> directions) {
  /** One direction of a link. */
  public record Direction(String from, String to, Packets packets) {}

  /**
   * Counts of packets.
   *
   * @param lost dropped at random, as the link's loss asks
   * @param cut dropped because a region was cut off
   * @param overflowed dropped because the router had no room for them
   * @param late delivered more than 2 ms after they were due
   */
  public record Packets(
      long delivered,
      long lost,
      long cut,
      long overflowed,
      long late,
      long worstLatenessUs,
      long largestBytes) {}

  public String summary() {
    return ("The links delivered %,d packets in %.1f s of processor time: %,d were over 2 ms late"
            + " (at worst %.1f ms), %,d more were lost at random and %,d overflowed")
        .formatted(
            over(Packets::delivered).getSum(),
            cpuS,
            over(Packets::late).getSum(),
            Math.max(0, over(Packets::worstLatenessUs).getMax()) / 1e3,
            over(Packets::lost).getSum(),
            over(Packets::overflowed).getSum());
  }

  private LongSummaryStatistics over(ToLongFunction<Packets> counter) {
    return directions.stream().map(Direction::packets).mapToLong(counter).summaryStatistics();
  }
}
