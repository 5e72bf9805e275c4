package io.leeway.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The first of the sources that match a {@link Filter}, and how many match in all. */
public record SourcePage(int total, List<Source> sources) {
  /** An enrolled source. It is silent when its lease has run out. */
  public record Source(String id, String zone, Map<String, String> labels, boolean silent) {}

  /** Which sources to list: those of one zone or of all, and at most {@code limit} of them. */
  public record Filter(boolean silentOnly, @Nullable String zone, int limit) {}
}
