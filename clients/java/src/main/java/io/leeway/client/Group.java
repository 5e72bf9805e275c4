package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The members that share these values of the labels in a query's {@code by}. The other fields mean
 * what they do in an {@link Answer}, whose instant they speak of.
 */
public record Group(
    Map<String, String> labels,
    Answer.Status status,
    @Nullable Double lo,
    @Nullable Double hi,
    @Nullable Double allowedWidth,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withinBound,
    @Nullable Basis actOn,
    int members,
    int missing,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int excluded,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int partial,
    @Nullable String reason,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> missingSources,
    @Nullable Interval reported,
    @Nullable Double peak,
    @Nullable Interval bucket,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Ranked> ranking,
    @Nullable Alert alert,
    @Nullable Basis alertOn)
    implements Result {

  public Group {
    missingSources = missingSources == null ? List.of() : List.copyOf(missingSources);
    ranking = ranking == null ? List.of() : List.copyOf(ranking);
  }
}
