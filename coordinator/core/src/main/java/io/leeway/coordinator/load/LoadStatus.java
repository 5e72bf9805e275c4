package io.leeway.coordinator.load;

import java.util.Map;

/**
 * What operators are told of the cluster's load.
 *
 * @param headroomPercent the least of any active coordinator, at the last beat
 * @param isStrained whether that has been very little for several beats in a row
 * @param headroomPercentById each coordinator's, as far as this one hears them
 * @param shedByRank how many queries are shed
 */
public record LoadStatus(
    int headroomPercent,
    boolean isStrained,
    Map<String, Integer> headroomPercentById,
    Map<Rank, Integer> shedByRank) {
  public static final LoadStatus IDLE = new LoadStatus(100, false, Map.of(), Map.of());

  public int shed(Rank rank) {
    return shedByRank.getOrDefault(rank, 0);
  }

  public int shedInAll() {
    return shedByRank.values().stream().mapToInt(Integer::intValue).sum();
  }
}
