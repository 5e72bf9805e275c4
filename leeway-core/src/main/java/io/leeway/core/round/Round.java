package io.leeway.core.round;

import static java.util.Objects.requireNonNull;

import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Finding;
import io.leeway.core.answer.Reason;
import io.leeway.core.answer.Status;
import io.leeway.core.answer.Summary;
import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.evidence.Mirror;
import io.leeway.core.link.Digest;
import io.leeway.core.link.Partial;
import io.leeway.core.link.Partial.Entry;
import io.leeway.core.link.Poll;
import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.reduction.Gist;
import io.leeway.core.reduction.Reduction;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope;
import io.leeway.core.roster.Scope.Slice;
import io.leeway.core.terms.LiveGroup;
import io.leeway.core.terms.LiveQuery;
import io.leeway.core.terms.LiveTerm;
import io.leeway.core.terms.TermBook;
import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work on one instant. A query is answered as soon as its evidence is in and the catalog has
 * been confirmed. At a beat, whatever is unanswered at the verdict is answered with what there is,
 * and may be bettered afterwards. An instant between beats is an extra, and has no verdict.
 */
final class Round {

  private final long instantUs;

  private final boolean beat;
  private final Surroundings around;
  private final TermBook book;
  private final Bulletin bulletin;
  private final Verdict verdict;
  private final Tally tally = new Tally();

  /** Between beats, the queries that this instant is for. */
  private final Set<String> wanted = new LinkedHashSet<>();

  private final Agenda agenda = new Agenda();
  private long expiresUs;
  private Roster roster;
  private OwnPart own;
  private Narrowing narrowing;
  private long narrowAgainAtUs = Long.MAX_VALUE;
  private boolean begun;
  private boolean confirmed;

  Round(long instantUs, Roster roster, Surroundings around, TermBook book, Bulletin bulletin) {
    Rhythm rhythm = around.catalog().settings().rhythm();
    this.instantUs = instantUs;
    this.expiresUs = rhythm.expiryOf(instantUs);
    this.beat = rhythm.isBeat(instantUs);
    this.verdict = new Verdict(instantUs);
    this.around = around;
    this.book = book;
    this.bulletin = bulletin;
    this.roster = roster;
    book.admit(roster);
    this.own = new OwnPart(instantUs, roster);
    this.narrowing = new Narrowing(roster, own, around.poolsSums());
  }

  long instantUs() {
    return instantUs;
  }

  boolean isBeat() {
    return beat;
  }

  Roster roster() {
    return roster;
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
    if (!beat && query != null && wanted.add(id) && begun) {
      poll(query.terms(), nowUs);
      onQueryChanged(query, nowUs);
    }
  }

  /**
   * A zone has a new session. If nobody has spoken for it, its relay may still have the reports.
   */
  void onSession(Mirror mirror, long nowUs) {
    int zone = mirror.zone().number();
    if (beat && begun && mirror.matches(roster) && !tally.covers(zone)) {
      BitSet all = new BitSet();
      all.set(0, mirror.zone().size());
      around.sendToRelay(mirror, new Poll(instantUs, all));
      own.await(zone, 0, nowUs);
    }
  }

  void onDigest(Mirror mirror, Digest digest, long nowUs) {
    int zone = mirror.zone().number();
    // Claiming a zone that another has spoken for would only get a whole partial set aside.
    if (mirror.matches(roster) && (own.evidence(zone) != null || !tally.covers(zone))) {
      own.add(mirror, digest, nowUs);
    }
  }

  void onPartial(String sender, Partial partial) {
    tally.add(sender, partial);
    recount(sender);
    for (Entry entry : partial.entries()) {
      LiveTerm term = book.withKey(entry.term());
      if (term != null && isWorthDrafting(term)) {
        term.groups().forEach(group -> agenda.add(group.query().number()));
      }
    }
  }

