package io.leeway.simulation.trial;

import io.leeway.protocol.time.AnswerTimes;
import java.util.ArrayList;
import java.util.List;

/**
 * Strikes faults at random, and ends them all by the calm. Each seed uses only some kinds, since
 * with all kinds at once nothing works for long enough to go subtly wrong.
 */
final class FaultSchedule {
  private static final long SHORTEST_US = 20_000;
  private static final long LONGEST_US = 12_000_000;

  private final TrialContext stage;
  private final SeededRandom chance;
  private final HostFaults hostFaults;
  private final List<Fault> faults;

  FaultSchedule(TrialContext stage, SeededRandom chance, Fleet fleet) {
    this.stage = stage;
    this.chance = chance;
    FaultTargets victims = new FaultTargets(stage, chance, fleet);
    this.hostFaults = new HostFaults(stage, chance, victims);
    List<Fault> all = new ArrayList<>(hostFaults.all());
    all.addAll(new NetworkFaults(stage, chance, victims).all());
    this.faults = chance.some(all, chance.spread(0.08, 0.7));
  }

  void start() {
    long meanGapUs = chance.spreadUs(400_000, 4_000_000);
    long fromUs = chance.of(0.2) ? 0 : chance.between(4_000_000, 9_000_000);
    stage.timeline().after(fromUs, () -> stage.nowAndThen(chance, meanGapUs, this::strikeSoon));
  }

  boolean hasCoordinatorClockJumped() {
    return hostFaults.hasCoordinatorClockJumped();
  }

  private void strikeSoon() {
    long atUs = chance.of(0.4) ? stage.nearBeatUs(chance) : stage.nowUs();
    if (atUs < stage.calmFromUs()) {
      stage.timeline().at(atUs, () -> strike(chance.pick(faults)));
    }
  }

  /** Some end between a beat and its verdict, when what was held up can still just count. */
  private long drawLengthUs() {
    long nowUs = stage.nowUs();
    return switch (chance.count(0, 2)) {
      case 0 -> chance.spreadUs(SHORTEST_US, LONGEST_US);
      case 1 -> chance.between(SHORTEST_US, LONGEST_US / 2);
      default ->
          stage.timetable().beatAfter(nowUs) + chance.between(0, AnswerTimes.LOCAL_DUE_US) - nowUs;
    };
  }

  private void strike(Fault fault) {
    long lengthUs = Math.min(drawLengthUs(), stage.calmFromUs() - stage.nowUs());
    stage
        .trace()
        .count(CheckCounts.FAULT, "fault:", fault.name(), "until", stage.nowUs() + lengthUs);
    Runnable end = fault.blow().strike(lengthUs);
    stage
        .timeline()
        .after(
            lengthUs,
            () -> {
              stage.trace().note("fault ends:", fault.name());
              end.run();
            });
  }
}
