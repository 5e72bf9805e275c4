package io.leeway.daemon.input;

import static java.util.Map.entry;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * The kernel tells a node exporter's collector that has failed from one that has nothing to read,
 * which look alike on the page. It is asked only if the exporter runs on the agent's own kernel.
 */
final class ExportersKernel {
  static final String BOOT_TIME = "node_boot_time_seconds";

  /** A kernel has each file if it has the collector's subsystem, in whichever network namespace. */
  private static final Map<String, String> FILE_OF_COLLECTOR =
      Map.ofEntries(
          entry("bonding", "sys/module/bonding"),
          entry("conntrack", "sys/module/nf_conntrack"),
          entry("dmi", "sys/class/dmi"),
          entry("fibrechannel", "sys/class/fc_host"),
          entry("hwmon", "sys/class/hwmon"),
          entry("infiniband", "sys/class/infiniband"),
          entry("ipvs", "sys/module/ip_vs"),
          entry("mdadm", "proc/mdstat"),
          entry("nfs", "sys/module/nfs"),
          entry("nfsd", "sys/module/nfsd"),
          entry("nvme", "sys/class/nvme"),
          entry("powersupplyclass", "sys/class/power_supply"),
          entry("pressure", "proc/pressure"),
          entry("rapl", "sys/class/powercap"),
          entry("schedstat", "proc/schedstat"),
          entry("tapestats", "sys/class/scsi_tape"),
          entry("thermal_zone", "sys/class/thermal"),
          entry("zfs", "proc/spl"));

  private final Path root;
  private final URI url;
  private double checkedBootTimeS = Double.NaN;
  private boolean isOwn;

  /** Takes the folder that holds {@code proc} and {@code sys}, and the exporter's address. */
  ExportersKernel(Path root, URI url) {
    this.root = root;
    this.url = url;
  }

  /** Returns whether the kernel surely has no subsystem for a collector of the node exporter. */
  boolean hasNothingFor(String collector, double bootTimeS) {
    String name = FILE_OF_COLLECTOR.get(collector);
    if (name == null) {
      return false;
    }
    if (Double.compare(bootTimeS, checkedBootTimeS) != 0) {
      checkedBootTimeS = bootTimeS;
      isOwn = isOwn(bootTimeS);
    }
    Path file = root.resolve(name);
    return isOwn && Files.notExists(file) && Files.isDirectory(file.resolveSibling("."));
  }

  /** The address rules out another machine's exporter, and the time of boot a tunnel to one. */
  private boolean isOwn(double bootTimeS) {
    try {
      InetAddress address = InetAddress.getByName(url.toURL().getHost());
      return (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null)
          && Files.readAllLines(root.resolve("proc/stat")).contains("btime " + (long) bootTimeS);
    } catch (IOException e) {
      return false;
    }
  }
}
