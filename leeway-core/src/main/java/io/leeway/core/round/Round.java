package io.leeway.core.round;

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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The work on one instant. A query is answered as soon as its evidence is in and the catalog has
 * been confirmed. At a beat, whatever is unanswered at the verdict is answered with what there is,
 * and may be bettered afterwards. An instant between beats is an extra, and has no verdict.
 */
final class Round {
  /** So that clients hear why a beat has no answer before the last beat's expires. */
  private static final long DELIVERY_US = 100_000;

  private final long instantUs;

  private final boolean beat;
  private final Surroundings around;
  private final TermBook book;
  private final Bulletin bulletin;
  private final Tally tally = new Tally();

  /** Between beats, the queries that this instant is for. */
  private final Set<String> wanted = new LinkedHashSet<>();

  private final Set<LiveQuery> changed = new LinkedHashSet<>();
  private final Set<LiveQuery> tooWide = new LinkedHashSet<>();
  private final Set<LiveQuery> finished = new HashSet<>();
  private final Set<LiveTerm> measured = new HashSet<>();
  private long expiresUs;
  private Roster roster;
  private OwnPart own;
  private Narrowing narrowing;
  private long narrowAgainAtUs = Long.MAX_VALUE;
  private boolean begun;
  private boolean confirmed;
  private boolean verdictGiven;
  private boolean catalogOverdue;

