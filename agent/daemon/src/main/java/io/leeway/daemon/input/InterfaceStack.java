package io.leeway.daemon.input;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Which network interfaces are built on others, as bonds, bridges and VLANs are. */
final class InterfaceStack {
  private static final String UPPER = "upper_";
  private static final String LOWER = "lower_";

  /** The names that Docker, LXC, libvirt, Proxmox and Xen give to the ports of their guests. */
  private static final Pattern GUEST = Pattern.compile("(veth|tap|vnet|vif|fwpr).*");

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

  /** Returns the interfaces whose counters show all the traffic of some routed ones, once. */
  List<String> uplinksOf(List<String> routed) throws IOException {
    List<String> uplinks = new ArrayList<>();
    for (String name : routed) {
      uplinks.add(beneathBridges(name));
    }
    return lowest(uplinks);
  }

  /**
   * Returns the interface itself, unless it is a bridge or is built on one. A bridge's counters
   * lack what it forwards, so its one member that is no guest's stands for it.
   */
  private String beneathBridges(String name) throws IOException {
    List<String> lower = linked(name, LOWER);
    if (Files.isDirectory(folder.resolve(name + "/bridge"))) {
      lower.removeIf(GUEST.asMatchPredicate());
      if (lower.size() != 1) {
        throw new IOException(name + " is a bridge: name its uplinks in host.interfaces");
      }
      return beneathBridges(lower.get(0));
    } else if (lower.size() != 1) {
      return name;
    }
    String beneath = beneathBridges(lower.get(0));
    return lower.contains(beneath) ? name : beneath;
  }

  /** Leaves out each interface whose traffic also crosses another of them, beneath it. */
  private List<String> lowest(List<String> names) throws IOException {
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
      if (found.add(name)) {
        waiting.addAll(linked(name, UPPER));
      }
    }
    return found;
  }

  /** Returns the interfaces that are just above one, or just beneath it. */
  private List<String> linked(String name, String side) throws IOException {
    List<String> names = new ArrayList<>();
    if (Files.isDirectory(folder.resolve(name))) {
      try (DirectoryStream<Path> links =
          Files.newDirectoryStream(folder.resolve(name), side + "*")) {
        links.forEach(link -> names.add(link.getFileName().toString().substring(side.length())));
      }
    }
    return names;
  }

  private boolean isDown(String name) throws IOException {
    try {
      return Files.readString(folder.resolve(name + "/operstate")).strip().equals("down");
    } catch (NoSuchFileException e) {
      return false;
    }
  }
}
