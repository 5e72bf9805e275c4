package io.leeway.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one coordinator sees it.
 *
 * @param healthy whether that coordinator is ready, and there are no problems
 * @param ready whether that coordinator is fit to serve clients
 * @param problem why it is not ready
 * @param problems redundancy that has been lost or cannot be seen, and keys that have expired
 * @param warnings redundancy that there never was, and keys that expire soon
 * @param sources at the last beat
 * @param joiningSources how many more there will be once the enrolments so far count
 * @param unenrolledSources how many of the silent are in the inventory and have not enrolled
 */
public record ClusterStatus(
    String coordinator,
    boolean healthy,
    boolean ready,
    @Nullable String problem,
    List<String> problems,
    List<String> warnings,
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
    @Nullable Load load,
    List<Coordinator> coordinators,
    List<Zone> zones,
    List<ProcessStatus> processes,
    List<OutOfRange> outOfRange,
    @Nullable List<Region> regions) {
  /**
   * A catalog member, a coordinator or a relay.
   *
   * @param role {@code catalog}, {@code coordinator} or {@code relay}
   * @param name a member's address, a coordinator's id, or a relay's {@code ZONE/ID}
   * @param state {@code up}, {@code standby}, {@code starting}, {@code unhealthy}, {@code down} or
   *     {@code unknown}
   * @param reason why it is not safe to restart
   * @param expiresUs by key: {@code authority}, {@code certificate} or {@code zone_key}
   */
  public record ProcessStatus(
      String role,
      String name,
      @Nullable String zone,
      String state,
      boolean safeToRestart,
      @Nullable String reason,
      Map<String, Long> expiresUs) {}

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
   * @param suspendedQueries how many are registered, but not served for lack of memory or time
   */
  public record QueryMemory(
      long capacityBytes, long usedBytes, long tokenLimitBytes, int suspendedQueries) {}

  /**
   * How much time the coordinators have left, and what they give up for lack of it.
   *
   * @param headroomPercent the least that any active coordinator had at the last beat
   */
  public record Load(int headroomPercent, Shed shed, List<Budget> budgets) {}

  /**
   * How many queries of each rank are shed.
   *
   * @param critical alerts, and the queries of controller tokens
   */
  public record Shed(int questions, int unwatched, int watched, int critical) {}

  /**
   * The use of one limit on queries.
   *
   * @param token for a limit of each token, the one that uses most; otherwise empty
   * @param server for a limit of each agent, the one that uses most; otherwise empty
   */
  public record Budget(String name, String token, String server, long used, long limit) {
    /** An older coordinator names no server. */
    public Budget {
      server = Objects.requireNonNullElse(server, "");
    }
  }

  /** A coordinator, with the number of zones and of sources that it owns. */
  public record Coordinator(
      String id,
      String http,
      boolean active,
      boolean draining,
      boolean reachable,
      int zones,
      int sources,
      @Nullable Integer headroomPercent) {}

  /**
   * A region of a fleet that has several.
   *
   * @param coordinators those that are next to one of its zones
   * @param lacks what it would need in order to answer its own queries if it were cut off
   */
  public record Region(String name, int zones, List<String> coordinators, List<String> lacks) {}

  /** A zone, with its number of sources and how many of them are silent. */
  public record Zone(String name, @Nullable String owner, int sources, int silent) {}
}
