package io.leeway.simulation.replay;

import io.leeway.coordinator.question.QuestionResult;
import io.leeway.model.query.Query;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.World;
import io.leeway.workload.Operation;
import io.leeway.workload.Selector;
import io.leeway.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks new questions after the warm-up. Each has a window of about a minute that no other has. One
 * in twenty is of the whole fleet, and the rest select the servers of some standing query.
 */
public final class Askers {
  private static final long SECOND_US = 1_000_000;
  private static final long LAST_ANSWER_US = 6 * SECOND_US;
  private static final int FLEET_WIDE_ONE_IN = 20;
  private static final int WINDOW_MS = 60_000;

  /** The seconds are those that the questions with a usable answer waited for it. */
  public record Figures(int asked, int usable, double p50, double p99, double max) {}

  private final World world;
  private final Workload workload;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Double> waitsS = new ArrayList<>();
  private int asked;

  Askers(World world, Workload workload) {
    this.world = world;
    this.workload = workload;
  }

  /** Agents that are to be asked record their gauges, as daemons do. */
  void schedule(Deployment deployment, long startUs, int perSecond) {
    if (perSecond == 0) {
      return;
    }
    IntStream.range(0, workload.fleet().size())
        .mapToObj(deployment::source)
        .filter(Host::isAlive)
        .forEach(host -> host.source().series().recordGauges());
    List<Operation.Put> standing =
        workload.operations().stream()
            .filter(Operation.Put.class::isInstance)
            .map(Operation.Put.class::cast)
            .toList();
    long firstUs = startUs + workload.outline().warmupUs();
    long spanUs = startUs + workload.outline().durationUs() - LAST_ANSWER_US - firstUs;
    for (long n = 0; n < spanUs * perSecond / SECOND_US; n++) {
      world
          .timeline()
          .at(
              firstUs + random.nextLong(spanUs),
              () -> ask(standing.get(random.nextInt(standing.size()))));
    }
  }

  @Nullable Figures figures() {
    Collections.sort(waitsS);
    return asked == 0
        ? null
        : new Figures(asked, waitsS.size(), quantile(0.5), quantile(0.99), quantile(1));
  }

  private void ask(Operation.Put like) {
    Selector servers =
        ++asked % FLEET_WIDE_ONE_IN == 0 ? Selector.EVERYONE : like.expression().selector();
    Query question =
        Query.parseQuestion(
            "sum(avg_over_time(%s%s[%dms]))"
                .formatted(like.expression().metric(), servers.text(List.of()), WINDOW_MS + asked));
    long askedAtUs = world.timeline().nowUs();
    CoordinatorHost coordinator =
        world.coordinators().get(random.nextInt(world.coordinators().size()));
    coordinator.request(api -> api.ask(question, false, result -> note(result, askedAtUs)));
  }

  private void note(QuestionResult result, long askedAtUs) {
    if (result instanceof QuestionResult.Answered answered
        && answered.answer().result().actOn() != null) {
      waitsS.add((world.timeline().nowUs() - askedAtUs) / (double) SECOND_US);
    }
  }

  private double quantile(double share) {
    return waitsS.isEmpty() ? Double.NaN : waitsS.get((int) Math.ceil(share * waitsS.size()) - 1);
  }
}
