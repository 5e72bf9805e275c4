package io.leeway.protocol.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeFilesTest {
  @TempDir Path folder;
  private Path file;
  private UserPrincipal service;

  @BeforeEach
  void giveAFileToAService() throws IOException {
    assumeTrue(Files.getOwner(folder).getName().equals("root"), "only root can give a file away");
    service =
        folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
    file = Files.setOwner(Files.writeString(folder.resolve("tokens"), "old"), service);
  }

  @Test
  void aServiceCanStillReadAFileThatRootHasReplaced() throws IOException {
    Files.setOwner(folder, service);
    WholeFiles.writeDurably(file, "new");
    assertThat(file).hasContent("new");
    assertThat(Files.getOwner(file)).isEqualTo(service);
  }

  @Test
  void aFileThatWasPlantedInAnothersFolderIsTakenFromItsOwner() throws IOException {
    WholeFiles.writeDurably(file, "new");
    assertThat(Files.getOwner(file).getName()).isEqualTo("root");
  }
}
