package io.leeway.server.store;

import io.leeway.server.store.CheckedFile.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** A file of one record, which is replaced whole. */
public record SmallFile(Path path) {
  /** Returns null if the file is missing, damaged or of another version. */
  public @Nullable ByteBuffer read() throws IOException {
    if (!Files.exists(path)) {
      return null;
    }
    CheckedFile file = CheckedFile.open(path);
    try {
      return file.isOfThisVersion() ? file.read(new Place(Long.BYTES, (int) file.size())) : null;
    } finally {
      file.close();
    }
  }

  /** After a crash the file has these contents, or those that it had. */
  public void write(byte[] contents) throws IOException {
    Path draft = draft();
    Files.deleteIfExists(draft);
    CheckedFile file = CheckedFile.create(draft);
    try {
      file.add(contents);
      file.flush();
      file.sync();
      file.moveTo(path);
    } finally {
      file.close();
    }
  }

  /** Removes the file, but keeps its room on a full disk for the next write. */
  public void withdraw() throws IOException {
    try {
      Files.move(path, draft(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(path);
    }
  }

  private Path draft() {
    return path.resolveSibling(path.getFileName() + ".tmp");
  }
}
