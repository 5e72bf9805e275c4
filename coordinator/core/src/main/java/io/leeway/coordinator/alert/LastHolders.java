package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.formula.Truth;
import io.leeway.model.profile.Holding;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.BeatValues;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the servers that had an {@code absent}'s series last, by asking its possible holders about
 * the beat before the series went. Its waiting row names them, and the alert is unknown while they
 * are all in maintenance. Profiles cannot tell them from others if the rule tests a value.
 */
final class LastHolders {
  /** If more lost the series at once, or might have had it, the row names nobody. */
  private static final int MOST_NAMED = 10;

  private static final int MOST_ASKED = 2_000;

  /** A server that has not replied after so many requests is taken not to have had it. */
  private static final int MOST_TRIES = 3;

  private static final class Question {
    final Member member;
    final int zone;
    final Witnesses.Topic topic;
    @Nullable Bytes reply;
    int tries;

    Question(Member member, int zone, Witnesses.Topic topic) {
      this.member = member;
      this.zone = zone;
      this.topic = topic;
    }
  }

  private final SeriesTurns agents;
  private final Formula.Absent absent;
  private final int term;
  private final List<Question> asked = new ArrayList<>(0);
  private final SortedSet<String> found = new TreeSet<>();

  /** The latest beat at which the series was seen. */
  private long seenUs = Long.MIN_VALUE;

  private long askedAtUs = Long.MIN_VALUE;
  private boolean hasAsked;

  private LastHolders(SeriesTurns agents, Formula.Absent absent) {
    this.agents = agents;
    this.absent = absent;
    this.term = leavesOf(absent).get(0).term();
  }

  static @Nullable LastHolders of(Query query, SeriesTurns agents) {
    Formula.Absent absent = absentOf(query);
    return absent == null ? null : new LastHolders(agents, absent);
  }

  static boolean areSoughtFor(Query query) {
    return absentOf(query) != null;
  }

  /**
   * Returns the {@code absent} that an alert's only group comes from, or null. The right side of
   * {@code and} or {@code unless} can only take that group away.
   */
  private static Formula.@Nullable Absent absentOf(Query query) {
    Formula part = query.expression().formula();
    while (part instanceof SetOperation set
        && set.operator() != Operator.OR
        && query.expression().lookups().isEmpty()) {
      part = set.left();
    }
    while (part instanceof Formula.Relabel labelled) {
      part = labelled.operand();
    }
    return part instanceof Formula.Absent absent
            && !query.expression().isGrouped()
            && leavesOf(absent).size() == 1
        ? absent
        : null;
  }

  private static List<Formula.Leaf> leavesOf(Formula formula) {
    return formula
        .parts()
        .filter(Formula.Leaf.class::isInstance)
        .map(Formula.Leaf.class::cast)
        .toList();
  }

  /** Returns whether a condition that fails may do so only through its other parts. */
  boolean isSeriesGone(Finding finding) {
    Silence evidence = finding.evidence();
    return evidence != null
        && evidence.query().expression().formula() instanceof SetOperation
        && evidence.overReported(absent).presence() != Truth.FALSE;
  }

  /** Returns whether a row is waiting for servers that are all in maintenance. */
  static boolean areRestingFor(Page row, Catalog catalog) {
    return row.phase() == Page.Phase.WAITING
        && !row.servers().isEmpty()
        && row.servers().stream()
            .allMatch(
                server -> {
                  Zone zone = catalog.rosters().homeOf(server);
                  return zone != null && zone.maintenance().containsKey(server);
                });
  }

  /** Takes each answer's finding, and returns the last holders if they are known. */
  List<String> follow(Finding finding, long instantUs, Catalog catalog) {
    Timetable timetable = catalog.settings().timetable();
    Silence evidence = finding.evidence();
    if (!timetable.isBeat(instantUs) || evidence == null) {
      return List.of();
    } else if (finding.holdsOverAll() == Truth.FALSE && !isSeriesGone(finding)) {
      seenUs = instantUs;
      hasAsked = false;
      asked.clear();
      found.clear();
      return List.of();
    }
    Replayer replayer = Replayer.of(evidence);
    if (replayer != null && seenUs >= instantUs - BeatValues.MAX_BEATS * timetable.beatUs()) {
      if (!hasAsked && isWorthAsking(finding, catalog)) {
        findHolders(replayer, catalog);
        hasAsked = true;
      }
      asked.removeIf(question -> takeReply(replayer, question));
      if (askedAtUs != instantUs) {
        askedAtUs = instantUs;
        asked.forEach(question -> ask(question, timetable));
      }
    }
    return asked.isEmpty() && found.size() <= MOST_NAMED ? List.copyOf(found) : List.of();
  }

  /** A holder that is only missing will most likely be back with the series. */
  private static boolean isWorthAsking(Finding finding, Catalog catalog) {
    return finding.holds() == Truth.TRUE
        || !catalog.rosters().latest().zonesWithMaintenance().isEmpty();
  }

  /** A server in maintenance is no longer a member, but its agent may well still run. */
  private void findHolders(Replayer replayer, Catalog catalog) {
    Witnesses witnesses = replayer.terms().get(term);
    Term held = replayer.query().expression().terms().get(term);
    SoughtSeries sought = SoughtSeries.of(held);
    for (Zone zone : catalog.rosters().latest().zones()) {
      ZoneProfiles profiles = catalog.profiles().of(zone);
      Holding holding = profiles.holdersOf(sought, zone);
      BitSet positions = (BitSet) holding.holders().clone();
      positions.or(holding.former());
      zone.maintenance().keySet().forEach(id -> positions.set(zone.positionOf(id)));
      for (Member member : positions.stream().mapToObj(zone::member).toList()) {
        if (member.isMemberOf(held) && !zone.isOfUnenrolled()) {
          witnesses.topicsOf(member).stream()
              .limit(1)
              .forEach(topic -> asked.add(new Question(member, zone.number(), topic)));
        }
      }
      if (asked.size() > MOST_ASKED) {
        asked.clear();
        return;
      }
    }
  }

  private void ask(Question question, Timetable timetable) {
    long beatUs = seenUs;
    boolean isAsked =
        agents.askAgentIfRoom(
            asker ->
                new ReplayRequest(
                    question.member.id(),
                    asker,
                    question.zone,
                    question.topic.gauge(),
                    question.topic.expression(),
                    beatUs,
                    beatUs,
                    0),
            askedAtUs,
            timetable,
            reply -> question.reply = reply);
    question.tries += isAsked ? 1 : 0;
  }

  /** Returns whether the question is settled. */
  private boolean takeReply(Replayer replayer, Question question) {
    Bytes reply = question.reply;
    Witnesses witnesses = replayer.terms().get(term);
    if (reply == null) {
      return question.tries >= MOST_TRIES;
    }
    List<KeyedValue> values = ReplayInquiries.decode(reply).get(seenUs);
    if (values != null
        && witnesses.read(question.member, List.of(values)) != null
        && Silence.picked(
                replayer.picks().get(replayer.query().expression().terms().get(term)), values)
            .stream()
            .anyMatch(value -> value.surely() > 0)) {
      found.add(question.member.id());
    }
    return true;
  }
}
