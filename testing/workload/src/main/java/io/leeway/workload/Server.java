package io.leeway.workload;

import java.util.HashMap;
import java.util.Map;

/**
 * One source of the fleet.
 *
 * @param phaseUs how long after each step begins it takes that step's values
 * @param labels its labels, which include {@code site} but not {@code id}
 */
public record Server(String id, long phaseUs, Map<String, String> labels) {
  public static final String ID = "id";
  public static final String SITE = "site";
  public static final String REGION = "region";

  public String site() {
    return label(SITE);
  }

  public String region() {
    return label(REGION);
  }

  /** What a selector sees under this name: the id, a label's value, or else the empty string. */
  public String label(String name) {
    return name.equals(ID) ? id : labels.getOrDefault(name, "");
  }

  Server relabelled(Map<String, String> changed) {
    Map<String, String> all = new HashMap<>(labels);
    all.putAll(changed);
    return new Server(id, phaseUs, Map.copyOf(all));
  }
}
