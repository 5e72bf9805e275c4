package io.leeway.model.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.protocol.time.AnswerTimes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/**
 * The hidden query whose answers are a window's steps. All the windows that read the same steps
 * have one id, whatever their functions, lengths and bounds.
 */
public record StepSource(String id, Expression expression, Tolerance tolerance) {
  /** Begins each such id. */
  public static final String PREFIX = "steps-of:";

  /** Its steps are probed until they are exact, so this only matters when a probe fails. */
  private static final Bound BOUND = new Bound(0, 0.02);

  private static final int BYTES_OF_ID = 16;

  /** Takes the tolerance of the query that has the window. */
  public static StepSource of(Lookup.Window window, Tolerance tolerance) {
    Expression inner = window.inner();
    String subject = window.name().isEmpty() ? inner + " " + tolerance : "as " + window.name();
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256")
              .digest((subject + inner.schema().manner().clause()).getBytes(UTF_8));
      return new StepSource(
          PREFIX + HexFormat.of().formatHex(hash, 0, BYTES_OF_ID), inner, tolerance);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Returns the sources of a query's windows, and of those that are nested in them. */
  public static List<StepSource> allOf(Query query) {
    List<Lookup> lookups = query.expression().lookups();
    return lookups.isEmpty()
        ? List.of()
        : Lookup.windowsWithin(lookups).map(it -> of(it, query.tolerance())).distinct().toList();
  }

  /**
   * Returns what a query's window has in common with those whose steps it goes on from. That is its
   * name, or else the id that it has while the query does not use its fallback.
   */
  public static String familyOf(Lookup.Window window, Query reader) {
    if (!window.name().isEmpty()) {
      return window.inner().schema().manner().allowsPartialWindows() + " as " + window.name();
    }
    String id = of(window, reader.tolerance()).id();
    if (!reader.usesFallback()) {
      return id;
    }
    List<String> used = idsLike(window, reader);
    List<String> written = idsLike(window, reader.asWritten());
    return used.size() == written.size() ? written.get(used.indexOf(id)) : id;
  }

  private static List<String> idsLike(Lookup.Window window, Query reader) {
    return Lookup.windowsWithin(reader.expression().lookups())
        .filter(one -> one.name().isEmpty() && one.stepUs() == window.stepUs())
        .map(one -> of(one, reader.tolerance()).id())
        .distinct()
        .toList();
  }

  public static boolean isId(String id) {
    return id.startsWith(PREFIX) && id.length() == PREFIX.length() + 2 * BYTES_OF_ID;
  }

  /** Returns how long an expression may go without a value once it has been registered. */
  public static long warmUpUs(Expression expression) {
    long warmUpUs = expression.reachUs() + AnswerTimes.FIRST_REPORTS_US;
    for (Lookup lookup : expression.lookups()) {
      if (lookup instanceof Lookup.Window window) {
        warmUpUs = Math.max(warmUpUs, warmUpUs(window.inner()) + window.stepUs());
      }
    }
    return warmUpUs;
  }

  public Query query() {
    return new Query(expression, null, BOUND, tolerance, Query.EVERY_BEAT, true);
  }
}
