package io.leeway.daemon.input;

import java.util.Set;
import java.util.function.Supplier;

/**
 * Chooses the format in which a page is asked for. Many exporters say only in OpenMetrics when each
 * counter was created, but some rename metrics there, and queries would then find no series. So a
 * page with counters is tried once in OpenMetrics, which it keeps if that adds {@code _created} and
 * loses no name.
 */
final class FormatChoice {
  private static final String CREATED = "_created";

  private enum State {
    UNTRIED,
    ON_TRIAL,
    TEXT,
    OPEN_METRICS
  }

  private final boolean asksForUtf8Names;
  private State state = State.UNTRIED;
  private Set<String> namesInText = Set.of();

  FormatChoice(boolean asksForUtf8Names) {
    this.asksForUtf8Names = asksForUtf8Names;
  }

  /** Returns the {@code Accept} header of the next read. */
  String accept() {
    if (state == State.UNTRIED || state == State.TEXT) {
      return asksForUtf8Names ? HttpPage.UTF8_NAMES : HttpPage.CLASSIC_NAMES;
    }
    String escaping = asksForUtf8Names ? ";escaping=allow-utf-8" : "";
    return "application/openmetrics-text;version=1.0.0%s,text/plain;version=0.0.4%s;q=0.5,*/*;q=0.1"
        .formatted(escaping, escaping);
  }

  boolean isOnTrial() {
    return state == State.ON_TRIAL;
  }

  /** Takes the names of a page, and returns false if it must be read again as text. */
  boolean onPage(Supplier<Set<String>> page, boolean hasCounters, boolean isOpenMetrics) {
    if (state == State.UNTRIED && hasCounters) {
      Set<String> names = page.get();
      state = hasCreations(names) ? State.TEXT : State.ON_TRIAL;
      namesInText = state == State.ON_TRIAL ? names : Set.of();
    } else if (state == State.ON_TRIAL) {
      Set<String> names = page.get();
      boolean keepsNames = !isOpenMetrics || names.containsAll(namesInText);
      state = isOpenMetrics && keepsNames && hasCreations(names) ? State.OPEN_METRICS : State.TEXT;
      namesInText = Set.of();
      return keepsNames;
    }
    return true;
  }

  /** An exporter that fails may come back as another version, so it is tried anew. */
  void onFailure() {
    state = state == State.ON_TRIAL ? State.TEXT : State.UNTRIED;
  }

  private static boolean hasCreations(Set<String> names) {
    return names.stream()
        .filter(name -> name.endsWith(CREATED))
        .map(name -> name.substring(0, name.length() - CREATED.length()))
        .anyMatch(bare -> names.contains(bare + "_total") || names.contains(bare + "_count"));
  }
}
