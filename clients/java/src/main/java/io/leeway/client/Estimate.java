package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;

/**
 * A guess at a query's value since its latest answer. It is usually within the query's bound of the
 * truth, but it promises nothing: act on answers, and use this to show what is happening now.
 *
 * @param labels the group's, for a query with {@code by}
 * @param atUs when it was made
 * @param answerUs the timestamp of the answer that it follows
 */
public record Estimate(
    String query,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> labels,
    long atUs,
    long answerUs,
    double value) {
  public Estimate {
    labels = labels == null ? Map.of() : labels;
  }
}
