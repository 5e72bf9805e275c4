package io.leeway.core.round;

import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Finding;
import io.leeway.core.answer.Reason;
import io.leeway.core.answer.Status;
import io.leeway.core.answer.Summary;
import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.reduction.Gist;
import io.leeway.core.reduction.Reduction;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope;
import io.leeway.core.terms.LiveGroup;
import io.leeway.core.terms.LiveQuery;
import io.leeway.core.terms.LiveTerm;
import io.leeway.core.terms.TermBook;
import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Turns one instant's tally into answers, a turn at a time. A query is answered as soon as its
 * evidence is in and the catalog has been confirmed, and probed for if it comes out too wide. At a
 * beat, whatever is unanswered at the verdict is answered with what there is, and may be bettered
 * afterwards.
 */
final class Answering {
  private final long instantUs;
  private final Remit remit;
  private final Tally tally;
  private final Verdict verdict;
  private final Surroundings around;
  private final TermBook book;
  private final Bulletin bulletin;
  private final Agenda agenda = new Agenda();
  private Roster roster;
  private Narrowing narrowing;
  private long expiresUs;
  private long narrowAgainAtUs = Long.MAX_VALUE;
  private boolean confirmed;

  Answering(
      Remit remit,
      OwnPart own,
      Tally tally,
      Verdict verdict,
      Surroundings around,
      TermBook book,
      Bulletin bulletin) {
    this.instantUs = remit.instantUs();
    this.remit = remit;
    this.tally = tally;
    this.verdict = verdict;
    this.around = around;
    this.book = book;
    this.bulletin = bulletin;
    this.roster = own.roster();
    this.narrowing = new Narrowing(own, around.poolsSums());
    this.expiresUs = rhythm().expiryOf(instantUs);
  }

  boolean isConfirmed() {
    return confirmed;
  }

  /** The catalog is now known to hold all that was committed before the instant. */
  void onConfirmed() {
    confirmed = true;
    // The lease that was known when the round opened may have been out of date too.
    expiresUs = rhythm().expiryOf(instantUs);
    if (verdict.isGiven()) {
      reconsiderAll();
    }
  }

  /** The evidence has been moved to another roster. */
  void onMoved(OwnPart own) {
    roster = own.roster();
    narrowing = new Narrowing(own, around.poolsSums());
    reconsiderAll();
  }

  /** The tally has a new summary of the term with this key. */
  void onSummary(long key) {
    LiveTerm term = book.withKey(key);
    if (term != null && isWorthDrafting(term)) {
      term.groups().forEach(group -> agenda.add(group.query().number()));
    }
  }

  void onQueryChanged(LiveQuery query) {
    agenda.reopen(query.number());
    agenda.add(query.number());
  }

  void reconsiderAll() {
    agenda.addAll(remit.numbers());
  }

  void favourWatched() {
    bulletin
        .watchedQueries()
        .map(book::query)
        .filter(Objects::nonNull)
        .forEach(query -> agenda.markWatched(query.number()));
  }

  /** Takes one turn if it may, and returns when to be called again. */
  long advance(TimeFix now) {
    long nowUs = now.monotonicUs();
    if (nowUs >= narrowAgainAtUs) {
      narrowAgainAtUs = Long.MAX_VALUE;
      agenda.addTooWide();
    }
    boolean mayAnswer =
        around.trustsClock()
            && now.time().latestUs() < expiresUs
            && around.catalog().leaseChange() == null;
    if (mayAnswer && (confirmed || verdict.isGiven()) && !agenda.isEmpty()) {
      conclude(nowUs);
      narrowing.flush(instantUs, around::sendToRelay);
      if (!agenda.isEmpty()) {
        return nowUs + 1;
      }
    }
    return narrowAgainAtUs;
  }

  private void conclude(long nowUs) {
    book.admit(roster);
    Drafts drafts = new Drafts(instantUs, expiresUs, rhythm(), this::find);
    for (LiveQuery query : agenda.takeSome(book)) {
      if (remit.includes(query)) {
        answerOrGiveUp(query, drafts);
        roster.progress().onStep();
      }
    }
    // All are remembered first, since what a ratio allows one sum depends on the other.
    forEachFinding(drafts, this::remember);
    forEachFinding(drafts, (term, finding) -> narrow(term, finding, drafts, nowUs));
  }

  private void forEachFinding(Drafts drafts, BiConsumer<LiveTerm, Finding> action) {
    drafts
        .findings()
        .forEach(
            (term, finding) -> {
              try {
                action.accept(term, finding);
              } catch (RuntimeException e) {
                around.onFailure("narrowing " + term.term(), e);
              }
            });
  }

  private void answerOrGiveUp(LiveQuery query, Drafts drafts) {
    try {
      answer(query, drafts);
    } catch (RuntimeException e) {
      around.onFailure("answering the query " + query.standing().id(), e);
      bulletin.offer(
          Answer.unavailable(query.standing(), instantUs, expiresUs, Reason.INTERNAL_ERROR));
      agenda.markFinished(query.number());
    }
  }

  private void answer(LiveQuery query, Drafts drafts) {
    boolean canWait = verdict.isInOvertime() && !lacksASource(query);
    if (canWait && !(confirmed && hasEveryMember(query))) {
      return;
    }
    StandingQuery standing = query.standing();
    Optional<List<LiveGroup>> groups = query.groupsIn(roster);
    if (!confirmed || groups.isEmpty()) {
      Reason reason = confirmed ? whyNoGroups(query) : Reason.CATALOG_UNCONFIRMED;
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

  private static Reason whyNoGroups(LiveQuery query) {
    return query.isSuspended() ? Reason.OVER_CAPACITY : Reason.TOO_MANY_GROUPS;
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
    Interval assumed =
        summary.reporting() < scope.members()
            ? around.outliers().assumedOfMissing(scope, metric, instantUs)
            : metric.anyValue();
    return new Finding(instantUs, expiresUs, metric, scope.members(), summary, assumed);
  }

  private void remember(LiveTerm term, Finding finding) {
    if (remit.isBeat() && finding.isSettled()) {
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
    if (remit.isBeat()) {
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
}
