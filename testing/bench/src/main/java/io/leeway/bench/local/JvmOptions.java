package io.leeway.bench.local;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Chooses the options of a child's JVM, on a machine with so many cores. */
record JvmOptions(int cores, boolean hasSeries) {
  /** With fewer cores than this, parallel collectors and the optimising compiler only compete. */
  static final int ROOMY_CORES = 4;

  /** These heaps are those of the packages' services. */
  static final int CATALOG_HEAP_MEGABYTES = 512;

  static final int COORDINATOR_HEAP_MEGABYTES = 2_048;
  static final int RELAY_HEAP_MEGABYTES = 1_024;

  private static final List<String> OF_EVERY_SERVER =
      List.of(
          "-Dfile.encoding=UTF-8",
          "-XX:-UsePerfData",
          "-XX:MaxHeapFreeRatio=90",
          "-XX:LoopUnrollLimit=0");

  private static final List<String> LITTLE_INLINING =
      List.of("-XX:InlineSmallCode=500", "-XX:FreqInlineSize=80", "-XX:MaxInlineLevel=6");

  private static final List<String> OF_A_COORDINATOR_ON_JAVA_17 =
      List.of(
          "-XX:-G1UseAdaptiveConcRefinement",
          "-XX:G1ConcRefinementGreenZone=100000000",
          "-XX:G1ConcRefinementThreads=0",
          "-XX:-ResizePLAB",
          "-XX:OldPLABSize=512",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:GCLockerRetryAllocationCount=100");

  private static final List<String> OF_A_RELAY =
      List.of(
          "-XX:+UseParallelGC",
          "-XX:MetaspaceSize=64m",
          "-XX:Tier3InvocationThreshold=30",
          "-XX:Tier3MinInvocationThreshold=16",
          "-XX:Tier0InvokeNotifyFreqLog=4",
          "-XX:InlineSmallCode=1200",
          "-XX:FreqInlineSize=200",
          "-XX:MaxInlineLevel=9");

  /**
   * Agents with series hold too many objects for ZGC to mark again and again. G1 scans changed
   * cards only once, in the pause, and small promotion buffers let it find a card's first object
   * quickly. Marking and the collections after it take a third of the time, so they begin late and
   * go slowly. Later JDKs lack some of these options. See journal/agents-from-the-first-second.md.
   */
  private static final List<String> OF_A_FLEET_WITH_SERIES =
      List.of(
          "-XX:+UseG1GC",
          "-XX:G1HeapRegionSize=8m",
          "-XX:MaxTenuringThreshold=0",
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:-G1UseAdaptiveConcRefinement",
          "-XX:G1ConcRefinementGreenZone=100000000",
          "-XX:G1ConcRefinementThreads=0",
          "-XX:-ResizePLAB",
          "-XX:OldPLABSize=512",
          "-XX:MetaspaceSize=128m",
          "-XX:-G1UseAdaptiveIHOP",
          "-XX:InitiatingHeapOccupancyPercent=90",
          "-XX:G1MixedGCCountTarget=32");

  /** A larger young generation makes pauses too long, and a smaller one makes them too many. */
  private static final int HEAP_PER_YOUNG_GENERATION = 28;

  private static final boolean HAS_HUGE_PAGES =
      Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage"));

  List<String> of(ProcessRole duty, int heapMegabytes) {
    List<String> options =
        new ArrayList<>(List.of("-Xmx" + size(heapMegabytes), "-XX:+ExitOnOutOfMemoryError"));
    if (cores < ROOMY_CORES) {
      options.addAll(
          List.of(
              "-Xms" + size(heapMegabytes),
              "-XX:+UseSerialGC",
              "-XX:TieredStopAtLevel=1",
              "-XX:+PerfDisableSharedMem"));
      return options;
    }
    options.addAll(duty.isCentral() ? ofTheScript(duty) : ofTheLoad(duty, heapMegabytes));
    if (duty == ProcessRole.FLEET) {
      // The first step fills much of the heap, and the page faults would make it late.
      options.add("-XX:+AlwaysPreTouch");
    } else if (duty == ProcessRole.RELAYS) {
      // A heap grows by full collections, and here each would silence dozens of zones at once.
      options.add("-Xms" + size(heapMegabytes));
    }
    // Left alone, each JVM would take threads for compiling and collecting as if the machine were
    // its own.
    options.addAll(
        List.of(
            "-XX:CICompilerCount=" + compilers(duty),
            "-XX:ParallelGCThreads=" + parallelCollectors(duty)));
    return options;
  }

  /** A pause of the fleet stops all its threads, so its collector may have their cores. */
  private int parallelCollectors(ProcessRole duty) {
    return duty == ProcessRole.FLEET && hasSeries ? cores / 2 : Math.min(8, cores / 2);
  }

  int concurrentCollectors() {
    return Math.max(4, cores / 4);
  }

  /**
   * The fleet has few processes, and all their many threads are slow until its code is compiled.
   */
  private int compilers(ProcessRole duty) {
    return duty == ProcessRole.FLEET ? Math.max(2, cores / 5) : 2;
  }

  /** Returns the options that the {@code leeway} script gives to a server. */
  private static List<String> ofTheScript(ProcessRole duty) {
    List<String> options = new ArrayList<>(OF_EVERY_SERVER);
    if (duty == ProcessRole.COORDINATORS) {
      options.addAll(List.of("-XX:+UseG1GC", "-XX:GCTimeRatio=99"));
      options.addAll(Runtime.version().feature() == 17 ? OF_A_COORDINATOR_ON_JAVA_17 : List.of());
      options.addAll(hugePages());
    } else if (duty == ProcessRole.RELAYS || duty == ProcessRole.LONE_RELAYS) {
      options.addAll(OF_A_RELAY);
      options.addAll(hugePages());
    }
    if (duty != ProcessRole.RELAYS && duty != ProcessRole.LONE_RELAYS) {
      options.addAll(LITTLE_INLINING);
    }
    if (duty != ProcessRole.CATALOG) {
      options.add("--add-exports=java.base/sun.nio.ch=ALL-UNNAMED");
    }
    return options;
  }

  /**
   * Returns the options of the fleet and the clients. Whatever holds up one of their processes
   * holds up thousands of agents at once, as in no real fleet. So their collector is concurrent,
   * and their code is compiled quickly and for good. See journal/living-bench.md.
   */
  private List<String> ofTheLoad(ProcessRole duty, int heapMegabytes) {
    List<String> options = new ArrayList<>(OF_EVERY_SERVER);
    options.addAll(LITTLE_INLINING);
    options.add("-Xms" + size(heapMegabytes));
    if (duty == ProcessRole.FLEET && hasSeries) {
      options.addAll(OF_A_FLEET_WITH_SERIES);
      options.add("-Xmn" + size(Math.max(96, heapMegabytes / HEAP_PER_YOUNG_GENERATION)));
      // G1 refuses to start with more threads for marking than for pauses.
      options.add(
          "-XX:ConcGCThreads=" + Math.min(concurrentCollectors(), parallelCollectors(duty)));
      options.addAll(hugePages());
    } else {
      options.addAll(List.of("-XX:+UseZGC", "-XX:ConcGCThreads=" + concurrentCollectors()));
    }
    options.addAll(List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0"));
    return options;
  }

  private static String size(int megabytes) {
    return megabytes % 1_024 == 0 ? megabytes / 1_024 + "g" : megabytes + "m";
  }

  private static List<String> hugePages() {
    return HAS_HUGE_PAGES ? List.of("-XX:+UseTransparentHugePages") : List.of();
  }
}
