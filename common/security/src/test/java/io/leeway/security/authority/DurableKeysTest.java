package io.leeway.security.authority;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.security.Access;
import io.leeway.security.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * No power is cut here. The JVM's flight recorder shows what was synced and in which order: a file
 * while it is still a draft, and then the folder in which it was renamed.
 */
class DurableKeysTest {
  @TempDir Path dir;

  private interface Work {
    void run() throws IOException;
  }

  @Test
  void aNewClustersKeyAndTokensAreSyncedWithTheFoldersMadeForThem() throws IOException {
    assertThat(syncedBy(this::found))
        .containsExactly(
            "",
            "keys",
            "keys", // The folders keys, catalog and coordinator.
            "keys/coordinator/DRAFT",
            "keys/coordinator", // The tokens.
            "keys/DRAFT",
            "keys", // The administrator's token.
            "keys/DRAFT",
            "keys"); // The authority's key.
  }

  @Test
  void soIsANewZonesKey() throws IOException {
    Authority authority = found();

    assertThat(syncedBy(() -> authority.issueRelay("ams", List.of())))
        .containsExactly("keys", "keys/relays", "keys/relays/ams/DRAFT", "keys/relays/ams");
  }

  @Test
  void soAreRotationsAndChangesToTheTokens() throws IOException {
    Authority authority = found();
    authority.issueRelay("ams", List.of());

    assertThat(syncedBy(() -> authority.rotateCertificates(Rotation.ADD)))
        .containsExactly("keys/DRAFT", "keys");
    assertThat(syncedBy(() -> authority.rotateZone("ams", Rotation.ADD)))
        .containsExactly("keys/relays/ams/DRAFT", "keys/relays/ams");
    assertThat(syncedBy(() -> authority.issueToken(new Tokens.Holder("ops", Access.READ))))
        .containsExactly("keys/coordinator/DRAFT", "keys/coordinator");
    assertThat(syncedBy(() -> authority.revokeToken("ops")))
        .containsExactly("keys/coordinator/DRAFT", "keys/coordinator");
  }

  private Authority found() throws IOException {
    return Authority.initialise(new KeyFolder(dir.resolve("keys")), List.of("127.0.0.1"));
  }

  private List<String> syncedBy(Work work) throws IOException {
    Path events = dir.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.run();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(dir))
        .map(path -> dir.relativize(path).toString().replaceAll("\\.leeway-.*", "DRAFT"))
        .toList();
  }
}
