package io.leeway.bench;

import io.leeway.bench.local.Child;
import io.leeway.bench.local.JvmWork;
import io.leeway.bench.local.Launcher;
import io.leeway.bench.local.ProcessRole;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;

/**
 * What one role's processes took from the machine.
 *
 * @param cores their mean use together, after the warm-up
 * @param busiestCores the most that one of them used
 * @param compilingCores the part of that which went on compiling
 * @param collectingCores the part which went on collecting garbage
 * @param allocatedMegabytesPerS what they allocated together
 * @param peakMegabytes the most memory that any one of them held
 */
public record Usage(
    ProcessRole role,
    int processes,
    double cores,
    double busiestCores,
    double compilingCores,
    double collectingCores,
    double allocatedMegabytesPerS,
    long peakMegabytes) {

  /** The processor time that each child had used at one moment. */
  record Reading(long atUs, Map<Child, Duration> cpu, Map<Child, JvmWork> work) {
    static Reading of(List<Child> children, long atUs) {
      return new Reading(
          atUs,
          children.stream().collect(Collectors.toMap(c -> c, Child::cpu)),
          children.stream().collect(Collectors.toMap(c -> c, Child::jvmWork)));
    }

    private double coresSince(
        Reading first, List<Child> children, ToLongBiFunction<Reading, Child> us) {
      return children.stream()
              .mapToDouble(child -> us.applyAsLong(this, child) - us.applyAsLong(first, child))
              .sum()
          / (atUs - first.atUs);
    }

    private long totalUs(Child child) {
      return cpu.getOrDefault(child, Duration.ZERO).toNanos() / 1_000;
    }

    private long compilingUs(Child child) {
      return work.getOrDefault(child, JvmWork.NONE).compilingUs();
    }

    private long collectingUs(Child child) {
      return work.getOrDefault(child, JvmWork.NONE).collectingUs();
    }
  }

  /** Of the catalog, the coordinators and the relays together. */
  static double centralCores(List<Usage> roles) {
    return roles.stream().filter(usage -> usage.role().isCentral()).mapToDouble(Usage::cores).sum();
  }

  static List<Usage> between(Reading first, Reading last, Launcher launcher) throws IOException {
    List<Usage> roles = new ArrayList<>();
    for (ProcessRole role : ProcessRole.values()) {
      List<Child> children =
          launcher.children().stream().filter(child -> child.duty() == role).toList();
      double megabytes = 0;
      for (Child child : children) {
        megabytes += launcher.allocatedBytes(child, first.atUs(), last.atUs()) / 0x1p20;
      }
      roles.add(
          new Usage(
              role,
              children.size(),
              last.coresSince(first, children, Reading::totalUs),
              children.stream()
                  .mapToDouble(child -> last.coresSince(first, List.of(child), Reading::totalUs))
                  .max()
                  .orElse(0),
              last.coresSince(first, children, Reading::compilingUs),
              last.coresSince(first, children, Reading::collectingUs),
              megabytes * 1e6 / (last.atUs() - first.atUs()),
              children.stream().mapToLong(Child::peakMemoryBytes).max().orElse(0) >> 20));
    }
    roles.removeIf(usage -> usage.processes() == 0);
    return roles;
  }
}
