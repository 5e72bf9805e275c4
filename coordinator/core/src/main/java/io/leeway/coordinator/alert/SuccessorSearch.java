package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.SenderCount;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.datagram.SenderCensus.Task;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.time.CatalogTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the forgotten senders that one term has on one server have successors on
 * others. They do if a page's group has as many senders of their metrics and jobs as shortly before
 * they fell silent. A pod that only replaces a third one adds nothing to that number.
 *
 * <pre>
 * the stage    asks                                       for
 * HOLDER       the server that holds the page             the senders that it keeps, and since when
 * MEMBERS      each member that may have had such a job   how many it had then, and has now
 * GIVING_UP    the server that holds the page             those senders to be given up
 * </pre>
 *
 * <p>The page then ends as any other does. If some member cannot say how many it had, as after a
 * restart, the group must instead have as many as the row's {@link SenderCount}.
 */
final class SuccessorSearch {
  private enum Stage {
    HOLDER,
    MEMBERS,
    GIVING_UP
  }

  private final SeriesTurns agents;
  private final int termNumber;
  private final Witnesses term;
  private final Member holder;
  private final int zoneOfHolder;
  private final long beganAtUs;
  private final SenderCensus.Scope scope;
  private final Excused excused;
  private final SenderCount counted;

  /** The holder's counts of the kinds of sender that it keeps. */
  private final List<SenderCensus.Count> lost = new ArrayList<>();

  private Stage stage = Stage.HOLDER;
  private SenderPoll poll;

  /** Whether some server that had such senders may no longer be known by its profile. */
  private boolean mayOverlook;

  /** A sender counts as gained only once it is so old. The holder says how old. */
  private long overlapUs;

  SuccessorSearch(
      SeriesTurns agents,
      int termNumber,
      Witnesses term,
      Member holder,
      int zoneOfHolder,
      SenderCensus.Scope scope,
      Page row,
      SenderCount counted,
      long beganAtUs) {
    this.agents = agents;
    this.termNumber = termNumber;
    this.term = term;
    this.holder = holder;
    this.zoneOfHolder = zoneOfHolder;
    this.scope = scope;
    this.excused = row.excused();
    this.counted = counted;
    this.beganAtUs = beganAtUs;
    this.poll = pollOf(Task.COUNT_AS_HOLDER, row.sinceUs());
  }

  /** Takes in the replies and makes a beat's requests. It returns whether the search goes on. */
  boolean advance(long beatUs, MissingMembers missing, Catalog catalog) {
    while (!poll.advance(beatUs, missing, catalog)) {
      SenderCensus ofHolder = poll.told().get(holder.id());
      if (ofHolder == null || stage == Stage.GIVING_UP) {
        return false;
      } else if (stage == Stage.HOLDER && askMembers(ofHolder)) {
        stage = Stage.MEMBERS;
      } else if (stage == Stage.MEMBERS && areSucceeded()) {
        stage = Stage.GIVING_UP;
        poll = pollOf(Task.GIVE_UP, beganAtUs);
      } else {
        return false;
      }
    }
    return true;
  }

  /** Returns false if the holder keeps no sender. */
  private boolean askMembers(SenderCensus ofHolder) {
    long withinUs = 0;
    for (SenderCensus.Count count : ofHolder.counts()) {
      if (count.succeededWithinUs() > 0) {
        withinUs = Math.max(withinUs, count.succeededWithinUs());
        overlapUs = Math.max(overlapUs, count.overlapUs());
        lost.add(count);
      }
    }
    boolean isOld = withinUs >= CatalogTimes.FORGOTTEN_NAME_US;
    mayOverlook = isOld && !counted.equals(SenderCount.NONE);
    poll =
        pollOf(Task.COUNT_AS_HOLDER, beganAtUs - withinUs)
            .askingEach(
                record ->
                    (isOld && !mayOverlook)
                        || lost.stream().anyMatch(kind -> mayHave(record, kind)));
    return !lost.isEmpty();
  }

  /** A member that cannot say may have lost senders, which would explain new ones elsewhere. */
  private boolean areSucceeded() {
    if (mayOverlook
        || poll.uncounted().stream()
            .anyMatch(server -> poll.told().containsKey(server) || !excused.contains(server))) {
      Map<Integer, Integer> settled = poll.sum(counted::includes, SenderCensus.Count::settled);
      return lost.stream()
          .map(poll::kindOf)
          .allMatch(
              kind ->
                  settled.getOrDefault(kind, 0)
                      >= counted.byKind().getOrDefault(kind, Integer.MAX_VALUE));
    }
    Map<Integer, Integer> gains = poll.sum(any -> true, SenderCensus.Count::gain);
    return lost.stream().allMatch(kind -> gains.getOrDefault(poll.kindOf(kind), 0) >= 0);
  }

  private SenderPoll pollOf(Task ofHolder, long instantUs) {
    return new SenderPoll(
            agents,
            termNumber,
            term,
            server -> scope.with(server.equals(holder.id()) ? ofHolder : Task.COUNT, overlapUs),
            instantUs,
            beganAtUs)
        .asking(holder, zoneOfHolder);
  }

  private static boolean mayHave(@Nullable ProfileRecord record, SenderCensus.Count kind) {
    return record != null
        && record
            .profiles()
            .flatMap(profile -> profile.jobs().stream())
            .anyMatch(
                job ->
                    job.labels().getOrDefault(Job.LABEL, kind.job()).equals(kind.job())
                        && job.names().includes(kind.metric()));
  }
}
