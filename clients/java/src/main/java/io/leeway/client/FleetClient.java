package io.leeway.client;

import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Manages who counts: maintenance, the inventory and automatic retirement. Any thread may call. */
public final class FleetClient {
  /** A source that was retired for its silence, and the zone that it was in. */
  public record RetiredSource(String id, String zone) {}

  record Start(long durationMs, List<String> sources, @Nullable String selector) {}

  record Extension(long durationMs) {}

  record Windows(List<MaintenanceWindow> windows) {}

  record Expected(List<String> sources) {}

  record Retired(List<RetiredSource> sources) {}

  private final Requests requests;

  FleetClient(Requests requests) {
    this.requests = requests;
  }

  /**
   * Takes sources out of every query, and returns once they are out. They come back by themselves.
   * It replaces any window of the same name.
   */
  public MaintenanceWindow startMaintenance(
      String name, MaintenanceWindow.Scope scope, Duration duration) {
    Start start = new Start(duration.toMillis(), scope.sources(), scope.selector());
    return requests.put(LeewayClient.path("maintenance", name), start, MaintenanceWindow.class);
  }

  /** Has a window last for at least so long from now, with the sources that it has. */
  public MaintenanceWindow extendMaintenance(String name, Duration duration) {
    return requests.put(
        LeewayClient.path("maintenance", name) + "/until",
        new Extension(duration.toMillis()),
        MaintenanceWindow.class);
  }

  /** Ends a window early, if it exists, and returns once its sources count again. */
  public void endMaintenance(String name) {
    requests.delete(LeewayClient.path("maintenance", name), Object.class);
  }

  public List<MaintenanceWindow> listMaintenance() {
    return requests.get("/v1/maintenance", Windows.class).body().windows();
  }

  /** Replaces the inventory. An empty one is refused. */
  public Inventory.Loaded loadInventory(Inventory inventory, Inventory.LargeChange largeChange) {
    String idLabel = inventory.idLabel();
    String path =
        "/v1/inventory?force="
            + (largeChange == Inventory.LargeChange.FORCE)
            + (inventory.retires() ? "&retire=true" : "")
            + (idLabel == null ? "" : "&id_label=" + LeewayClient.escape(idLabel));
    return requests.upload(path, BodyPublishers.ofString(inventory.json()), Inventory.Loaded.class);
  }

  /** The ids of the sources that are expected. */
  public List<String> listInventory() {
    return requests.get("/v1/inventory", Expected.class).body().sources();
  }

  /** Expects nobody. The sources that are enrolled stay. */
  public Inventory.Loaded clearInventory() {
    return requests.delete("/v1/inventory", Inventory.Loaded.class);
  }

  /** The automatic retirements that count against their limits. */
  public List<RetiredSource> listRetirements() {
    return requests.get("/v1/retirements", Retired.class).body().sources();
  }

  /** Accepts that those sources are gone, so that automatic retirement may take others. */
  public void confirmRetirements() {
    requests.delete("/v1/retirements", Object.class);
  }
}
