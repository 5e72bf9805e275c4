package io.leeway.daemon.input;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Follows Linux's count of the datagrams that it dropped at a port. Elsewhere it finds none. */
final class UdpDrops {
  private static final List<Path> TABLES =
      Stream.of("/proc/net/udp", "/proc/net/udp6").map(Path::of).filter(Files::isReadable).toList();

  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int INODE_COLUMN = 9;
  private static final int DROPS_COLUMN = 12;

  private final String portSuffix;
  private final Map<String, String> dropsByInode = new HashMap<>();

  UdpDrops(int port) {
    this.portSuffix = ":%04X".formatted(port);
  }

  /** Whether any have been dropped since the last call. */
  boolean haveRisen() throws IOException {
    boolean risen = false;
    for (Path table : TABLES) {
      for (String row : Files.readAllLines(table)) {
        risen |= row.contains(portSuffix) && hasRisen(row.strip().split(" +"));
      }
    }
    return risen;
  }

  private boolean hasRisen(String[] row) {
    if (row.length <= DROPS_COLUMN || !row[LOCAL_ADDRESS_COLUMN].endsWith(portSuffix)) {
      return false;
    }
    String before = dropsByInode.put(row[INODE_COLUMN], row[DROPS_COLUMN]);
    return !row[DROPS_COLUMN].equals(before == null ? "0" : before);
  }
}
