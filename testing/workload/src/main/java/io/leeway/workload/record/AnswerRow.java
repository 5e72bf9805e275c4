package io.leeway.workload.record;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.ALWAYS;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An answer as a client received it. An unavailable one may have no timestamp. An open end of an
 * interval is written as null.
 *
 * @param details given in a workload of series
 */
public record AnswerRow(
    int client,
    String query,
    @Nullable Long revision,
    long receivedUs,
    Status status,
    @Nullable Long timestampUs,
    @JsonInclude(ALWAYS) @Nullable Double lo,
    @JsonInclude(ALWAYS) @Nullable Double hi,
    @Nullable Reported reported,
    @Nullable AnswerDetails details) {
  /** The aggregate over the members that reported, and the ids of all the others. */
  public record Reported(
      @JsonInclude(ALWAYS) @Nullable Double lo,
      @JsonInclude(ALWAYS) @Nullable Double hi,
      List<String> missing) {
    public Reported {
      lo = unlessOpen(lo);
      hi = unlessOpen(hi);
    }

    /** Null unless the answer names all of its missing members. */
    public static @Nullable Reported of(double lo, double hi, int missing, List<String> named) {
      return named.size() == missing ? new Reported(lo, hi, named) : null;
    }
  }

  public AnswerRow {
    lo = unlessOpen(lo);
    hi = unlessOpen(hi);
  }

  /** Of a query about a gauge. */
  public AnswerRow(
      int client,
      String query,
      @Nullable Long revision,
      long receivedUs,
      Status status,
      @Nullable Long timestampUs,
      @Nullable Double lo,
      @Nullable Double hi,
      @Nullable Reported reported) {
    this(client, query, revision, receivedUs, status, timestampUs, lo, hi, reported, null);
  }

  static @Nullable Double unlessOpen(@Nullable Double end) {
    return end == null || end.isInfinite() ? null : end;
  }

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
