package io.leeway.coordinator.keeper;

import io.leeway.catalog.state.StepSources;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.Window;
import io.leeway.coordinator.window.Lookups;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Tolerance;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.StepTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.server.timeline.StepHost;
import io.leeway.server.timeline.Timelines;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures one keeper with real files, and three peers that only listen. It stores 30 days of steps
 * of a minute, loads a window over them, and then runs for some hours. Every value is random and
 * lacks a server, which is the costliest case. It takes a folder, the keys, and each key's groups.
 */
public final class StepLoad implements Keeper.Front {
  private static final long MINUTE_US = 60_000_000;
  private static final int WINDOW_STEPS = 30 * 1_440;

  /** The block in which the steps began is then out of the window, and is not asked for again. */
  private static final int STEPS = WINDOW_STEPS + Block.SIZE;

  private static final int LIVE_STEPS = Block.SIZE;
  private static final List<String> PEERS = List.of("c2", "c3", "c4");

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Keeper.Wanted> wanted = new ArrayList<>();
  private final List<TreeMap<String, String>> labels;
  private final Path folder;
  private final StepHost files;
  private final Steps.Host host;
  private long nowUs = (Clock.SYSTEM.wallUs() / MINUTE_US - STEPS - LIVE_STEPS) * MINUTE_US;
  private volatile Steps.Report report = Steps.Report.NONE;
  private long sentBytes;
  private long sentFrames;

  private StepLoad(Path folder, int keys, int groups, StepHost files) {
    this.folder = folder;
    this.files = files;
    this.host = files.forKeeper();
    this.labels =
        IntStream.range(0, groups)
            .mapToObj(at -> new TreeMap<>(Map.of("service", "service-" + at, "region", "eu-west")))
            .toList();
    for (int key = 0; key < keys; key++) {
      Window<?> month =
          Lookups.windowOf(
              new StepSources.Span(
                  "k" + key,
                  MINUTE_US,
                  WINDOW_STEPS * MINUTE_US,
                  0,
                  Tolerance.parse("5%"),
                  List.of(),
                  /* isSpare= */ false));
      wanted.add(new Keeper.Wanted(month.key(), nowUs, List.of(month), /* isSpare= */ false));
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    try (Timelines timelines = new Timelines(folder.resolve("timeline"));
        StepHost files = timelines.start(Timelines.FIRST).newStepHost(folder)) {
      new StepLoad(folder, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), files)
          .measure();
    }
  }

  @Override
  public void send(String peer, byte[] letter) {
    sentBytes += letter.length;
    sentFrames++;
  }

  @Override
  public void onReport(Steps.Report latest) {
    report = latest;
  }

  @Override
  public void onFailure(RuntimeException failure) {
    throw new AssertionError(failure);
  }

  private void measure() throws IOException, InterruptedException {
    store();
    double values = (double) wanted.size() * labels.size();
    double storeSeconds = secondsOf("timeline-steps");
    System.out.printf(
        "stored: %.2f GB, %.1f bytes a value; writing and sealing take %.5f cores%n",
        files.bytes() / 1e9, files.bytes() / values / STEPS, storeSeconds / STEPS / 60);

    long emptyBytes = heapBytes();
    long startUs = Clock.SYSTEM.monotonicUs();
    Keeper keeper = new Keeper(host.disk(), this, outlook(List.of()));
    tell(keeper, own -> own.want(wanted));
    do {
      tell(keeper, own -> own.onTick(outlook(List.of())));
      Thread.sleep(StepTimes.TICK_US / 1_000);
    } while (report.loading() > 0);
    System.out.printf(
        "loaded in %.0f s, of which %.0f s on the keeper's thread and %.0f s on the disk's; %d lost%n",
        (Clock.SYSTEM.monotonicUs() - startUs) / 1e6,
        secondsOf("timeline-keeper"),
        secondsOf("timeline-steps") - storeSeconds,
        report.lost());

    double before = secondsOf("timeline-");
    long mostBytes = 0;
    double[] slowestTicks = new double[LIVE_STEPS];
    for (int step = 0; step < LIVE_STEPS; step++) {
      slowestTicks[step] = liveAMinute(keeper);
      mostBytes = step % 32 == 31 ? Math.max(mostBytes, heapBytes() - emptyBytes) : mostBytes;
    }
    Arrays.sort(slowestTicks);
    System.out.printf(
        "running: %.4f cores, a minute's slowest tick %.0f ms and at worst %.0f, %.0f MB of heap, %.0f bytes and %.2f frames a second sent, %d lost%n",
        (secondsOf("timeline-") - before) / LIVE_STEPS / 60,
        slowestTicks[LIVE_STEPS / 2] * 1e3,
        slowestTicks[LIVE_STEPS - 1] * 1e3,
        mostBytes / 1e6,
        sentBytes / 60.0 / LIVE_STEPS,
        sentFrames / 60.0 / LIVE_STEPS,
        report.lost());
    System.out.println(
        "admission predicts "
            + StepCost.of(wanted.get(0).windows(), labels.size()).times(wanted.size()));
  }

