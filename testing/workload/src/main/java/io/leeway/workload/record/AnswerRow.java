package io.leeway.workload.record;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An answer as a client received it. An unavailable one may have no timestamp. */
public record AnswerRow(
    int client,
    String query,
    @Nullable Long revision,
    long receivedUs,
    Status status,
    @Nullable Long timestampUs,
    @Nullable Double lo,
    @Nullable Double hi) {

  public enum Status {
    BOUNDED,
    WIDENED,
    UNAVAILABLE;

    @JsonValue
    public String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