  void onQueryChanged(LiveQuery query, long nowUs) {
    if (!verdict.isGiven() && (beat || isDue(query))) {
      query.terms().forEach(term -> own.add(term, nowUs));
      agenda.reopen(query.number());
      agenda.add(query.number());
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
      Partial partial = own.amend(dueTerms(), nowUs);
      around.sendToPeers(partial);
      onPartial(around.self(), partial);
    }
    if (nowUs >= narrowAgainAtUs) {
      narrowAgainAtUs = Long.MAX_VALUE;
      agenda.addTooWide();
    }
    if (beat && verdict.advance(now, rhythm(), this::isClusterLate)) {
      agenda.addAll(dueQueries());
    }
    boolean mayAnswer = around.trustsClock() && now.time().latestUs() < expiresUs;
    if (mayAnswer && (confirmed || verdict.isGiven()) && !agenda.isEmpty()) {
      conclude(nowUs);
      narrowing.flush(instantUs, around::sendToRelay);
      if (!agenda.isEmpty()) {
        return nowUs + 1;
      }
    }
    long nextUs = Math.min(own.dueAtUs(), narrowAgainAtUs);
    return beat ? Math.min(nextUs, verdict.nextStageAtUs(now, rhythm())) : nextUs;
  }

  private boolean isClusterLate() {
    return !confirmed
        || around.isHandingOver()
        || around.catalog().placement().seats().stream()
            .anyMatch(seat -> seat.active() && !tally.counts(seat.id()));
  }

  private void begin(TimeFix now) {
    long nowUs = now.monotonicUs();
    begun = true;
    // Most are drafted when partials account for their members, but some may have none.
    agenda.addAll(dueQueries());
    // If the clock is wrong the instant may not have come, and a confirmation would prove nothing.
    if (around.trustsClock()) {
      around.whenCurrent(this::onConfirmed);
    }
    if (beat) {
      for (String id : book.queryIds()) {
        if (bulletin.isWatched(id)) {
          agenda.markWatched(requireNonNull(book.query(id)).number());
        }
      }
      long delayUs =
          Math.max(0, now.monotonicAfter(instantUs + around.spreadUs() - Rhythm.SPREAD_US) - nowUs);
      around.mirrors().values().stream()
          .filter(mirror -> mirror.matches(roster))
          .forEach(mirror -> own.await(mirror.zone().number(), delayUs, nowUs));
      own.awaitNoMore(nowUs);
    } else {
      poll(dueTerms(), nowUs);
    }
  }

  private void onConfirmed(boolean current) {
    Roster latest = around.catalog().rosters().at(instantUs);
    if (!current || latest == null) {
      return;
    }
    confirmed = true;
    // The lease that was known when the round opened may have been out of date too.
    expiresUs = rhythm().expiryOf(instantUs);
    if (verdict.isGiven() || latest.version() != roster.version()) {
      agenda.addAll(dueQueries());
    }
    if (latest.version() != roster.version()) {
      roster = latest;
      book.admit(roster);
      own = own.movedTo(latest);
      narrowing = new Narrowing(roster, own, around.poolsSums());
      recount(null);
    }
  }

  private void recount(@Nullable String newcomer) {
    if (tally.choose(roster.version(), around.catalog().placement()::owns, newcomer)) {
      agenda.addAll(dueQueries());
    }
  }

  private void poll(Collection<LiveTerm> terms, long nowUs) {
    Map<Mirror, BitSet> polls = new LinkedHashMap<>();
    for (LiveTerm term : terms) {
      for (Slice slice : term.scope(roster).slices()) {
        Mirror mirror = around.mirrors().get(slice.zone().number());
        if (mirror != null && mirror.matches(roster)) {
          slice.positions().addTo(polls.computeIfAbsent(mirror, absent -> new BitSet()));
          own.await(slice.zone().number(), 0, nowUs);
        }
      }
    }
    polls.forEach((mirror, sources) -> around.sendToRelay(mirror, new Poll(instantUs, sources)));
  }

  private void conclude(long nowUs) {
    book.admit(roster);
    Drafts drafts = new Drafts(instantUs, expiresUs, rhythm(), this::find);
    for (LiveQuery query : agenda.takeSome(book)) {
      if (isDue(query)) {
        answer(query, drafts);
        roster.progress().onStep();
      }
    }
    // All are remembered first, since what a ratio allows one sum depends on the other.
    drafts.findings().forEach(this::remember);
    drafts.findings().forEach((term, finding) -> narrow(term, finding, drafts, nowUs));
  }