  /** Returns the processor time of its slowest tick, in seconds. */
  private double liveAMinute(Keeper keeper) {
    List<Keeper.Made> made =
        wanted.stream()
            .map(one -> new Keeper.Made(one.key(), nowUs, newStep(), true, false))
            .toList();
    tell(keeper, own -> own.onMade(made));
    double[] slowest = {0};
    for (long untilUs = nowUs + MINUTE_US; nowUs < untilUs; nowUs += StepTimes.TICK_US) {
      // The peers are counted only while steps are sent, since they would never reply.
      Keeper.Outlook outlook = outlook(nowUs + StepTimes.TICK_US == untilUs ? PEERS : List.of());
      tell(
          keeper,
          own -> {
            long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            own.onTick(outlook);
            long tookNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
            slowest[0] = Math.max(slowest[0], tookNs / 1e9);
          });
    }
    awaitDisk();
    return slowest[0];
  }

  private void store() throws IOException, InterruptedException {
    List<String> ids = wanted.stream().map(one -> new Sequence(one.key(), 0).id).toList();
    for (int step = 0; step < STEPS; step += 10) {
      List<StepRecord> records = new ArrayList<>();
      for (int minute = 0; minute < 10; minute++, nowUs += MINUTE_US) {
        ids.forEach(id -> records.add(new StepRecord(id, nowUs, StepCodec.encode(newStep()))));
      }
      awaitDisk();
      host.disk().write(List.of(), records, nowUs, nowUs);
      while (step % 240 == 0 && logs() > 30) {
        Thread.sleep(100);
      }
    }
    while (logs() > 1) {
      Thread.sleep(100);
    }
  }

  private long logs() throws IOException {
    awaitDisk();
    try (Stream<Path> all = Files.list(folder.resolve("lasting"))) {
      return all.filter(path -> path.toString().endsWith(".log")).count();
    }
  }

  private void awaitDisk() {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    host.disk().read("none", 0, 0, reading -> done.complete(true));
    done.join();
  }

  private Step newStep() {
    List<Step.Group> groups = new ArrayList<>();
    for (TreeMap<String, String> one : labels) {
      double value = random.nextDouble(1e3, 1e4);
      Range reported = new Range(value, value * random.nextDouble(1, 1.001));
      Range certain =
          new Range(value * random.nextDouble(0.9, 1), value * random.nextDouble(1.1, 2));
      groups.add(
          new Step.Group(
              one, new Step.Value(Truth.TRUE, certain, Truth.TRUE, reported, 240, 1, true, false)));
    }
    return new Step(groups, Step.Value.ABSENT);
  }

  private Keeper.Outlook outlook(List<String> peers) {
    StepCost limit = StepCost.limit(8L << 30, 60_000, 4);
    return new Keeper.Outlook(
        nowUs,
        nowUs,
        Timetable.DEFAULT,
        0,
        limit,
        peers,
        Set.copyOf(peers),
        2,
        Keeper.SinceBackup.NONE);
  }

  private void tell(Keeper keeper, Consumer<Keeper> event) {
    CompletableFuture.runAsync(() -> keeper.handle(() -> event.accept(keeper)), host.thread()::post)
        .join();
  }

  private static double secondsOf(String threads) {
    ThreadMXBean all = ManagementFactory.getThreadMXBean();
    double seconds = 0;
    for (ThreadInfo thread : all.getThreadInfo(all.getAllThreadIds())) {
      if (thread != null && thread.getThreadName().startsWith(threads)) {
        seconds += all.getThreadCpuTime(thread.getThreadId()) / 1e9;
      }
    }
    return seconds;
  }

  /** Returns what a collection has left, since other threads go on allocating. */
  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }
}