  Round(long instantUs, Roster roster, Surroundings around, TermBook book, Bulletin bulletin) {
    Rhythm rhythm = around.catalog().settings().rhythm();
    this.instantUs = instantUs;
    this.expiresUs = instantUs + rhythm.shelfLifeUs();
    this.beat = rhythm.isBeat(instantUs);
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
    return verdictGiven;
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
      own.await(zone, nowUs);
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
      if (term != null
          && (verdictGiven || tally.accountsFor(term) >= term.scope(roster).members())) {
        term.groups().forEach(group -> changed.add(group.query()));
      }
    }
  }

  void onQueryChanged(LiveQuery query, long nowUs) {
    if (!verdictGiven && (beat || isDue(query))) {
      query.terms().forEach(term -> own.add(term, nowUs));
      finished.remove(query);
      changed.add(query);
    }
  }

  /** Does what is due, and returns when to be called again. */
  long advance(TimeFix now) {
    long nowUs = now.monotonicUs();
    if (!begun) {
      if (now.time().earliestUs() < instantUs) {
        return now.monotonicAfter(instantUs);
      }
      begin(nowUs);
    }
    if (nowUs >= own.dueAtUs()) {
      Partial partial = own.amend(dueTerms(), nowUs);
      around.sendToPeers(partial);
      onPartial(around.self(), partial);
    }
    if (nowUs >= narrowAgainAtUs) {
      narrowAgainAtUs = Long.MAX_VALUE;
      changed.addAll(tooWide);
    }
    if (beat && !verdictGiven && now.time().earliestUs() >= instantUs + Rhythm.VERDICT_US) {
      verdictGiven = true;
      changed.addAll(book.queries());
    }
    if (awaitsCatalog() && now.time().earliestUs() >= catalogDueUs()) {
      catalogOverdue = true;
      changed.addAll(book.queries());
    }
    boolean mayAnswer = around.trustsClock() && now.time().latestUs() < expiresUs;
    if (mayAnswer && (confirmed || verdictGiven) && !changed.isEmpty()) {
      conclude(nowUs);
      narrowing.flush(instantUs, around::sendToRelay);
    }
    long nextUs = Math.min(own.dueAtUs(), narrowAgainAtUs);
    if (awaitsCatalog()) {
      return Math.min(nextUs, now.monotonicAfter(catalogDueUs()));
    }
    return beat && !verdictGiven
        ? Math.min(nextUs, now.monotonicAfter(instantUs + Rhythm.VERDICT_US))
        : nextUs;
  }

  /**
   * A slow disk or an election can hold the confirmation up past the verdict. The last beat's
   * answers are good for a while yet, so those whose members all reported are left standing.
   */
  private boolean awaitsCatalog() {
    return verdictGiven && !confirmed && !catalogOverdue;
  }

  private long catalogDueUs() {
    return expiresUs - around.catalog().settings().rhythm().beatUs() - DELIVERY_US;
  }

  private boolean haveAllReported(LiveTerm term) {
    return tally.merge(term).reporting() == term.scope(roster).members();
  }

  private void begin(long nowUs) {
    begun = true;
    // The others are drafted when partials account for their members, but these have none.
    dueQueries().stream()
        .filter(query -> query.terms().stream().allMatch(term -> term.scope(roster).members() == 0))
        .forEach(changed::add);
    // If the clock is wrong the instant may not have come, and a confirmation would prove nothing.
    if (around.trustsClock()) {
      around.whenCurrent(this::onConfirmed);
    }
    if (beat) {
      around.mirrors().values().stream()
          .filter(mirror -> mirror.matches(roster))
          .forEach(mirror -> own.await(mirror.zone().number(), nowUs));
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
    expiresUs = instantUs + around.catalog().settings().rhythm().shelfLifeUs();
    if (verdictGiven || latest.version() != roster.version()) {
      changed.addAll(dueQueries());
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
      changed.addAll(dueQueries());
    }
  }

  private void poll(Collection<LiveTerm> terms, long nowUs) {
    Map<Mirror, BitSet> polls = new LinkedHashMap<>();
    for (LiveTerm term : terms) {
      for (Slice slice : term.scope(roster).slices()) {
        Mirror mirror = around.mirrors().get(slice.zone().number());
        if (mirror != null && mirror.matches(roster)) {
          slice.positions().addTo(polls.computeIfAbsent(mirror, absent -> new BitSet()));
          own.await(slice.zone().number(), nowUs);
        }
      }
    }
    polls.forEach((mirror, sources) -> around.sendToRelay(mirror, new Poll(instantUs, sources)));
  }

  private void conclude(long nowUs) {
    book.admit(roster);
    Drafts drafts =
        new Drafts(instantUs, expiresUs, around.catalog().settings().rhythm(), this::find);
    for (LiveQuery query : changed) {
      tooWide.remove(query);
      if (!finished.contains(query) && isDue(query) && book.query(query.standing().id()) == query) {
        answer(query, drafts);
      }
    }
    changed.clear();
    // All are remembered first, since what a ratio allows one sum depends on the other.
    drafts.findings().forEach(this::remember);
    drafts.findings().forEach((term, finding) -> narrow(term, finding, drafts, nowUs));
  }

  private void answer(LiveQuery query, Drafts drafts) {
    if (awaitsCatalog() && query.terms().stream().allMatch(this::haveAllReported)) {
      return;
    }
    StandingQuery standing = query.standing();
    Optional<List<LiveGroup>> groups = query.groupsIn(roster);
    if (!confirmed || groups.isEmpty()) {
      Reason reason = confirmed ? Reason.TOO_MANY_GROUPS : Reason.CATALOG_UNCONFIRMED;
      bulletin.offer(Answer.unavailable(standing, instantUs, expiresUs, reason));
    } else if (standing.query().expression().terms().stream()
        .allMatch(term -> roster.metricIndex(term.metric()) >= 0)) {
      Drafts.Draft draft = drafts.of(standing, groups.get());
      if (verdictGiven || draft.ripe()) {
        bulletin.offer(draft.answer());
      }
      if (draft.narrowable()) {
        tooWide.add(query);
      } else if (draft.answer().status() == Status.BOUNDED) {
        finished.add(query);
      }
    }
  }

  private Finding find(LiveTerm term) {
    Metric metric = roster.metrics().get(roster.metricIndex(term.term().metric()));
    Scope scope = term.scope(roster);
    Summary summary = tally.merge(term);
    if (verdictGiven && summary.reporting() < scope.members()) {
      summary = summary.with(Summary.ofAbsent(tally.uncovered(scope)), term.reduction());
    }
    return new Finding(instantUs, expiresUs, metric, scope.members(), summary);
  }

  private void remember(LiveTerm term, Finding finding) {
    if (beat && finding.isSettled()) {
      term.experience().remember(finding);
      term.experience().onOthersDemand(tally.demandOfOthers(around.self(), term));
    }
  }

  private void narrow(LiveTerm term, Finding finding, Drafts drafts, long nowUs) {
    if (finding.missing() > 0 || finding.members() == 0) {
      return;
    }
    Interval value = finding.summary().value();
    double allowed = term.allowance(value, finding.metric(), finding.members()).ticks();
    term.experience().expectNear(value, allowed);
    if (beat && measured.add(term)) {
      term.experience().onFirstWidth(!drafts.isTooWide(term));
    }
    if (drafts.isTooWide(term) || drafts.isUndecided(term)) {
      double aim = drafts.isUndecided(term) ? 0 : allowed;
      narrowAgainAtUs = Math.min(narrowAgainAtUs, narrowing.narrow(term, value, aim, nowUs));
    }
  }

  private Collection<LiveQuery> dueQueries() {
    return beat
        ? book.queries()
        : wanted.stream().map(book::query).filter(Objects::nonNull).toList();
  }

  private Collection<LiveTerm> dueTerms() {
    return beat
        ? book.terms()
        : dueQueries().stream().flatMap(query -> query.terms().stream()).distinct().toList();
  }

  private boolean isDue(LiveQuery query) {
    StandingQuery standing = query.standing();
    return standing.sinceUs() <= instantUs && (beat || wanted.contains(standing.id()));
  }
}
