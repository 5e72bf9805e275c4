package io.leeway.coordinator.answer;

import io.leeway.model.metric.Range;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one value at one instant: a query's, or that of one of its groups.
 *
 * @param range null if it is unavailable, or if it only sums up groups
 * @param allowedWidth what the bound allows a range like this one
 * @param reason null if and only if it is bounded
 * @param missingSources some of the missing members' ids
 * @param reported the aggregate over the members that are not missing, if some are and some are not
 * @param peak for a max, the highest value known to have been held since the last beat; for a min,
 *     the lowest
 * @param ranking for topk and bottomk, the leading members in order; otherwise empty
 * @param alert null unless the query is an alert
 */
public record Result(
    Status status,
    @Nullable Range range,
    double allowedWidth,
    int members,
    int missing,
    @Nullable Reason reason,
    List<String> missingSources,
    @Nullable Range reported,
    @Nullable Double peak,
    List<Ranked> ranking,
    @Nullable AlertState alert) {

  public static Result unavailable(Reason reason) {
    return withoutRange(Status.UNAVAILABLE, 0, 0, reason, List.of());
  }

  /** Bounded if every group is and unavailable if every group is, with the gravest reason. */
  static Result ofGroups(List<Result> groups) {
    if (groups.isEmpty()) {
      return unavailable(Reason.NO_MEMBERS);
    }
    Set<Status> statuses = groups.stream().map(Result::status).collect(Collectors.toSet());
    return withoutRange(
        statuses.size() == 1 ? groups.get(0).status() : Status.WIDENED,
        groups.stream().mapToInt(Result::members).sum(),
        groups.stream().mapToInt(Result::missing).sum(),
        groups.stream()
            .map(Result::reason)
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElse(null),
        groups.stream()
            .flatMap(group -> group.missingSources().stream())
            .limit(MissingMembers.MAX_NAMES)
            .toList());
  }

  static Result withoutRange(
      Status status, int members, int missing, @Nullable Reason reason, List<String> names) {
    return new Result(
        status, null, 0, members, missing, reason, names, null, null, List.of(), null);
  }

  public Result withAlert(AlertState state) {
    return new Result(
        status,
        range,
        allowedWidth,
        members,
        missing,
        reason,
        missingSources,
        reported,
        peak,
        ranking,
        state);
  }

  int doubts() {
    return missing + (status == Status.BOUNDED ? 0 : 1) + (alert == AlertState.UNKNOWN ? 1 : 0);
  }
}
