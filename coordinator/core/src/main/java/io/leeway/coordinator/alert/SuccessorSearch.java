package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.datagram.SenderCensus.Task;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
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
 * MEMBERS      each member that may have had such a job   how many it has gained since then
 * GIVING_UP    the server that holds the page             those senders to be given up
 * </pre>
 *
 * <p>The page then ends as any other does. Whatever is in doubt ends the search, and keeps the
 * page.
 */
final class SuccessorSearch {
  private enum Stage {
    HOLDER,
    MEMBERS,
    GIVING_UP,
    OVER
  }

  private static final int MOST_TRIES = 5;

  /** No further zone is looked through at a beat once so many members have been, or are awaited. */
  private static final int MEMBERS_PER_BEAT = 2_000;

  private static final int MOST_AWAITED = 64;

  private record Kind(String metric, String job) {}

  private static final class Question {
    final String server;
    final int zone;
    final long expression;
    @Nullable Bytes reply;
    int tries;

    Question(String server, int zone, long expression) {
      this.server = server;
      this.zone = zone;
      this.expression = expression;
    }
  }

  private final SeriesTurns agents;
  private final Witnesses term;
  private final Member holder;
  private final int zoneOfHolder;
  private final long beganAtUs;
  private final SenderCensus.Scope scope;
  private final Excused excused;
  private final Deque<MemberSet.Slice> unsearched;
  private final List<Question> awaited = new ArrayList<>();
  private final Map<Kind, Integer> gains = new HashMap<>();
  private Stage stage = Stage.HOLDER;

  /** The instant that the present stage asks about. */
  private long instantUs;

  /** A sender counts as gained only once it is so old. The holder says how old. */
  private long overlapUs;

  SuccessorSearch(
      SeriesTurns agents,
      Witnesses term,
      Member holder,
      int zoneOfHolder,
      SenderCensus.Scope scope,
      Page row,
      long beganAtUs) {
    this.agents = agents;
    this.term = term;
    this.holder = holder;
    this.zoneOfHolder = zoneOfHolder;
    this.scope = scope;
    this.excused = row.excused();
    this.instantUs = row.sinceUs();
    this.beganAtUs = beganAtUs;
    this.unsearched = new ArrayDeque<>(term.members().slices());
    await(holder, zoneOfHolder);
  }

  /** Takes in the replies and makes a beat's requests. It returns whether the search goes on. */
  boolean advance(long beatUs, MissingMembers missing, Catalog catalog) {
    awaited.removeIf(this::takeReply);
    if (stage == Stage.HOLDER && awaited.isEmpty()) {
      stage = gains.isEmpty() ? Stage.OVER : Stage.MEMBERS;
    }
    if (stage == Stage.MEMBERS) {
      findMembers(missing, catalog);
    }
    if (stage != Stage.OVER && awaited.isEmpty() && unsearched.isEmpty()) {
      boolean areSucceeded = gains.values().stream().allMatch(gain -> gain >= 0);
      stage = stage == Stage.MEMBERS && areSucceeded ? Stage.GIVING_UP : Stage.OVER;
      instantUs = beganAtUs;
      await(holder, zoneOfHolder);
    }
    for (int i = 0; stage != Stage.OVER && i < Math.min(awaited.size(), MOST_AWAITED); i++) {
      ask(awaited.get(i), beatUs, catalog.settings().timetable());
    }
    return stage != Stage.OVER;
  }

  private void ask(Question question, long beatUs, Timetable timetable) {
    Task ofHolder = stage == Stage.GIVING_UP ? Task.GIVE_UP : Task.COUNT_AS_HOLDER;
    SenderCensus.Scope asked =
        scope.with(question.server.equals(holder.id()) ? ofHolder : Task.COUNT, overlapUs);
    if (agents.askAgentIfRoom(
        asker ->
            asked.requestOf(
                question.server, asker, question.zone, question.expression, instantUs, beganAtUs),
        beatUs,
        timetable,
        reply -> question.reply = reply)) {
      stage = ++question.tries > MOST_TRIES ? Stage.OVER : stage;
    }
  }

  private boolean takeReply(Question question) {
    if (question.reply == null) {
      return false;
    }
    try {
      for (SenderCensus.Count count : question.reply.decode(SenderCensus::read).counts()) {
        Kind kind = new Kind(count.metric(), count.job());
        if (stage == Stage.MEMBERS) {
          gains.computeIfPresent(kind, (same, gain) -> gain + count.gain());
        } else if (stage == Stage.HOLDER && count.succeededWithinUs() > 0) {
          long fromUs = beganAtUs - count.succeededWithinUs();
          instantUs = gains.isEmpty() ? fromUs : Math.min(instantUs, fromUs);
          overlapUs = Math.max(overlapUs, count.overlapUs());
          gains.put(kind, 0);
        }
      }
    } catch (MalformedMessageException e) {
      stage = Stage.OVER;
    }
    return true;
  }

  /**
   * A member that has gone missing may have lost senders, which would explain new ones elsewhere.
   */
  private void findMembers(MissingMembers missing, Catalog catalog) {
    // By now a profile may have forgotten that its server had a sender at the instant.
    boolean asksAll = beganAtUs - instantUs >= CatalogTimes.FORGOTTEN_NAME_US;
    int seen = 0;
    while (!unsearched.isEmpty() && seen < MEMBERS_PER_BEAT && awaited.size() < MOST_AWAITED) {
      MemberSet.Slice slice = unsearched.remove();
      Zone zone = slice.zone();
      seen += slice.positions().size();
      for (int index = 0; index < slice.positions().size(); index++) {
        Member member = zone.member(slice.positions().get(index));
        ProfileRecord record = catalog.profiles().of(zone).of(member.id());
        if (!asksAll
            && !member.id().equals(holder.id())
            && gains.keySet().stream().noneMatch(kind -> mayHave(record, kind))) {
          continue;
        } else if (!missing.mayInclude(member.id())) {
          await(member, zone.number());
        } else if (!excused.contains(member.id())) {
          stage = Stage.OVER;
          return;
        }
      }
    }
  }

  private static boolean mayHave(@Nullable ProfileRecord record, Kind kind) {
    return record != null
        && record
            .profiles()
            .flatMap(profile -> profile.jobs().stream())
            .anyMatch(
                job ->
                    job.labels().getOrDefault(Job.LABEL, kind.job()).equals(kind.job())
                        && job.names().includes(kind.metric()));
  }

  private void await(Member member, int zone) {
    term.topicsOf(member).stream()
        .limit(1)
        .filter(topic -> topic.gauge().isEmpty())
        .forEach(topic -> awaited.add(new Question(member.id(), zone, topic.expression())));
  }
}
