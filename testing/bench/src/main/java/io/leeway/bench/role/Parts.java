package io.leeway.bench.role;

import io.leeway.workload.files.Folders;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A folder of parts of a record. Each part is a folder of its own, named for the role that wrote it
 * and holding some of a record's files. Parts from many machines may be copied anywhere beneath.
 */
public record Parts(Path folder) {
  /** The writers of parts. */
  public enum Role {
    FLEET("fleet-"),
    CLIENTS("clients-"),
    METER("meter-"),
    FAULTS("faults-");

    private final String prefix;

    Role(String prefix) {
      this.prefix = prefix;
    }
  }

  public RecordFolder create(Role role, String name) throws IOException {
    return RecordFolder.create(folder.resolve(role.prefix + name));
  }

  /** Deletes the parts, and nothing else in the folder. */
  public void remove() throws IOException {
    for (Role role : Role.values()) {
      for (RecordFolder part : find(role)) {
        Folders.delete(part.path());
      }
    }
  }

  List<RecordFolder> find(Role role) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths
          .filter(path -> Files.isDirectory(path) && !path.equals(folder))
          .filter(path -> path.getFileName().toString().startsWith(role.prefix))
          .sorted()
          .map(RecordFolder::new)
          .toList();
    }
  }
}
