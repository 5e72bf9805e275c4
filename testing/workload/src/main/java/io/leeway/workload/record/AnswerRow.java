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
 * @param headcount given in a workload of gauges, unless the system under test has none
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
    @Nullable Headcount headcount,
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
  }

  public AnswerRow {
    lo = unlessOpen(lo);
    hi = unlessOpen(hi);
  }

  /** Makes a row with only the fields of the common format. */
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
    this(client, query, revision, receivedUs, status, timestampUs, lo, hi, reported, null, null);
  }

  /** Makes the row of an answer. Only a workload of series keeps the details. */
  public static AnswerRow of(
      int client,
      String query,
      @Nullable Long revision,
      long receivedUs,
      @Nullable Long timestampUs,
      AnswerDetails details,
      boolean keepsDetails) {
    Headcount headcount = keepsDetails ? null : details.headcount();
    return new AnswerRow(
        client,
        query,
        revision,
        receivedUs,
        details.status(),
        timestampUs,
        details.lo(),
        details.hi(),
        headcount == null ? null : headcount.inCommonFormat(),
        headcount,
        keepsDetails ? details : null);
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
