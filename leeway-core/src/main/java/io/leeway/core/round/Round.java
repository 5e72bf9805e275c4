package io.leeway.core.round;

import io.leeway.core.evidence.Mirror;
import io.leeway.core.link.Digest;
import io.leeway.core.link.Partial;
import io.leeway.core.link.Poll;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope.Slice;
import io.leeway.core.terms.LiveQuery;
import io.leeway.core.terms.LiveTerm;
import io.leeway.core.terms.TermBook;
import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The work on one instant: it gathers this coordinator's evidence and the others' partials into a
 * tally, for {@link Answering} to draw on. An instant between beats is an extra, and has no
 * verdict.
 */
final class Round {
  private final long instantUs;
  private final Remit remit;
  private final Surroundings around;
  private final TermBook book;
  private final Verdict verdict;
  private final Tally tally = new Tally();
  private final Answering answering;
  private OwnPart own;
  private boolean begun;

  Round(long instantUs, Roster roster, Surroundings around, TermBook book, Bulletin bulletin) {
    this.instantUs = instantUs;
    this.around = around;
    this.book = book;
    this.remit = new Remit(instantUs, rhythm().isBeat(instantUs), book);
    this.verdict = new Verdict(instantUs);
    this.own = new OwnPart(instantUs, roster, around.outliers(), around);
    this.answering = new Answering(remit, own, tally, verdict, around, book, bulletin);
    book.admit(roster);
  }

  long instantUs() {
    return instantUs;
  }

  boolean isBeat() {
    return remit.isBeat();
  }

  Roster roster() {
    return own.roster();
  }

  boolean hasHadVerdict() {
    return verdict.isGiven();
  }

  Map<Integer, BitSet> silentByZone() {
    return tally.silentByZone();
  }

  @Nullable Partial ownPartial() {
    return own.whole();
  }

  /** Asks for a query to be answered at this instant between beats. */
  void want(String id, long nowUs) {
    LiveQuery query = book.query(id);
    if (query != null && remit.add(id) && begun) {
      poll(query.terms(), around.mirrors(), nowUs);
      onQueryChanged(query, nowUs);
    }
  }

  /**
   * A zone has a new session. If nobody has spoken for it, its relay may still have the reports.
   */
  void onSession(Mirror mirror, long nowUs) {
    int zone = mirror.zone().number();
    if (!begun || !accepts(mirror) || tally.covers(zone)) {
      return;
    }
    if (isBeat()) {
      BitSet all = new BitSet();
      all.set(0, mirror.zone().size());
      around.sendToRelay(mirror, new Poll(instantUs, all));
      own.await(zone, 0, nowUs);
    } else {
      poll(remit.terms(), Map.of(zone, mirror), nowUs);
    }
  }

  void onDigest(Mirror mirror, Digest digest, long nowUs) {
    int zone = mirror.zone().number();
    // Claiming a zone that another has spoken for would only get a whole partial set aside.
    if (accepts(mirror) && (own.evidence(zone) != null || !tally.covers(zone))) {
      own.add(mirror, digest, nowUs);
    }
  }

  void onPartial(String sender, Partial partial) {
    tally.add(sender, partial);
    recount(sender);
    if (tally.counts(sender) && partial.rosterVersion() == roster().version()) {
      around.outliers().learn(partial, roster());
    }
    partial.entries().forEach(entry -> answering.onSummary(entry.term()));
  }

  void onQueryChanged(LiveQuery query, long nowUs) {
    if (!verdict.isGiven() && (isBeat() || remit.includes(query))) {
      query.terms().forEach(term -> own.add(term, nowUs));
      answering.onQueryChanged(query);
    }
  }

  /** Does what is due, and returns when to be called again. */
  long advance(TimeFix now) {
    long nowUs = now.monotonicUs();
    if (!begun) {
      if (now.time().earliestUs() < instantUs) {
        return now.monotonicAfter(instantUs);
      }
      begin(now);
    }
    if (nowUs >= own.dueAtUs()) {
      Partial partial = own.amend(remit.terms(), nowUs);
      around.sendToPeers(partial);
      onPartial(around.self(), partial);
    }
    if (isBeat() && verdict.advance(now, rhythm(), this::isClusterLate)) {
      answering.reconsiderAll();
    }
    long answerAtUs = answering.advance(now);
    // Only now, since a probe can make an amendment due.
    long nextUs = Math.min(answerAtUs, own.dueAtUs());
    return isBeat() ? Math.min(nextUs, verdict.nextStageAtUs(now, rhythm())) : nextUs;
  }

  private boolean isClusterLate() {
    return !answering.isConfirmed()
        || around.isHandingOver()
        || around.catalog().placement().seats().stream()
            .anyMatch(seat -> seat.active() && !tally.counts(seat.id()));
  }

  private void begin(TimeFix now) {
    long nowUs = now.monotonicUs();
    begun = true;
    // Most are drafted when partials account for their members, but some may have none.
    answering.reconsiderAll();
    // If the clock is wrong the instant may not have come, and a confirmation would prove nothing.
    if (around.trustsClock()) {
      around.whenCurrent(this::onConfirmed);
    }
    if (isBeat()) {
      answering.favourWatched();
      long delayUs =
          Math.max(0, now.monotonicAfter(instantUs + around.spreadUs() - Rhythm.SPREAD_US) - nowUs);
      around.mirrors().values().stream()
          .filter(mirror -> mirror.matches(roster()))
          .forEach(mirror -> own.await(mirror.zone().number(), delayUs, nowUs));
      own.awaitNoMore(nowUs);
    } else {
      poll(remit.terms(), around.mirrors(), nowUs);
    }
  }

  private void onConfirmed(boolean current) {
    Roster latest = around.catalog().rosters().at(instantUs);
    if (!current || latest == null) {
      return;
    }
    answering.onConfirmed();
    if (latest.version() != roster().version()) {
      book.admit(latest);
      own = own.movedTo(latest);
      answering.onMoved(own);
      recount(null);
    }
  }

  private void recount(@Nullable String newcomer) {
    if (tally.choose(roster().version(), around.catalog().placement()::owns, newcomer)) {
      answering.reconsiderAll();
    }
  }

  /**
   * After a verdict a zone's session turns to the next beat's roster, and the instants before that
   * beat must be served from it. Otherwise each change to a zone would cost it those answers.
   */
  private boolean accepts(Mirror mirror) {
    return isBeat() ? mirror.matches(roster()) : mirror.canSpeakOf(roster());
  }

  private void poll(Collection<LiveTerm> terms, Map<Integer, Mirror> mirrors, long nowUs) {
    Map<Mirror, BitSet> polls = new LinkedHashMap<>();
    for (LiveTerm term : terms) {
      for (Slice slice : term.scope(roster()).slices()) {
        Mirror mirror = mirrors.get(slice.zone().number());
        if (mirror != null && accepts(mirror)) {
          mirror.positionsOf(slice).addTo(polls.computeIfAbsent(mirror, absent -> new BitSet()));
          own.await(slice.zone().number(), 0, nowUs);
        }
      }
    }
    polls.forEach((mirror, sources) -> around.sendToRelay(mirror, new Poll(instantUs, sources)));
  }

  private Rhythm rhythm() {
    return around.catalog().settings().rhythm();
  }
}
