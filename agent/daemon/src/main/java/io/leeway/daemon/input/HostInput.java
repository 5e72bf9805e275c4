package io.leeway.daemon.input;

import io.leeway.agent.Rate;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringTokenizer;

/** The host's own numbers, from Linux's /proc. */
public final class HostInput implements Input {
  private static final String CPU = "cpu_pct";
  private static final String CONNECTIONS = "connections";
  private static final String EGRESS = "egress_mbps";
  private static final String INGRESS = "ingress_mbps";
  private static final double MEGABITS_PER_BYTE = 8e-6;

  /** Columns of stat: user, nice, system, irq, softirq and steal. User includes guests. */
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7, 8};

  /** Columns of stat: idle and iowait. */
  private static final int[] IDLE_COLUMNS = {4, 5};

  private static final int DEVICE_HEADER_LINES = 2;
  private static final int RECEIVED_BYTES_COLUMN = 1;
  private static final int SENT_BYTES_COLUMN = 9;
  private static final int ROUTE_MASK_COLUMN = 7;

  private final List<?> settings;
  private final Path proc;
  private final Path sys;
  private final List<String> namedInterfaces;
  private final Rate busy;
  private final Rate idle;
  private final Rate sent;
  private final Rate received;

  /**
   * Reads the files under {@code proc} and {@code sys}.
   *
   * @param interfaces whose traffic counts. If none, those with a default route: adding up all of
   *     them would count a packet again for each bond, bridge or VLAN that it crosses.
   */
  public HostInput(Path proc, Path sys, List<String> interfaces, Sampling sampling) {
    this.proc = proc;
    this.sys = sys;
    this.settings = List.of(proc, sys, interfaces, sampling);
    this.namedInterfaces = List.copyOf(interfaces);
    this.busy = sampling.newRate();
    this.idle = sampling.newRate();
    this.sent = sampling.newRate();
    this.received = sampling.newRate();
  }

  @Override
  public String name() {
    return "host";
  }

  @Override
  public Object settings() {
    return settings;
  }

  @Override
  public List<String> metrics() {
    return List.of(EGRESS, INGRESS, CONNECTIONS, CPU);
  }

  /** Traffic is limited by the interfaces' speeds, if each of them has one. */
  @Override
  public Map<String, Double> limits() {
    double totalMbps = 0;
    try {
      for (String name : Set.copyOf(interfaces())) {
        double mbps =
            Double.parseDouble(
                Files.readString(sys.resolve("class/net/" + name + "/speed")).strip());
        if (mbps <= 0) {
          return Map.of();
        }
        totalMbps += mbps;
      }
    } catch (IOException | NumberFormatException e) {
      // The kernel refuses the read for an interface that is down, and for many virtual ones.
      return Map.of();
    }
    return Map.of(EGRESS, totalMbps, INGRESS, totalMbps);
  }

  @Override
  public void read(InputSample sample) throws IOException {
    readCpu(sample);
    try {
      readTraffic(sample);
    } finally {
      readConnections(sample);
    }
  }

  private void readCpu(InputSample sample) throws IOException {
    List<String> ticks = rows("stat", "cpu ").get(0);
    double busyRate = busy.update(sample.atUs(), sum(ticks, BUSY_COLUMNS));
    double idleRate = idle.update(sample.atUs(), sum(ticks, IDLE_COLUMNS));
    sample.put(CPU, 100 * (busyRate / (busyRate + idleRate)));
  }

  private void readConnections(InputSample sample) throws IOException {
    List<List<String>> namesAndValues = rows("net/snmp", "Tcp:");
    sample.put(CONNECTIONS, sum(namesAndValues.get(1), namesAndValues.get(0).indexOf("CurrEstab")));
  }

  private void readTraffic(InputSample sample) throws IOException {
    List<String> interfaces = interfaces();
    Map<String, Double> sentBytes = new HashMap<>();
    Map<String, Double> receivedBytes = new HashMap<>();
    List<List<String>> devices = new ArrayList<>();
    TimeInterval when = sample.time(() -> devices.addAll(rows("net/dev", "")));
    for (List<String> row : devices) {
      if (interfaces.contains(row.get(0))) {
        sentBytes.put(row.get(0), sum(row, SENT_BYTES_COLUMN));
        receivedBytes.put(row.get(0), sum(row, RECEIVED_BYTES_COLUMN));
      }
    }
    if (!sentBytes.keySet().containsAll(interfaces)) {
      throw new IOException("not all of " + interfaces + " exist: correct host.interfaces");
    }
    sample.putRate(EGRESS, MEGABITS_PER_BYTE * sent.update(when, sentBytes));
    sample.putRate(INGRESS, MEGABITS_PER_BYTE * received.update(when, receivedBytes));
    if (sent.isReadTooSlowly()) {
      throw new IOException(InputSample.tooSlowFor(EGRESS));
    }
  }

  private List<String> interfaces() throws IOException {
    return namedInterfaces.isEmpty() ? defaultRoutes() : namedInterfaces;
  }

  /**
   * The table shows only the first next hop of a route, so it serves only a host with no other way
   * out.
   */
  private List<String> defaultRoutes() throws IOException {
    List<String> interfaces = new ArrayList<>();
    Set<String> routed = new HashSet<>();
    for (List<String> route : rows("net/route", "")) {
      routed.add(route.get(0));
      // A route that discards packets, such as an unreachable one, has a star for its interface.
      if (route.get(ROUTE_MASK_COLUMN).equals("00000000") && !route.get(0).equals("*")) {
        interfaces.add(route.get(0));
      }
    }
    if (interfaces.isEmpty()) {
      throw new IOException("there is no default IPv4 route: name some host.interfaces");
    }
    InterfaceStack stack = new InterfaceStack(sys);
    List<String> uplinks = stack.uplinksOf(interfaces);
    interfaces.addAll(uplinks);
    List<String> others = stack.otherWaysOut(interfaces, activeInterfaces(), routed);
    if (!others.isEmpty()) {
      throw new IOException(
          "%s may be uplinks as well as %s: name those that count in host.interfaces"
              .formatted(others, uplinks));
    }
    return uplinks;
  }

  /** Returns the interfaces that have ever carried traffic. */
  private List<String> activeInterfaces() throws IOException {
    return rows("net/dev", "").stream()
        .skip(DEVICE_HEADER_LINES)
        .filter(row -> sum(row, RECEIVED_BYTES_COLUMN, SENT_BYTES_COLUMN) > 0)
        .map(row -> row.get(0))
        .toList();
  }

  /** The words of each line that starts in a certain way. */
  private List<List<String>> rows(String file, String prefix) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    try {
      for (String line : Files.readAllLines(proc.resolve(file), StandardCharsets.ISO_8859_1)) {
        if (line.startsWith(prefix) && !line.isBlank()) {
          List<Object> words = Collections.list(new StringTokenizer(line, " \t:"));
          rows.add(words.stream().map(Object::toString).toList());
        }
      }
    } catch (NoSuchFileException e) {
      throw new IOException(e.getFile() + " is missing: [host] needs Linux's /proc", e);
    }
    return rows;
  }

  private static double sum(List<String> row, int... columns) {
    double sum = 0;
    for (int column : columns) {
      sum += Double.parseDouble(row.get(column));
    }
    return sum;
  }
}
