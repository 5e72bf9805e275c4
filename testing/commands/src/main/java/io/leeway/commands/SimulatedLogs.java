package io.leeway.commands;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import org.slf4j.LoggerFactory;

/** The logs of simulated processes, which would report every fault with the wrong time. */
final class SimulatedLogs {
  private SimulatedLogs() {}

  static void turnOff() {
    ((Logger) LoggerFactory.getLogger("io.leeway")).setLevel(Level.OFF);
  }
}
