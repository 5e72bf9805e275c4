package io.leeway.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change of the fleet. It is made at the server's own phase of the step.
 *
 * @param labels those that a {@link Kind#RELABEL} sets
 */
public record Change(
    int step,
    @JsonProperty("change") Kind kind,
    String id,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> labels) {
  /** What happens to the server. */
  public enum Kind {
    /** The server starts for the first time, and has no key yet. */
    JOIN,
    /** Its agent begins a new run, with other labels. */
    RELABEL,
    /** Its agent says goodbye, and stops once that is confirmed. */
    LEAVE,
    /** Its agent stops without a word. */
    CRASH,
    /** An operator retires the server that has crashed. */
    RETIRE;

    @JsonValue
    public String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Change {
    if (kind == null || id == null || step < 0) {
      throw new IllegalArgumentException("a change needs \"change\", \"id\" and a step from 0 on");
    }
    labels = labels == null ? Map.of() : labels;
  }

  public Change(int step, Kind kind, String id) {
    this(step, kind, id, Map.of());
  }

  /** Returns whether a server can make this change after that one, or as its first. */
  boolean canFollow(@Nullable Change last) {
    if (last == null) {
      return kind != Kind.RETIRE;
    }
    return step > last.step
        && switch (last.kind) {
          case JOIN, RELABEL -> kind != Kind.JOIN && kind != Kind.RETIRE;
          case CRASH -> kind == Kind.RETIRE;
          case LEAVE, RETIRE -> false;
        };
  }
}
