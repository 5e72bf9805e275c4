package io.leeway.server.redundancy;

import io.leeway.catalog.zookeeper.MemberHealth;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyReply.Duty;
import io.leeway.coordinator.survey.Survey;
import io.leeway.protocol.seal.Expiry;
import io.leeway.server.redundancy.ProcessStatus.State;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Every process of the cluster, and what an operator should know about them.
 *
 * @param problems redundancy that has been lost or cannot be seen, and keys that have expired
 * @param warnings redundancy that there never was, zones that need a clock or pins, history that is
 *     being lost, and keys that expire soon
 */
public record Redundancy(
    List<ProcessStatus> processes,
    List<String> problems,
    List<String> warnings,
    List<Survey.Region> regions) {
  private static final Duration EXPIRY_NOTICE = Duration.ofDays(30);

  private static final String NO_CLOCK =
      "zone %s knows the time only to %d ms, which can widen answers: run chronyd on one of its relays";

  private static final String NO_PINS =
      "zone %s has no pins, so its servers can join any site's queries: give 'leeway keys zone' its --region and --site";

  private static final String LOST_WRITES =
      "the catalog has lost acknowledged writes, so its members are not used: keep their folders, and see"
          + " \"If the catalog has lost writes\" in docs/operating.md";

  /** Of each kind of finding, so that the list stays readable with thousands of zones. */
  private static final int MAX_LISTED = 5;

  public static Redundancy of(List<MemberHealth> catalog, Survey survey, Instant now) {
    List<ProcessStatus> relays = new ArrayList<>();
    List<String> lostRelays = new ArrayList<>();
    List<String> singleRelays = new ArrayList<>();
    for (Survey.Zone zone : survey.zones()) {
      List<ProcessStatus> ofZone = RestartRules.ofRelays(zone);
      if (zone.sources() == 0) {
        // A zone without sources may have been closed, so its absent relays are not a problem.
        ofZone.stream().filter(Redundancy::isConnected).forEach(relays::add);
        continue;
      }
      relays.addAll(ofZone);
      lostRelays.addAll(lossesOf(zone, ofZone));
      if (ofZone.size() == 1) {
        singleRelays.add("zone %s has only one relay".formatted(zone.name()));
      }
    }
    List<ProcessStatus> processes = new ArrayList<>(RestartRules.ofCatalog(catalog));
    processes.addAll(RestartRules.ofCoordinators(survey.coordinators(), survey.zones(), relays));
    List<String> problems = new ArrayList<>();
    if (catalog.stream().anyMatch(MemberHealth::hasLostWrites)
        && catalog.stream().noneMatch(MemberHealth::serving)) {
      problems.add(LOST_WRITES);
    }
    Stream.ofNullable(RestartRules.unseenMembers(catalog)).forEach(problems::add);
    processes.stream()
        .filter(one -> !one.state().isReady())
        .forEach(one -> problems.add(one.condition()));
    processes.addAll(relays);
    problems.addAll(shortened(lostRelays));
    problems.addAll(shortened(toldBy(survey, SurveyReply::problems)));
    problems.addAll(shortened(expiring(processes, Instant.MIN, now, "expired")));

    List<String> warnings = singlePointsOfFailure(catalog, survey);
    warnings.addAll(shortened(toldBy(survey, SurveyReply::historyTroubles)));
    warnings.addAll(shortened(singleRelays));
    warnings.addAll(shortened(withOneCoordinator(survey)));
    warnings.addAll(shortened(withoutClocks(survey)));
    warnings.addAll(shortened(withoutPins(survey)));
    warnings.addAll(shortened(expiring(processes, now, now.plus(EXPIRY_NOTICE), "expires")));
    return new Redundancy(inViewOf(survey, processes), problems, warnings, survey.regions());
  }

  /** A coordinator that is not healthy may not know of every process, or of every zone's owner. */
  private static List<ProcessStatus> inViewOf(Survey survey, List<ProcessStatus> processes) {
    boolean reliable =
        survey.coordinators().stream()
            .filter(one -> one.entry().id().equals(survey.coordinator()))
            .map(Survey.Coordinator::reply)
            .anyMatch(reply -> reply != null && reply.healthy());
    String doubt = "coordinator %s is not healthy, and cannot tell".formatted(survey.coordinator());
    return processes.stream()
        .map(one -> reliable || one.obstacle() != null ? one : one.withObstacle(doubt))
        .toList();
  }

  private static List<String> withOneCoordinator(Survey survey) {
    return survey.zones().stream()
        .filter(zone -> zone.onlyCoordinator() != null)
        .map(
            zone ->
                "the relays of zone %s have lately reached no coordinator but %s"
                    .formatted(zone.name(), zone.onlyCoordinator()))
        .toList();
  }

  private static List<String> withoutClocks(Survey survey) {
    List<String> findings = new ArrayList<>();
    for (Survey.Zone zone : survey.zones()) {
      Stream.ofNullable(zone.connected())
          .flatMap(List::stream)
          .filter(relay -> relay.duty() == Duty.ACTIVE && relay.doubtUs() > 0)
          .forEach(relay -> findings.add(NO_CLOCK.formatted(zone.name(), relay.doubtUs() / 1_000)));
    }
    return findings;
  }

  /** Pins are in a relay's certificate, so a cluster without security can have none. */
  private static List<String> withoutPins(Survey survey) {
    return survey.zones().stream()
        .filter(zone -> !zone.hasPins() && zone.sources() > 0)
        .filter(
            zone ->
                zone.connected() != null
                    && zone.connected().stream().anyMatch(relay -> !relay.keys().isEmpty()))
        .map(zone -> NO_PINS.formatted(zone.name()))
        .toList();
  }

  private static List<String> toldBy(Survey survey, Function<SurveyReply, List<String>> findings) {
    return survey.coordinators().stream()
        .flatMap(
            one ->
                Stream.ofNullable(one.reply())
                    .flatMap(reply -> findings.apply(reply).stream())
                    .map(problem -> "coordinator " + one.entry().id() + " " + problem))
        .toList();
  }

  private static List<String> lossesOf(Survey.Zone zone, List<ProcessStatus> relays) {
    if (zone.connected() == null) {
      return List.of("the owner of zone %s did not report its relays".formatted(zone.name()));
    } else if (relays.isEmpty()) {
      return List.of("zone %s has no relay".formatted(zone.name()));
    }
    return relays.stream()
        .filter(relay -> !isConnected(relay) || relay.state() == State.UNHEALTHY)
        .map(ProcessStatus::condition)
        .toList();
  }

  private static boolean isConnected(ProcessStatus relay) {
    return relay.state() != State.DOWN && relay.state() != State.UNKNOWN;
  }

  private static List<String> singlePointsOfFailure(List<MemberHealth> catalog, Survey survey) {
    List<String> warnings = new ArrayList<>();
    if (catalog.size() < RestartRules.REDUNDANT_CATALOG) {
      warnings.add("the catalog has fewer than three members, and cannot bear the loss of one");
    }
    if (survey.coordinators().size() == 1) {
      warnings.add("there is only one coordinator");
    }
    return warnings;
  }

  private static List<String> expiring(
      List<ProcessStatus> processes, Instant after, Instant until, String verb) {
    List<String> findings = new ArrayList<>();
    for (ProcessStatus process : processes) {
      for (Expiry expiry : process.keys()) {
        if (expiry.at().isAfter(after) && !expiry.at().isAfter(until)) {
          findings.add(
              "the %s of %s %s at %s".formatted(expiry.key(), process.title(), verb, expiry.at()));
        }
      }
    }
    return findings;
  }

  private static List<String> shortened(List<String> findings) {
    if (findings.size() <= MAX_LISTED) {
      return findings;
    }
    List<String> first = new ArrayList<>(findings.subList(0, MAX_LISTED - 1));
    first.add(
        "%s, and %d more like it"
            .formatted(findings.get(MAX_LISTED - 1), findings.size() - MAX_LISTED));
    return first;
  }
}
