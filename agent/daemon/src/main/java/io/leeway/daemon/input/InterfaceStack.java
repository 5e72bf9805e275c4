package io.leeway.daemon.input;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Which network interfaces are built on others, as bonds, bridges and VLANs are. */
final class InterfaceStack {
  private static final String UPPER = "upper_";

  private final Path folder;

  InterfaceStack(Path sys) {
    this.folder = sys.resolve("class/net");
  }

  /**
   * Returns those of the active interfaces by which traffic could leave the host without crossing a
   * counted one. A virtual one may, though it looks just like that of a container. One that is
   * beneath a counted one leads out only if it has routes of its own, and is not a member of a bond
   * or a bridge.
   */
  List<String> otherWaysOut(
      Collection<String> counted, Collection<String> active, Collection<String> routed)
      throws IOException {
    Set<String> others = new HashSet<>(active);
    others.removeAll(andAllAbove(counted));
    others.remove("lo");
    for (String name : List.copyOf(others)) {
      boolean isBeneath = !Collections.disjoint(andAllAbove(List.of(name)), counted);
      boolean isMember = Files.exists(folder.resolve(name + "/master"));
      if ((isBeneath && (isMember || !routed.contains(name))) || isDown(name)) {
        others.remove(name);
      }
    }
    return others.stream().sorted().toList();
  }

  /** Leaves out each interface whose traffic also crosses another of them, beneath it. */
  List<String> lowest(List<String> names) throws IOException {
    Set<String> lowest = new LinkedHashSet<>(names);
    for (String name : names) {
      Set<String> above = andAllAbove(List.of(name));
      above.remove(name);
      lowest.removeAll(above);
    }
    return List.copyOf(lowest);
  }

  private Set<String> andAllAbove(Collection<String> names) throws IOException {
    Set<String> found = new HashSet<>();
    for (Deque<String> waiting = new ArrayDeque<>(names); !waiting.isEmpty(); ) {
      String name = waiting.remove();
      if (found.add(name) && Files.isDirectory(folder.resolve(name))) {
        try (DirectoryStream<Path> links =
            Files.newDirectoryStream(folder.resolve(name), UPPER + "*")) {
          links.forEach(
              link -> waiting.add(link.getFileName().toString().substring(UPPER.length())));
        }
      }
    }
    return found;
  }

  private boolean isDown(String name) throws IOException {
    try {
      return Files.readString(folder.resolve(name + "/operstate")).strip().equals("down");
    } catch (NoSuchFileException e) {
      return false;
    }
  }
}
