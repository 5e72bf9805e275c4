package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The times at which answers changed their status, reason or verdict, oldest first.
 *
 * @param cut whether the span may have earlier ones
 * @param gaps the spans in which none of the queries has a record, as in an outage
 * @param unanswered the coordinators that did not give all of their history
 */
public record Transitions(
    List<Transition> transitions, boolean cut, List<History.Gap> gaps, List<String> unanswered) {
  public Transitions {
    gaps = Objects.requireNonNullElse(gaps, List.of());
  }

  /**
   * The state that a query's answers took on at an instant. Each list has its first ten.
   *
   * @param coordinator the one that saw it
   * @param groups those that are not bounded or not clear, of which there are {@code groupCount}
   * @param skipped how many changes before it were left out, to limit their rate
   */
  public record Transition(
      String query,
      long timestampUs,
      long revision,
      String coordinator,
      Answer.Status status,
      @Nullable String reason,
      @Nullable Basis actOn,
      @Nullable Alert alert,
      int members,
      int missing,
      @JsonInclude(Include.NON_EMPTY) List<String> missingSources,
      @JsonInclude(Include.NON_EMPTY) List<String> missingZones,
      @JsonInclude(Include.NON_EMPTY) List<GroupState> groups,
      @JsonInclude(Include.NON_DEFAULT) int groupCount,
      @JsonInclude(Include.NON_DEFAULT) int skipped) {
    public Transition {
      missingSources = Objects.requireNonNullElse(missingSources, List.of());
      missingZones = Objects.requireNonNullElse(missingZones, List.of());
      groups = Objects.requireNonNullElse(groups, List.of());
    }
  }

  /** A group that is not bounded or not clear. */
  public record GroupState(
      Map<String, String> labels,
      Answer.Status status,
      @Nullable String reason,
      @Nullable Basis actOn,
      @Nullable Alert alert) {}
}
