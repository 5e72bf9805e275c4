package io.leeway.model.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A relay knows a member's labels by their fingerprint alone. */
class ForgedFingerprintTest {
  private static final int TRIES = 300_000;

  @Test
  void aShortSearchFindsNoOtherLabelsWithTheSameFingerprint() {
    long fingerprints =
        new Random(1)
            .longs()
            .distinct()
            .limit(TRIES)
            .mapToObj(team -> Map.of("team", Long.toHexString(team)))
            .map(labels -> new Member("a", new TreeMap<>(labels)).fingerprint())
            .distinct()
            .count();

    assertThat(fingerprints).isEqualTo(TRIES);
  }
}
