package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Alert;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.Truth;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A server is up only at an instant for which a relay had its report, and silent only at one for
 * which its relay gave up on it. Alerts on that, and those with {@code or silent}, agree.
 */
final class TrueDeadHosts implements Invariant {
  private final Truth truth;

  TrueDeadHosts(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    String text = claim.query().expression().toString();
    Alert alert = claim.query().alert();
    if (alert == null && text.startsWith("leeway_source_up")) {
      claim.answer().groups().forEach(group -> checkValue(claim, group));
    } else if (alert == null && text.equals("sum(leeway_source_up)")) {
      checkSum(claim);
    } else if (alert != null && (text.equals("leeway_source_up == 0") || hasKnownTargets(alert))) {
      checkAlert(claim, alert);
    }
  }

  private boolean hasKnownTargets(Alert alert) {
    return alert.countsSilence() && !truth.pages().hasUnrecordedSeriesOf(List.of("up"));
  }

  private void checkValue(Claim claim, Answer.Group group) {
    Range range = group.result().range();
    String id = instanceOf(group);
    long instantUs = claim.answer().timestampUs();
    if (range != null) {
      require(range.lo() <= 0 || mayBeHeard(id, instantUs), id + " was not heard", claim);
      require(range.hi() >= 1 || mayBeSilent(id, instantUs), id + " was not silent", claim);
    }
  }

  private void checkSum(Claim claim) {
    Range range = claim.answer().range();
    long instantUs = claim.answer().timestampUs();
    require(
        range == null
            || claim.rosters().stream()
                .map(TrueDeadHosts::membersOf)
                .anyMatch(
                    ids ->
                        range.lo() <= ids.stream().filter(id -> mayBeHeard(id, instantUs)).count()
                            && ids.stream().filter(id -> !mayBeSilent(id, instantUs)).count()
                                <= range.hi()),
        "it miscounts the servers that are up",
        claim);
  }

  private void checkAlert(Claim claim, Alert alert) {
    Answer answer = claim.answer();
    for (Answer.Group group : answer.groups()) {
      String id = instanceOf(group);
      LongPredicate isDown =
          atUs -> mayBeSilent(id, atUs) || (alert.countsSilence() && mayShowUp(id, 0, atUs));
      require(
          group.result().alert() != AlertState.FIRING
              || TrueAlerts.isBorneOut(
                  truth, alert, answer.timestampUs(), AlertState.FIRING, isDown)
              || wasDownWheneverSampled(claim, group, isDown),
          "it is wrongly firing for " + id,
          claim);
    }
    if (answer.result().alert() == AlertState.CLEAR && claim.namesAllMissing()) {
      require(
          claim.rosters().stream()
              .map(TrueDeadHosts::membersOf)
              .anyMatch(
                  ids ->
                      ids.stream()
                          .allMatch(id -> isOverlooked(claim, id) || mayBeClear(claim, alert, id))),
          "it is wrongly clear",
          claim);
    }
  }

  /** A target's wait is paused while its agent is heard, but has no sample of it. */
  private boolean wasDownWheneverSampled(Claim claim, Answer.Group group, LongPredicate isDown) {
    Alert alert = requireNonNull(claim.query().alert());
    String id = instanceOf(group);
    long instantUs = claim.answer().timestampUs();
    LongPredicate wasUnsampled =
        atUs ->
            mayBeHeard(id, atUs)
                && (truth.hadLatelyStarted(id, atUs) || truth.hadLatelyLackedAPage(id, atUs));
    return alert.countsSilence()
        && requireNonNull(group.result().alertDecision()).basis() == Basis.REPORTED
        && isDown.test(instantUs)
        && TrueAlerts.hasHeldAroundGaps(
            truth,
            alert,
            claim.revision().standing().sinceUs(),
            instantUs,
            isDown,
            wasUnsampled.negate(),
            wasUnsampled);
  }

  /** A tolerance may overlook any missing server but a silent one. */
  private static boolean isOverlooked(Claim claim, String id) {
    Result result = claim.answer().result();
    return requireNonNull(result.alertDecision()).basis() == Basis.REPORTED
        && result.coverage().missing().parts().stream()
            .filter(
                part ->
                    part.reason() != Reason.SOURCE_SILENT
                        || part.awaited()
                        || requireNonNull(claim.query().alert()).forUs() > 0)
            .anyMatch(part -> part.sources().contains(part.zone().positionOf(id)));
  }

  /**
   * At an earlier instant of the wait, a tolerance may have overlooked any server that it lacked.
   */
  private boolean mayBeClear(Claim claim, Alert alert, String id) {
    long instantUs = claim.answer().timestampUs();
    boolean isTolerant =
        requireNonNull(claim.answer().result().alertDecision()).basis() == Basis.REPORTED;
    return TrueAlerts.isBorneOut(
        truth,
        alert,
        instantUs,
        AlertState.CLEAR,
        atUs ->
            (mayBeHeard(id, atUs) && (!alert.countsSilence() || mayShowUp(id, 1, atUs)))
                || (atUs < instantUs && (isTolerant || mayBeNoMember(id, atUs))));
  }

  private boolean mayBeNoMember(String id, long instantUs) {
    return truth.catalogHistory().rostersAt(instantUs).stream()
        .anyMatch(roster -> !membersOf(roster).contains(id));
  }

  private boolean mayShowUp(String id, double value, long instantUs) {
    return truth.pages().pagesAt(id, instantUs).stream()
        .flatMap(page -> page.of("up"))
        .anyMatch(line -> line.value() == value);
  }

  private boolean mayBeHeard(String id, long instantUs) {
    return truth.attendance().mayBeHeard(id, instantUs);
  }

  private boolean mayBeSilent(String id, long instantUs) {
    return truth.catalogHistory().rostersAt(instantUs).stream()
        .flatMap(roster -> roster.zones().stream())
        .filter(zone -> zone.positionOf(id) >= 0)
        .anyMatch(zone -> truth.attendance().mayBeSilent(id, zone.name(), instantUs));
  }

  private static String instanceOf(Answer.Group group) {
    return requireNonNull(group.labels().get("instance"));
  }

  private static List<String> membersOf(Roster roster) {
    return roster.zones().stream()
        .flatMap(
            zone ->
                zone.members().stream()
                    .map(Member::id)
                    .filter(id -> !zone.maintenance().containsKey(id)))
        .distinct()
        .toList();
  }
}
