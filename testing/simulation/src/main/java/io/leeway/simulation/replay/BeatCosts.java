package io.leeway.simulation.replay;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Effort;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedThread;
import io.leeway.simulation.world.TimedWorkers;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.World;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Tells, in a line for each beat, what the coordinators' threads have done and received. */
final class BeatCosts implements Wiretap {
  private final World world;
  private final Consumer<String> lines;
  private final Map<String, Long> bytesByKind = new TreeMap<>();
  private List<Effort> efforts;
  private List<Effort> evaluators = List.of();
  private int beats;

  private BeatCosts(World world, Consumer<String> lines) {
    this.world = world;
    this.lines = lines;
    this.efforts = measureAnew();
  }

  static void start(World world, long beatUs, Consumer<String> lines) {
    BeatCosts costs = new BeatCosts(world, lines);
    world.network().tap(costs);
    world.timeline().every(beatUs, costs::onBeat);
  }

  @Override
  public void onArrived(Host from, Host to, MessageCodec.Message message, int bytes) {
    if (to instanceof CoordinatorHost
        && world.coordinators().contains(to)
        && message instanceof Frame) {
      bytesByKind.merge(message.getClass().getSimpleName(), (long) bytes, Long::sum);
    }
  }

  private void onBeat() {
    bytesByKind.replaceAll((kind, bytes) -> bytes / 1_000);
    bytesByKind.values().removeIf(kilobytes -> kilobytes == 0);
    lines.accept(
        String.format(
            Locale.ROOT,
            "beat %3d: mean %4.0f ms%s, most %4.0f ms, longest turn %4.0f ms, mean %4.0f MB; kB in %s",
            beats++,
            of(Effort::nanos).getAverage() / 1e6,
            withWorkers(),
            of(Effort::nanos).getMax() / 1e6,
            of(Effort::longestNanos).getMax() / 1e6,
            of(Effort::allocatedBytes).getAverage() / 1e6,
            bytesByKind));
    if (!evaluators.isEmpty()) {
      lines.accept(
          "          evaluators, ms: "
              + evaluators.stream().map(one -> one.nanos() / 1_000_000).toList());
    }

    bytesByKind.clear();
    efforts = measureAnew();
  }

  private String withWorkers() {
    if (!(world.workers() instanceof TimedWorkers timed) || timed.count() == 0) {
      return "";
    }
    LongSummaryStatistics all = of(Effort::nanos);
    long leftNanos = (all.getSum() - timed.takeSavedNanos()) / Math.max(1, all.getCount());
    return " (" + leftNanos / 1_000_000 + " with workers)";
  }

  private LongSummaryStatistics of(ToLongFunction<Effort> figure) {
    return efforts.stream().filter(one -> one.nanos() > 0).mapToLong(figure).summaryStatistics();
  }

  private List<Effort> measureAnew() {
    evaluators =
        world.coordinators().stream()
            .flatMap(host -> host.evaluators().stream())
            .map(SimulatedThread::measureAnew)
            .toList();
    return world.coordinators().stream().map(Host::measureAnew).toList();
  }
}
