package io.leeway.bench;

import io.leeway.bench.local.Child;
import io.leeway.bench.local.ProcessRole;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What one role's processes took from the machine.
 *
 * @param cores their mean use together, after the warm-up
 * @param busiestCores the most that one of them used
 * @param peakMegabytes the most memory that any one of them held
 */
public record Usage(
    ProcessRole role, int processes, double cores, double busiestCores, long peakMegabytes) {

  /** The processor time that each child had used at one moment. */
  record Reading(long atUs, Map<Child, Duration> cpu) {
    static Reading of(List<Child> children, long atUs) {
      return new Reading(atUs, children.stream().collect(Collectors.toMap(c -> c, Child::cpu)));
    }

    private double coresSince(Reading first, List<Child> children) {
      return (double) (totalUs(children) - first.totalUs(children)) / (atUs - first.atUs);
    }

    private long totalUs(List<Child> children) {
      return children.stream().mapToLong(c -> cpu.getOrDefault(c, Duration.ZERO).toNanos()).sum()
          / 1_000;
    }
  }

  /** Of the catalog, the coordinators and the relays together. */
  static double centralCores(List<Usage> roles) {
    return roles.stream().filter(usage -> usage.role().isCentral()).mapToDouble(Usage::cores).sum();
  }

  static List<Usage> between(Reading first, Reading last, List<Child> children) {
    return children.stream()
        .collect(Collectors.groupingBy(Child::duty, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(
            role ->
                new Usage(
                    role.get(0).duty(),
                    role.size(),
                    last.coresSince(first, role),
                    role.stream()
                        .mapToDouble(child -> last.coresSince(first, List.of(child)))
                        .max()
                        .orElse(0),
                    role.stream().mapToLong(Child::peakMemoryBytes).max().orElse(0) >> 20))
        .toList();
  }
}
