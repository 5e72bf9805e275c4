package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.SenderCount;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Asks some of one term's members about their senders, a few at each beat. */
final class SenderPoll {
  private static final int MOST_TRIES = 5;

  /** No further zone is looked through at a beat once so many members have been, or are awaited. */
  private static final int MEMBERS_PER_BEAT = 2_000;

  private static final int MOST_AWAITED = 64;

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
  private final int termNumber;
  private final Witnesses term;
  private final Function<String, SenderCensus.Scope> scopeByServer;
  private final long instantUs;
  private final long beganAtUs;
  private final Deque<MemberSet.Slice> unsearched = new ArrayDeque<>();
  private final List<Question> awaited = new ArrayList<>();
  private final Map<String, SenderCensus> told = new HashMap<>();
  private final Set<String> uncounted = new HashSet<>();
  private Predicate<@Nullable ProfileRecord> isAsked = record -> false;

  /** Takes the instant to ask about, and a time that tells its replies from earlier ones. */
  SenderPoll(
      SeriesTurns agents,
      int termNumber,
      Witnesses term,
      Function<String, SenderCensus.Scope> scopeByServer,
      long instantUs,
      long beganAtUs) {
    this.agents = agents;
    this.termNumber = termNumber;
    this.term = term;
    this.scopeByServer = scopeByServer;
    this.instantUs = instantUs;
    this.beganAtUs = beganAtUs;
  }

  SenderPoll asking(Member member, int zone) {
    if (awaited.stream().noneMatch(question -> question.server.equals(member.id()))) {
      term.topicsOf(member).stream()
          .limit(1)
          .filter(topic -> topic.gauge().isEmpty())
          .forEach(topic -> awaited.add(new Question(member.id(), zone, topic.expression())));
    }
    return this;
  }

  SenderPoll askingEach(Predicate<@Nullable ProfileRecord> byProfile) {
    isAsked = byProfile;
    unsearched.addAll(term.members().slices());
    return this;
  }

  /** Takes in the replies and makes a beat's requests. It returns whether the poll goes on. */
  boolean advance(long beatUs, MissingMembers missing, Catalog catalog) {
    awaited.removeIf(this::isSettled);
    findMembers(missing, catalog);
    for (Question question : awaited.subList(0, Math.min(awaited.size(), MOST_AWAITED))) {
      SenderCensus.Scope scope = scopeByServer.apply(question.server);
      if (agents.askAgentIfRoom(
          asker ->
              scope.requestOf(
                  question.server, asker, question.zone, question.expression, instantUs, beganAtUs),
          beatUs,
          catalog.settings().timetable(),
          reply -> question.reply = reply)) {
        question.tries++;
      }
    }
    return !awaited.isEmpty() || !unsearched.isEmpty();
  }

  /** Returns the replies, by server. */
  Map<String, SenderCensus> told() {
    return told;
  }

  /** Returns the servers that were missing, gave no reply, or do not know what they had. */
  Set<String> uncounted() {
    return uncounted;
  }

  /** Only a sender of the same metric and job can succeed another. */
  int kindOf(SenderCensus.Count count) {
    return SenderCount.kindOf(termNumber, count.metric(), count.job());
  }

  /** Adds up one figure of some servers' replies, by the kind of sender. */
  Map<Integer, Integer> sum(Predicate<String> servers, ToIntFunction<SenderCensus.Count> figure) {
    Map<Integer, Integer> sums = new HashMap<>();
    told.entrySet().stream()
        .filter(reply -> servers.test(reply.getKey()))
        .flatMap(reply -> reply.getValue().counts().stream())
        .forEach(count -> sums.merge(kindOf(count), figure.applyAsInt(count), Integer::sum));
    return sums;
  }

  private boolean isSettled(Question question) {
    if (question.reply == null && question.tries < MOST_TRIES) {
      return false;
    }
    SenderCensus census = question.reply == null ? null : decode(question.reply);
    if (census == null || !census.reachesBack()) {
      uncounted.add(question.server);
    }
    if (census != null) {
      told.put(question.server, census);
    }
    return true;
  }

  private static @Nullable SenderCensus decode(Bytes reply) {
    try {
      return reply.decode(SenderCensus::read);
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  private void findMembers(MissingMembers missing, Catalog catalog) {
    int seen = 0;
    while (!unsearched.isEmpty() && seen < MEMBERS_PER_BEAT && awaited.size() < MOST_AWAITED) {
      MemberSet.Slice slice = unsearched.remove();
      Zone zone = slice.zone();
      seen += slice.positions().size();
      for (int index = 0; index < slice.positions().size(); index++) {
        Member member = zone.member(slice.positions().get(index));
        if (!isAsked.test(catalog.profiles().of(zone).of(member.id()))
            || told.containsKey(member.id())) {
          continue;
        } else if (missing.mayInclude(member.id())) {
          uncounted.add(member.id());
        } else {
          asking(member, zone.number());
        }
      }
    }
  }
}
