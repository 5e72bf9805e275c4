package io.leeway.client;

/**
 * A write that is saved, though a region that is cut off may still answer without it.
 *
 * @param kind query, metric, source, window, inventory, settings or coordinator
 * @param name which one of its kind, or empty if there is only one
 */
public record PendingWrite(String kind, String name) {
  @Override
  public String toString() {
    return name.isEmpty() ? kind : kind + " " + name;
  }
}
