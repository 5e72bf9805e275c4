package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A spike, told at once by the source that saw it: at some instant from {@code fromUs} to {@code
 * untilUs} a max was at least {@code lo}, or a min at most {@code hi}. It is certain, but it is not
 * an answer and has no place in the answers' order.
 *
 * @param labels the group's, for a query with {@code by}
 * @param alert for an alert, which is told only of spikes that make it fire
 * @param revision that of the query which it is about. Older coordinators give none
 */
public record Notice(
    String query,
    String source,
    long fromUs,
    long untilUs,
    @Nullable Double lo,
    @Nullable Double hi,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> labels,
    @Nullable Alert alert,
    @Nullable Long revision) {

  public Notice {
    labels = labels == null ? Map.of() : labels;
  }
}
