package io.leeway.simulation.scenario;

/** An overload in which only some of the alerts fit, and so every other query is shed. */
public final class ShedAlerts implements Runnable {
  @Override
  public void run() {
    LoadedCluster loaded = new LoadedCluster();
    loaded.putAlerts("alert", "team", 300);
    loaded.putSums("sum", "other", 100);
    loaded.run(6);
    loaded.setStepUs(2_000);
    loaded.run(16);
  }
}
