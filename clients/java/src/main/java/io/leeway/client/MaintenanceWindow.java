package io.leeway.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some sources that count in no query for a time.
 *
 * @param untilUs the Unix microsecond from which they count again
 * @param owner the token that started it, or empty for an administrator
 */
public record MaintenanceWindow(String name, List<String> sources, long untilUs, String owner) {
  /** Which sources to take out: those with these ids, and those that the selector picks now. */
  public record Scope(List<String> sources, @Nullable String selector) {
    public static Scope ofIds(String... sources) {
      return new Scope(List.of(sources), null);
    }

    /** Such as <code>{site="ams-3", rack="r7"}</code>. */
    public static Scope ofSelector(String selector) {
      return new Scope(List.of(), selector);
    }
  }
}
