package io.leeway.simulation.trial;

import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.truth.ClaimedMembers;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * With a few servers dead and no other fault, every query that tolerates them is usable, and every
 * whole interval meets its bound if the dead leave room for that.
 */
final class LivingWithMissing {
  private static final int MOST_DEAD = 2;

  /** The first beat is the one at which their leases run out. */
  private static final int BEATS = 2;

  /** The dead leave room if they take no more than this share of the width. */
  private static final double ROOMY = 0.7;

  private final TrialContext context;
  private final ClockDoubts doubts;

  LivingWithMissing(TrialContext context) {
    this.context = context;
    this.doubts = new ClockDoubts(context.world());
  }

  /** Kills some servers of a cluster that has recovered, and looks at the answers. */
  void check(Fleet fleet, SeededRandom random) {
    context.world().network().tap(doubts);
    for (int left = random.count(1, MOST_DEAD); left > 0; left--) {
      SourceHost host = random.pick(fleet.servers()).host();
      context.trace().note("kills", host);
      host.kill();
    }
    for (int beat = 0; beat < BEATS; beat++) {
      context
          .timeline()
          .runUntil(
              context.timetable().beatAfter(context.nowUs()) + AnswerTimes.LATEST_DEADLINE_US);
    }
    for (CoordinatorHost host : context.world().coordinators()) {
      for (StandingQuery standing : context.catalog().queries().values()) {
        check(standing.query(), host.coordinatorApi().latest(standing));
      }
    }
  }

  private void check(Query query, Answer answer) {
    if (answer.groups().isEmpty()) {
      check(query, Map.of(), answer.result(), answer);
    }
    answer.groups().forEach(group -> check(query, group.labels(), group.result(), answer));
  }

  private void check(Query query, Map<String, String> labels, Result value, Answer answer) {
    // With "or silent", a dead server's own target is listed, and has no value.
    boolean isOfTheDead =
        query.alert() != null
            && query.alert().countsSilence()
            && value.missingSources().contains(labels.getOrDefault("instance", ""));
    if (value.range() == null || value.missing() == 0 || isOfTheDead) {
      return;
    }
    if (value.coverage().tolerated()
        && value.actOn() == null
        && !isUnusableByClocks(query, labels, value, answer.timestampUs())) {
      throw new Violation(this, query + " tolerates its dead, yet is not usable: " + answer);
    }
    if (TrueValue.isModelled(query)
        && !value.withinBound()
        && !isAnyOutlier(value)
        && ClaimedMembers.missingIn(answer).stream()
            .noneMatch(dead -> TrueValue.mayHaveSeries(dead, query, context.truth().fleet()))
        && !doubts.explain(
            context,
            query,
            labels,
            value,
            value.range(),
            requireNonNullElse(value.reported(), value.range()),
            answer.timestampUs())
        && leaveRoom(TrueValue.ofGroup(query, labels), value, answer.timestampUs())) {
      throw new Violation(this, query + " has room for its dead, yet is too wide: " + answer);
    }
  }

  /**
   * A ranking is usable only if each leader fits the bound, so each that does not needs an excuse.
   */
  private boolean isUnusableByClocks(
      Query query, Map<String, String> labels, Result value, long instantUs) {
    List<Range> tooWide =
        Stream.concat(
                Stream.ofNullable(value.reported()),
                value.ranking().stream().flatMap(leader -> Stream.ofNullable(leader.reported())))
            .filter(range -> range.width() > query.bound().allowedWidth(range))
            .toList();
    return !tooWide.isEmpty()
        && tooWide.stream()
            .allMatch(
                range -> doubts.explain(context, query, labels, value, range, range, instantUs));
  }

  /** A dead member that was last heard outside its range may be anywhere, and so leaves no room. */
  private static boolean isAnyOutlier(Result value) {
    return value.coverage().missing().parts().stream()
        .flatMap(
            part -> IntStream.range(0, part.sources().size()).mapToObj(part.assumed()::rangeOf))
        .anyMatch(Range::isOpen);
  }

  /** Of a ranking nothing is asked here, since a dead member may be anywhere in it. */
  private boolean leaveRoom(Query query, Result value, long instantUs) {
    Set<String> dead = Set.copyOf(value.missingSources());
    return value.ranking().isEmpty()
        && context.truth().moments(query, instantUs).stream()
            .map(moment -> moment.forgetting(metric -> dead).span())
            .allMatch(
                span ->
                    span.filter(best -> best.width() <= ROOMY * query.bound().allowedWidth(best))
                        .isPresent());
  }
}
