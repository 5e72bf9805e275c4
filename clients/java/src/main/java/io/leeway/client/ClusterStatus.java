package io.leeway.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one coordinator sees it.
 *
 * @param problem why that coordinator is not healthy
 * @param sources at the last beat
 * @param joiningSources how many more there will be once the enrolments so far count
 * @param unenrolledSources how many of the silent are in the inventory and have not enrolled
 */
public record ClusterStatus(
    String coordinator,
    boolean healthy,
    @Nullable String problem,
    long nowUs,
    int sources,
    int silentSources,
    int joiningSources,
    int unenrolledSources,
    int sourcesInMaintenance,
    @Nullable Retirements retirements,
    int queries,
    AnswerCounts answers,
    @Nullable QueryMemory queryMemory,
    List<Coordinator> coordinators,
    List<Zone> zones,
    List<OutOfRange> outOfRange) {
  /** How many sources were last heard outside a metric's declared range, and the ids of a few. */
  public record OutOfRange(String metric, int sources, List<String> examples) {}

  /**
   * Automatic retirement.
   *
   * @param unconfirmed how many sources it has taken that count against its limits
   * @param heldBack how many more it would take but for those limits
   */
  public record Retirements(int unconfirmed, int heldBack) {}

  /** How many queries' latest answers have each status. */
  public record AnswerCounts(int bounded, int widened, int unavailable) {}

  /**
   * The heap that each coordinator sets aside for queries.
   *
   * @param tokenLimitBytes what the queries of one token may take, unless it is an administrator's
   * @param suspendedQueries how many are registered, but not served for lack of room
   */
  public record QueryMemory(
      long capacityBytes, long usedBytes, long tokenLimitBytes, int suspendedQueries) {}

  /** A coordinator, with the number of zones and of sources that it owns. */
  public record Coordinator(
      String id,
      String http,
      boolean active,
      boolean draining,
      boolean reachable,
      int zones,
      int sources) {}

  /** A zone, with its number of sources and how many of them are silent. */
  public record Zone(String name, @Nullable String owner, int sources, int silent) {}
}
