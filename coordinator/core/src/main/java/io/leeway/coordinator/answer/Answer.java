package io.leeway.coordinator.answer;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Need;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a query at one instant.
 *
 * @param expiresUs from when it must not be shown as current
 * @param result its interval and label or, if it has groups, their combined status
 * @param groups every group that has members at the instant, or whose series some member reported
 * @param unlisted the states of an alert's other groups
 * @param unheardZones the zones whose lists of new servers it lacks, so that it may have more
 *     members
 */
public record Answer(
    String query,
    long revision,
    long timestampUs,
    long expiresUs,
    Result result,
    List<Group> groups,
    UnlistedAlerts unlisted,
    List<String> unheardZones) {

  public Answer(
      String query,
      long revision,
      long timestampUs,
      long expiresUs,
      Result result,
      List<Group> groups,
      UnlistedAlerts unlisted) {
    this(query, revision, timestampUs, expiresUs, result, groups, unlisted, List.of());
  }

  public Answer(
      String query,
      long revision,
      long timestampUs,
      long expiresUs,
      Result result,
      List<Group> groups) {
    this(query, revision, timestampUs, expiresUs, result, groups, UnlistedAlerts.NONE);
  }

  /** The members or the series that share these labels. */
  public record Group(SortedMap<String, String> labels, Result result) {}

  public static Answer unavailable(
      StandingQuery query, long timestampUs, long expiresUs, Reason reason) {
    return unavailable(query, timestampUs, expiresUs, Result.unavailable(reason));
  }

  public static Answer unavailable(
      StandingQuery query, long timestampUs, long expiresUs, Result none) {
    Result result = query.query().alert() == null ? none : none.withAlert(AlertDecision.UNKNOWN);
    return new Answer(query.id(), query.revision(), timestampUs, expiresUs, result, List.of());
  }

  /** Returns whether it or one of its groups lacks any of some members of one zone. */
  public boolean missesAnyOf(Zone zone, BitSet positions) {
    boolean misses = result.coverage().missing().includeAnyOf(zone, positions);
    for (Group group : groups) {
      misses = misses || group.result().coverage().missing().includeAnyOf(zone, positions);
    }
    return misses;
  }

  /**
   * Returns the same answer, in which some missing members of one zone are neither counted nor
   * named.
   */
  public Answer notCounting(Zone zone, BitSet positions) {
    List<Group> recounted =
        groups.stream()
            .map(group -> new Group(group.labels(), group.result().notCounting(zone, positions)))
            .toList();
    return new Answer(
        query,
        revision,
        timestampUs,
        expiresUs,
        result.notCounting(zone, positions),
        recounted,
        unlisted,
        unheardZones);
  }

  public Answer withUnheardZones(List<String> zones) {
    return new Answer(query, revision, timestampUs, expiresUs, result, groups, unlisted, zones);
  }

  /** Returns whether it has a value, and nothing in it says that a member may be lacking. */
  public boolean claimsAllMembers() {
    return status() != Status.UNAVAILABLE
        && reason() != Reason.CATALOG_UNCONFIRMED
        && result.coverage().isComplete();
  }

  /**
   * Returns the same answer, of which a late zone may have more members. Each interval that those
   * could move is open. Only a query that tolerates missing members may then be acted on, or be
   * clear.
   *
   * @param mayGain whether the zone may have a member of the group with some labels
   */
  public Answer withLateZone(Query asked, Predicate<Map<String, String>> mayGain) {
    boolean isTolerant = !asked.tolerance().isNone();
    BiFunction<Map<String, String>, Result, Result> change =
        (labels, part) ->
            part.coverage().missing().isAnyOfASilentZone() || !mayGain.test(labels)
                ? part
                : (part.coverage().isComplete() ? part.withLateZone(isTolerant) : part)
                    .withUnknownMembers(asked.bound());
    UnaryOperator<Group> ofGroup =
        group -> new Group(group.labels(), change.apply(group.labels(), group.result()));
    List<Group> listed = groups.stream().map(ofGroup).toList();
    UnlistedAlerts rest =
        new UnlistedAlerts(
            unlisted.gone().stream().map(ofGroup).toList(),
            unlisted.others().stream()
                .map(
                    some ->
                        new UnlistedAlerts.Others(
                            some.labels(), change.apply(some.labels(), some.result())))
                .toList());
    boolean isAnyWidened =
        claimsAllMembers()
            || Stream.concat(
                    Stream.concat(listed.stream(), rest.gone().stream()).map(Group::result),
                    rest.others().stream().map(UnlistedAlerts.Others::result))
                .anyMatch(part -> part.reason() == Reason.ZONE_SILENT && part.missing() == 0);
    Result whole =
        result.range() != null
            ? change.apply(Map.of(), result)
            : (isAnyWidened ? result.withLateZone(isTolerant) : result).noBetterThan(listed);
    return new Answer(query, revision, timestampUs, expiresUs, whole, listed, rest, unheardZones);
  }

  /**
   * Returns the answer that clients are given if some members may have series in inputs that have
   * never been read. Each interval that those could change is open, and what has been read becomes
   * its {@code reported}. It may be acted on, and decides an alert, exactly if it did before.
   */
  public Answer withUnreadInputs(UnreadMembers unread) {
    UnaryOperator<Group> ofGroup =
        group -> new Group(group.labels(), unread.widen(group.labels(), group.result()));
    return new Answer(
        query,
        revision,
        timestampUs,
        expiresUs,
        unread.widen(Map.of(), result),
        groups.stream().map(ofGroup).toList(),
        new UnlistedAlerts(
            unlisted.gone().stream().map(ofGroup).toList(),
            unlisted.others().stream()
                .map(
                    some ->
                        new UnlistedAlerts.Others(
                            some.labels(), unread.widen(some.labels(), some.result())))
                .toList()),
        unheardZones);
  }

  /**
   * Returns the same answer with other alerts, of which the whole answer's follows from its
   * groups'.
   *
   * @param ofGroup gives the alert of each group, or of an answer that has no groups
   * @param ofUnlisted gives the alert that stands for the groups that some members may also have
   */
  public Answer withAlerts(
      Function<Group, AlertDecision> ofGroup, Function<Result, AlertDecision> ofUnlisted) {
    List<AlertDecision> all = new ArrayList<>();
    List<Group> listed = withAlerts(groups, ofGroup, all);
    List<Group> gone = withAlerts(unlisted.gone(), ofGroup, all);
    List<UnlistedAlerts.Others> others = new ArrayList<>(unlisted.others().size());
    for (UnlistedAlerts.Others some : unlisted.others()) {
      AlertDecision decision = ofUnlisted.apply(some.result());
      all.add(decision);
      others.add(new UnlistedAlerts.Others(some.labels(), some.result().withAlert(decision)));
    }
    UnlistedAlerts rest = new UnlistedAlerts(gone, others);
    AlertDecision whole =
        all.isEmpty()
            ? ofGroup.apply(new Group(Collections.emptySortedMap(), result))
            : AlertDecision.ofGroups(all);
    return new Answer(
        query,
        revision,
        timestampUs,
        expiresUs,
        result.withAlert(status() == Status.UNAVAILABLE ? AlertDecision.UNKNOWN : whole),
        listed,
        rest,
        unheardZones);
  }

  private static List<Group> withAlerts(
      List<Group> groups, Function<Group, AlertDecision> ofGroup, List<AlertDecision> all) {
    List<Group> decided = new ArrayList<>(groups.size());
    for (Group group : groups) {
      AlertDecision decision = ofGroup.apply(group);
      all.add(decision);
      decided.add(new Group(group.labels(), group.result().withAlert(decision)));
    }
    return decided;
  }

  /** Returns only what it says of the query as a whole. */
  public Answer withoutGroups() {
    return new Answer(
        query,
        revision,
        timestampUs,
        expiresUs,
        result,
        List.of(),
        UnlistedAlerts.NONE,
        unheardZones);
  }

  public Status status() {
    return result.status();
  }

  /** Returns whether it meets its bound, with no more members missing than its query tolerates. */
  public boolean mayBeActedOn() {
    return result.actOn() != null;
  }

  public @Nullable Range range() {
    return result.range();
  }

  public @Nullable Reason reason() {
    return result.reason();
  }

  public int members() {
    return result.members();
  }

  /**
   * Whether its alert is about anything. One such as {@code absent(x)} is, even with no members,
   * since its query says what the lack of series means.
   */
  public boolean hasSubject(Expression expression) {
    return members() > 0
        || !expression.lookups().isEmpty()
        || result.alert() == AlertState.FIRING
        || (status() != Status.UNAVAILABLE
            && expression.uses().stream().anyMatch(use -> use.need() == Need.OPTIONAL));
  }

  public int missing() {
    return result.missing();
  }

  public List<String> missingSources() {
    return result.missingSources();
  }

  public @Nullable Range reported() {
    return result.reported();
  }

  /** How much it leaves open. Of two that are otherwise alike, the one with less is the better. */
  public int doubts() {
    int doubts = result.doubts() + unheardZones.size();
    for (Group group : groups) {
      doubts += group.result().doubts();
    }
    return doubts;
  }
}
