package io.leeway.coordinator.survey;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import io.leeway.protocol.datagram.FailingInputs;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators and the relays, as they were just after a client asked.
 *
 * @param coordinator the one that made the survey
 */
public record Survey(
    String coordinator, List<Coordinator> coordinators, List<Zone> zones, List<Region> regions) {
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
   * @param onlyCoordinator its owner, if its relays have found all the others out of reach
   */
  public record Zone(
      String name,
      int sources,
      boolean hasPins,
      List<String> known,
      @Nullable List<RelayReport> connected,
      @Nullable String onlyCoordinator) {}

  /**
   * The zones that have one value of the label {@code region}.
   *
   * @param coordinators the active ones that are next to one of its zones
   * @param lacks what it would need in order to answer its own queries if it were cut off
   */
  public record Region(String name, int zones, List<String> coordinators, List<String> lacks) {}

  /** Returns the names of the inputs that agents have lately been unable to read, by server. */
  public Map<String, List<String>> failingInputs() {
    return coordinators.stream()
        .flatMap(coordinator -> Stream.ofNullable(coordinator.reply()))
        .flatMap(reply -> reply.failingInputs().stream())
        .collect(
            Collectors.toMap(
                FailingInputs::source, FailingInputs::inputs, (first, later) -> first));
  }
}
