package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Records in a folder which ensemble runs on it.
 *
 * <p>A copy that runs elsewhere keeps its catalog's id and gains epochs. If it came back, it would
 * seem to have the longest history, and the other members would take that. So a folder that last
 * ran elsewhere is misplaced, and its member does not vote. An ensemble of one has no other copy to
 * erase, so it takes any lone member's folder. One of a larger ensemble may lack writes.
 */
final class FolderOwner {
  private FolderOwner() {}

  /** Returns the record, which lies beside the log so that it is copied with it. */
  static Path fileOf(MemberConfig config) {
    return config.dataDir().resolve("version-2").resolve("members").toAbsolutePath();
  }

  /** Records the ensemble as the folder's owner, or returns false if the folder is misplaced. */
  static boolean claim(MemberConfig config, boolean hasHistory) throws IOException {
    Path file = fileOf(config);
    List<String> members = config.members().stream().map(Addresses::format).toList();
    if (Files.exists(file)) {
      List<String> recorded = Files.readAllLines(file, ISO_8859_1);
      if (recorded.equals(members)) {
        return true;
      } else if (hasHistory && !isSameEnsemble(recorded, members)) {
        return false;
      }
    }
    WholeFiles.writeDurably(file, String.join("\n", members) + "\n");
    return true;
  }

  /** An ensemble stays the same while fewer than half of its members move at a time. */
  private static boolean isSameEnsemble(List<String> recorded, List<String> members) {
    long kept = members.stream().filter(recorded::contains).count();
    return recorded.size() == members.size() && (members.size() == 1 || kept > members.size() / 2);
  }
}
