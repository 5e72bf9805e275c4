package io.leeway.workload.generator;

import io.leeway.workload.Fleet;
import io.leeway.workload.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Makes up a fleet: sites of uneven size, racks within them, and pools that cut across them. */
final class Servers {
  static final List<String> REGIONS =
      List.of("eu-west", "us-east", "apac-east", "us-west", "eu-north", "latam");
  private static final List<String> HARDWARE = List.of("gen4", "gen5", "gen5", "gen6");
  private static final int MEDIAN_SITE = 160;
  private static final int LARGEST_SITE = 5_000;
  private static final int RACK = 24;
  private static final int SOURCES_PER_POOL = 400;

  /** Even a small fleet has about this many sites, so that several coordinators have work. */
  private static final int FEWEST_SITES = 10;

  private Servers() {}

  static Fleet make(int count, int stepMs, Distributions random) {
    double medianSite = Math.min(MEDIAN_SITE, (double) count / FEWEST_SITES);
    int pools = Math.max(4, count / SOURCES_PER_POOL);
    List<Server> servers = new ArrayList<>();
    for (int site = 0; servers.size() < count; site++) {
      double size = Math.min(LARGEST_SITE, Math.ceil(medianSite * random.factor(0.7)));
      String region =
          REGIONS.get(site < REGIONS.size() ? site : random.skewedBelow(REGIONS.size()));
      for (int slot = 0; slot < size && servers.size() < count; slot++) {
        Map<String, String> labels =
            Map.ofEntries(
                Map.entry(Server.SITE, "site" + site),
                Map.entry(Server.REGION, region),
                Map.entry("rack", "site" + site + "-" + slot / RACK),
                Map.entry("pool", "p" + random.skewedBelow(pools)),
                Map.entry("hardware", random.oneOf(HARDWARE)));
        servers.add(new Server("s" + servers.size(), random.below(stepMs) * 1_000L, labels));
      }
    }
    return new Fleet(servers);
  }
}
