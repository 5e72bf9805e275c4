package io.leeway.coordinator.evidence;

import io.leeway.coordinator.evidence.LastTallies.Asked;
import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Works out what the servers that went missing together with a zone's relay last had. The next
 * relay has no report of them, but they are the difference between its tallies and the old one's.
 */
final class LostReportFinder {
  /** A new session may take so many beats to be told all its questions. */
  private static final int BEATS_TO_PLAN = 30;

  /** A zone that has lost more cells than this tells of only its first shares. */
  private static final int MAX_CELLS = 10_000;

  /** What some servers of a subject added to its tally in an earlier session. */
  private static final class Share {
    final Subject subject;
    final ZoneEvidence old;
    final int number;
    Positions servers;

    /** It is null until a later session has tallied the subject, and then it only shrinks. */
    @Nullable KeyedSummary values;

    Share(ZoneEvidence old, int number) {
      this.subject = old.subject(number);
      this.old = old;
      this.number = number;
      this.servers = subject.sources().without(old.lackedBy(number));
    }
  }

  /** The last two beats that had tallies, since the last may cover only a few subjects. */
  private final List<ZoneEvidence> recent = new ArrayList<>();

  private final List<Share> shares = new ArrayList<>();
  private Map<Asked, KeyedSummary> told = Map.of();
  private @Nullable ZoneEvidence current;
  private int beatsOfSession;

  /** Takes a beat's evidence after each digest, and returns null if that has changed nothing. */
  @Nullable LostReports onEvidence(ZoneEvidence evidence) {
    if (evidence != current) {
      turnTo(evidence);
    }
    if (shares.isEmpty() || !evidence.isComplete()) {
      return null;
    }
    shares.removeIf(share -> !follow(share, evidence));
    Map<Asked, KeyedSummary> found = new LinkedHashMap<>();
    int cells = 0;
    for (Share share : shares) {
      if (share.values != null && cells + share.values.size() <= MAX_CELLS) {
        cells += share.values.size();
        found.putIfAbsent(Asked.of(share.subject.question(), share.servers), share.values);
      }
    }
    if (found.equals(told)) {
      return null;
    }
    told = found;
    return new LostReports(new LastTallies(evidence.zone().number(), evidence.instantUs(), found));
  }

  private void turnTo(ZoneEvidence next) {
    if (current != null && current.tallies().size() > 0) {
      recent.add(current);
      recent.subList(0, Math.max(0, recent.size() - 2)).clear();
    }
    current = next;
    beatsOfSession++;
    if (!recent.isEmpty() && recent.get(0).relaySession() != next.relaySession()) {
      Map<Subject, Share> bySubject = new LinkedHashMap<>();
      for (ZoneEvidence old : recent) {
        for (int number = 0; number < old.tallies().size(); number++) {
          if (old.tallies().subject(number) != null) {
            bySubject.put(old.subject(number), new Share(old, number));
          }
        }
      }
      shares.addAll(bySubject.values());
      recent.clear();
      beatsOfSession = 0;
    }
  }

  /** Takes from a share what the evidence has again, and returns whether anything is left. */
  private boolean follow(Share share, ZoneEvidence evidence) {
    int number = evidence.numberOf(share.subject);
    if (number < 0) {
      // No tally of other members can be compared, so the share lasts only while it is untouched.
      return share.values == null
          ? beatsOfSession < BEATS_TO_PLAN
          : share.servers.stream()
              .allMatch(
                  server ->
                      isSameServer(share, server, evidence) && !evidence.present().get(server));
    }
    Positions lacked = evidence.lackedBy(number);
    share.servers =
        share.servers.where(
            server ->
                lacked.contains(server)
                    && isSameServer(share, server, evidence)
                    && !isTold(share, server, evidence));
    if (share.servers.size() == 0) {
      return false;
    }
    share.values = remainder(share, KeyedSummary.of(evidence.tallies().values(), number));
    return share.values.size() > 0;
  }

  private static boolean isSameServer(Share share, int server, ZoneEvidence evidence) {
    Member then = share.old.zone().occupant(server);
    Member now = evidence.zone().occupant(server);
    return then != null && now != null && now.id().equals(then.id());
  }

  private static boolean isTold(Share share, int server, ZoneEvidence evidence) {
    LastReport report =
        evidence.relaySession().lastReports().of(evidence.zone().member(server).id());
    return report != null
        && (report.isPending() || report.valueOf(share.subject.question().key()) != null);
  }

  private static KeyedSummary remainder(Share share, KeyedSummary now) {
    KeyedSummary before = KeyedSummary.of(share.old.tallies().values(), share.number);
    KeyedSummary sofar = share.values == null ? before : share.values;
    Question question = share.subject.question();
    if (question.histogramQuantile() != null
        || question.combination() == Combination.DISTRIBUTION) {
      return now.hasRest() ? KeyedSummary.EMPTY : groupsLackedBy(now, sofar);
    }
    List<KeyedValue> left = new ArrayList<>();
    for (KeyedValue lost : sofar.listed()) {
      int then = before.find(lost.key());
      int cell = now.find(lost.key());
      int gone = Math.min(share.servers.size(), before.surely(then) - now.possibly(cell));
      if (gone >= lost.surely()) {
        left.add(lost);
      } else if (gone > 0) {
        Range value =
            question.combination().adds() && now.possibly(cell) > 0
                ? before.range(then).plus(now.range(cell).negated())
                : before.range(then);
        left.add(new KeyedValue(lost.key(), value.lo(), value.hi(), gone, gone));
      }
    }
    left.removeIf(value -> value.surely() == 0);
    return new KeyedSummary(left, null);
  }

  /** Bins and buckets are chosen anew at each beat, so only whole groups can be told to be lost. */
  private static KeyedSummary groupsLackedBy(KeyedSummary now, KeyedSummary sofar) {
    Set<Key> held =
        now.listed().stream()
            .filter(cell -> cell.possibly() > 0)
            .map(cell -> cell.key().withoutEdges())
            .collect(Collectors.toSet());
    return new KeyedSummary(
        sofar.listed().stream().filter(cell -> !held.contains(cell.key().withoutEdges())).toList(),
        null);
  }
}
