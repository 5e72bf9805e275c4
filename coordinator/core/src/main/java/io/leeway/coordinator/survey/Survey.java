package io.leeway.coordinator.survey;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators and the relays, as they were just after a client asked.
 *
 * @param coordinator the one that made the survey
 */
public record Survey(String coordinator, List<Coordinator> coordinators, List<Zone> zones) {
  /**
   * A coordinator in the catalog.
   *
   * @param reply null if it gave none
   */
  public record Coordinator(
      CoordinatorEntry entry, boolean reachable, @Nullable SurveyReply reply) {}

  /**
   * A zone that can have relays.
   *
   * @param known the relays that the catalog remembers
   * @param connected null if the zone's owner did not say
   */
  public record Zone(
      String name, int sources, List<String> known, @Nullable List<RelayReport> connected) {}
}
