package io.leeway.simulation.trial;

import io.leeway.simulation.truth.Disturbances;
import java.util.List;
import java.util.function.Function;

/** Something that goes wrong for a while. */
record Fault(String name, Disturbances.Kind disturbs, ActiveFault blow) {
  Fault(String name, ActiveFault blow) {
    this(name, Disturbances.Kind.HOSTS, blow);
  }

  /** Starts the fault. */
  interface ActiveFault {
    /** Returns what puts it right, which is run after so long. */
    Runnable strike(long lengthUs);
  }

  /** Strikes each of some victims, and returns what puts them all right. */
  static <T> Runnable each(List<? extends T> victims, Function<T, Runnable> strike) {
    List<Runnable> ends = victims.stream().map(strike).toList();
    return () -> ends.forEach(Runnable::run);
  }
}
