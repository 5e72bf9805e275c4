package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a query's value at one instant. Unless the answer is unavailable, the true value
 * at {@code timestampUs} lies between {@code lo} and {@code hi}. A query with {@code by} has these
 * for each of its groups instead.
 *
 * @param revision the revision of the query whose bound the status refers to
 * @param expiresUs when the answer stops being current, by the coordinators' clocks
 * @param allowedWidth the widest interval that would count as bounded
 * @param withinBound whether {@code lo} to {@code hi} meets the bound, with members missing or not
 * @param actOn the interval that a controller may act on, if any: see {@link #usable}
 * @param members how many sources count in it
 * @param missing how many of them gave no evidence for this instant
 * @param excluded how many more it selects that are in maintenance
 * @param partial how many of the members are new, and count with windows that have not filled
 * @param fillingUntilUs if the missing members only wait for their windows, by when those will have
 *     filled; otherwise 0
 * @param reason why the answer is not bounded
 * @param missingSources the ids of up to 100 missing members
 * @param reported the interval over the members that did report, if some are missing
 * @param peak for max and min, the most extreme value seen since the previous answer
 * @param bucket for a histogram's quantile, the edges between which the real quantile lies
 * @param ranking for topk and bottomk, the leading members in order
 * @param alert for an alert, whether it is firing: with groups, whether any is
 * @param alertOn the interval that decided a firing or clear alert
 * @param groups for a query with {@code by}; the answer is bounded only if all of them are
 * @param unheardZones up to 100 zones that were not heard, and may have new members that it lacks
 * @param window what a window over answers lacks, if the query has one
 * @param late whether a member reported only after its lease had run out, whatever the reason says
 */
public record Answer(
    String query,
    long revision,
    Status status,
    long timestampUs,
    long expiresUs,
    @Nullable Double lo,
    @Nullable Double hi,
    @Nullable Double allowedWidth,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withinBound,
    @Nullable Basis actOn,
    int members,
    int missing,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int excluded,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int partial,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long fillingUntilUs,
    @Nullable String reason,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> missingSources,
    @Nullable Interval reported,
    @Nullable Double peak,
    @Nullable Interval bucket,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Ranked> ranking,
    @Nullable Alert alert,
    @Nullable Basis alertOn,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Group> groups,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unheardZones,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean late,
    @Nullable Window window)
    implements Result {

  /** The reason given for an answer that expired before a newer one came. */
  public static final String EXPIRED = "expired";

  private static final String CATALOG_UNCONFIRMED = "catalog_unconfirmed";

  /** From the least that an answer can say to the most. */
  public enum Status {
    /** Nothing is known. */
    UNAVAILABLE,
    /** The interval holds the true value, but it is not as narrow or as complete as asked. */
    WIDENED,
    /** The interval holds the true value, and is no wider than asked. */
    BOUNDED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Answer {
    missingSources = missingSources == null ? List.of() : List.copyOf(missingSources);
    ranking = ranking == null ? List.of() : List.copyOf(ranking);
    groups = groups == null ? List.of() : List.copyOf(groups);
    unheardZones = unheardZones == null ? List.of() : List.copyOf(unheardZones);
  }

  /**
   * Counts its missing members, unheard zones, unbounded groups and unknown alerts. A later answer
   * for the same instant may settle some of it.
   */
  int unknowns() {
    return missing
        + unheardZones.size()
        + unknownsOf(this)
        + groups.stream().mapToInt(Answer::unknownsOf).sum();
  }

  private static int unknownsOf(Result result) {
    return (result.status() == Status.BOUNDED ? 0 : 1)
        + (result.withinBound() ? 0 : 1)
        + (result.actOn() == null ? 1 : 0)
        + (result.alert() == Alert.UNKNOWN ? 1 : 0)
        + (CATALOG_UNCONFIRMED.equals(result.reason()) ? 1 : 0);
  }

  Answer expiredAt(long instantUs) {
    return new Answer(
        query,
        revision,
        Status.UNAVAILABLE,
        instantUs,
        expiresUs,
        null,
        null,
        null,
        false,
        null,
        members,
        missing,
        excluded,
        partial,
        0,
        EXPIRED,
        missingSources,
        null,
        null,
        null,
        List.of(),
        alert == null ? null : Alert.UNKNOWN,
        null,
        List.of(),
        unheardZones,
        late,
        null);
  }
}