  private void answer(LiveQuery query, Drafts drafts) {
    boolean canWait = verdict.isInOvertime() && !lacksASource(query);
    if (canWait && !(confirmed && hasEveryMember(query))) {
      return;
    }
    StandingQuery standing = query.standing();
    Optional<List<LiveGroup>> groups = query.groupsIn(roster);
    if (!confirmed || groups.isEmpty()) {
      Reason reason = confirmed ? Reason.TOO_MANY_GROUPS : Reason.CATALOG_UNCONFIRMED;
      bulletin.offer(Answer.unavailable(standing, instantUs, expiresUs, reason));
    } else if (isWorthDrafting(query)) {
      Drafts.Draft draft = drafts.of(standing, groups.get());
      boolean bounded = draft.answer().status() == Status.BOUNDED;
      if (canWait ? bounded : verdict.isGiven() || draft.ripe()) {
        bulletin.offer(draft.answer());
      }
      if (draft.narrowable()) {
        agenda.markTooWide(query.number());
      } else if (bounded) {
        agenda.markFinished(query.number());
      }
    }
  }

  private boolean lacksASource(LiveQuery query) {
    return query.terms().stream().anyMatch(term -> tally.merge(term).absence().count() > 0);
  }

  private boolean hasEveryMember(LiveQuery query) {
    return query.terms().stream()
        .allMatch(term -> tally.accountsFor(term) >= term.scope(roster).members());
  }

  private boolean isWorthDrafting(LiveQuery query) {
    boolean any = query.terms().isEmpty();
    for (LiveTerm term : query.terms()) {
      if (term.metricIn(roster) < 0) {
        return false;
      }
      any = any || isWorthDrafting(term);
    }
    return any;
  }

  private boolean isWorthDrafting(LiveTerm term) {
    return verdict.isGiven() || tally.accountsFor(term) >= term.scope(roster).members();
  }

  private Finding find(LiveTerm term) {
    Metric metric = roster.metrics().get(term.metricIn(roster));
    Scope scope = term.scope(roster);
    Summary summary = tally.merge(term);
    if (verdict.isGiven() && summary.reporting() < scope.members()) {
      summary = summary.with(Summary.ofAbsent(tally.uncovered(scope)), term.reduction());
    }
    return new Finding(instantUs, expiresUs, metric, scope.members(), summary);
  }

  private void remember(LiveTerm term, Finding finding) {
    if (beat && finding.isSettled()) {
      term.experience().remember(finding);
      if (term.reduction() == Reduction.SUM) {
        term.experience().onOthersDemand(tally.demandOfOthers(around.self(), term));
      }
    }
  }

  private void narrow(LiveTerm term, Finding finding, Drafts drafts, long nowUs) {
    if (finding.missing() > 0 || finding.members() == 0) {
      return;
    }
    Interval value = finding.summary().value();
    if (finding.summary().gist() instanceof Gist.Spread) {
      term.experience().expectNear(value, allowedTicks(term, finding));
    }
    if (beat) {
      term.experience().onWidth(instantUs, !drafts.isTooWide(term));
    }
    if (drafts.isTooWide(term) || drafts.isUndecided(term)) {
      double aim = drafts.isUndecided(term) ? 0 : allowedTicks(term, finding);
      narrowAgainAtUs = Math.min(narrowAgainAtUs, narrowing.narrow(term, value, aim, nowUs));
      roster.progress().onStep();
    }
  }

  private static double allowedTicks(LiveTerm term, Finding finding) {
    return term.allowance(finding.summary().value(), finding.metric(), finding.members()).ticks();
  }

  private Rhythm rhythm() {
    return around.catalog().settings().rhythm();
  }

  private BitSet dueQueries() {
    return beat
        ? book.numbers()
        : wantedQueries().mapToInt(LiveQuery::number).collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private Collection<LiveTerm> dueTerms() {
    return beat
        ? book.terms()
        : wantedQueries().flatMap(query -> query.terms().stream()).distinct().toList();
  }

  private Stream<LiveQuery> wantedQueries() {
    return wanted.stream().map(book::query).filter(Objects::nonNull);
  }

  private boolean isDue(LiveQuery query) {
    StandingQuery standing = query.standing();
    return standing.sinceUs() <= instantUs && (beat || wanted.contains(standing.id()));
  }
}
