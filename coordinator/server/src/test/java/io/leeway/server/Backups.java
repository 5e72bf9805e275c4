package io.leeway.server;

import static java.util.stream.Collectors.joining;

import java.util.stream.IntStream;

/** Backups of fleets that never ran. */
final class Backups {
  private Backups() {}

  /** One zone named {@code idle}, whose sources have the label {@code site="idle"}. */
  static String ofIdleSources(int sources) {
    String members =
        IntStream.range(0, sources)
            .mapToObj("{\"id\": \"idle-%d\", \"labels\": {\"site\": \"idle\"}}"::formatted)
            .collect(joining(","));
    return """
        {"format": 2, "revision": 1, "settings": {"lease_ms": 2000, "retire_after_ms": 0},
         "metrics": [], "queries": [], "zones": [{"name": "idle", "sources": [%s]}]}
        """
        .formatted(members);
  }
}
