package io.leeway.bench.fleet;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.time.Clock;
import io.leeway.workload.Fault;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The faults that strike one source: its network as a test of datagrams, and its clocks. They are
 * functions of the time alone, so a fault begins and ends exactly on schedule, in every process.
 */
record SourceFaults(List<Fault> faults, Timeline timeline) implements Clock {

  /** Whether a datagram gets through, in either direction. */
  boolean passes(Datagram datagram) {
    for (Fault fault : faults) {
      if (timeline.isDuring(fault)
          && (fault.kind().silences()
              || (fault.kind() == Fault.Kind.LOSS
                  && ThreadLocalRandom.current().nextDouble(100) < fault.percent()))) {
        return false;
      }
    }
    return true;
  }

  boolean isSilenced() {
    return faults.stream().anyMatch(fault -> fault.kind().silences() && timeline.isDuring(fault));
  }

  boolean isDownAt(long step) {
    return faults.stream()
        .anyMatch(
            f -> f.kind() == Fault.Kind.RESTART_SOURCES && f.step() <= step && step < f.endStep());
  }

  /** How many times a new machine has taken the source's place, by this step. */
  long replacementsBy(long step) {
    return faults.stream()
        .filter(f -> f.kind() == Fault.Kind.RESTART_SOURCES && f.wipe() && f.endStep() <= step)
        .count();
  }

  @Override
  public long monotonicUs() {
    return Clock.SYSTEM.monotonicUs();
  }

  @Override
  public long wallUs() {
    long skewUs = 0;
    for (Fault fault : faults) {
      if (fault.kind() == Fault.Kind.SKEW_SOURCES && timeline.isDuring(fault)) {
        skewUs += Math.round(fault.ms() * 1_000);
      }
    }
    return Clock.SYSTEM.wallUs() + skewUs;
  }
}
