package io.leeway.coordinator.evaluation;

import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.ProbeTarget;
import io.leeway.coordinator.probe.ProbePlanner;
import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.coordinator.terms.Allowance;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.keyed.Combination;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.AnswerTimes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Acts on the terms' results at one instant: it adds them to the statistics that plans are made
 * from, probes the terms that are too wide, and proposes retries. A result comes from this
 * coordinator's own answers, or as feedback from the term's home.
 */
final class TermTuner {
  private final RoundQueries queries;
  private final PartialMerger merger;
  private final EvaluationContext context;
  private final TermRegistry registry;
  private final FeedbackSender feedback;
  private Roster roster;
  private ProbePlanner probePlanner;
  private long restUntilUs = Long.MIN_VALUE;

  TermTuner(
      RoundQueries queries,
      LocalAggregator own,
      PartialMerger merger,
      EvaluationContext context,
      TermRegistry registry) {
    this.queries = queries;
    this.merger = merger;
    this.context = context;
    this.registry = registry;
    this.feedback = new FeedbackSender(queries.instantUs(), merger, context);
    this.roster = own.roster();
    this.probePlanner = new ProbePlanner(own, context.subjectNumbers(), feedback::addPass);
  }

  ProbePlanner probePlanner() {
    return probePlanner;
  }

  /** The evidence has been moved to another roster. */
  void onMoved(LocalAggregator own) {
    roster = own.roster();
    probePlanner = new ProbePlanner(own, context.subjectNumbers(), feedback::addPass);
    feedback.discardAll();
  }

  void remember(LiveTerm term, TermResult result) {
    if (queries.isBeat() && result.isSettled()) {
      term.remember(result);
      if (term.combination() == Combination.SUM) {
        term.statistics().onOthersDemand(merger.demandOfOthers(context.self(), term));
      }
    }
  }

  /**
   * Takes a result that the builder has used, once the catalog is confirmed.
   *
   * @return when it is worth looking at the term again, if it is still too wide by then
   */
  long narrow(
      LiveTerm term, TermResult result, AnswerBuilder builder, QueryQueue queue, Pacing pacing) {
    if (!result.isSettled() || result.summary().reporting() == 0) {
      return Long.MAX_VALUE;
    }

    if (queries.isBeat()) {
      measureWidth(term, result, builder);
    }
    long againAtUs = Long.MAX_VALUE;
    ProbeTarget target = builder.targetOf(term);
    if (target != null) {
      againAtUs = probePlanner.narrow(term, target, pacing);
      term.statistics().onNews();
      context.progress().onStep();
    }
    if (queries.isBeat()) {
      List<LiveQuery> tooWide =
          builder.isTooWide(term)
              ? context.retries().worthTrying(queue.tooWideAmong(term.groups()))
              : List.of();
      maybeRetry(term, result, tooWide);
      // The query whose home tells may be shed, while this one is not.
      if (context.answered().tellsOf(term) || builder.isTooWide(term) || registry.isShedding()) {
        feedback.addResult(term, result, tooWide, pacing.nowUs());
      }
    }
    return againAtUs;
  }

  /** The batch must be of the feedback's roster. */
  void onFeedback(Feedback received, Certifier.Batch batch, Pacing pacing) {
    for (int row = 0; row < received.fits().size(); row++) {
      LiveTerm term = termWithKey(received.results().term(row));
      int itsRow = row;
      if (term != null) {
        isolate(term, () -> learn(term, received, itsRow, batch));
      }
    }

    for (Feedback.Pass pass : received.passes()) {
      LiveTerm term = termWithKey(pass.term());
      if (term != null) {
        isolate(term, () -> probePlanner.join(term, pass, pacing));
      }
    }
  }

  /** Sends the probes and the feedback that are due, and returns when to be called again. */
  long flush(long nowUs) {
    long dueAtUs = probePlanner.hasUnsent() ? nowUs : feedback.dueAtUs();
    if (Math.max(dueAtUs, restUntilUs) > nowUs) {
      return Math.max(dueAtUs, restUntilUs);
    }
    restUntilUs = nowUs + AnswerTimes.PROBE_GAP_US;
    probePlanner.flush(queries.instantUs(), context::sendToRelay);
    feedback.sendDue(roster, nowUs);
    return Math.max(feedback.dueAtUs(), restUntilUs);
  }

  /** A failure costs only this term's probes and statistics. */
  void isolate(LiveTerm term, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      context.onFailure("narrowing " + term.term(), e);
    }
  }

  private void learn(LiveTerm term, Feedback received, int row, Certifier.Batch batch) {
    Feedback.Fit fit = received.fits().get(row);
    TermResult own = term.statistics().latest();
    boolean isKnown =
        own != null && own.instantUs() == queries.instantUs() && !term.statistics().isOnlyTold();
    TermResult result = isKnown ? own : batch.resultOf(term, received.results().get(row));
    if (result == null && term.statistics().needsPlan()) {
      // A term without a plan has every group reported, which would keep a late cluster late.
      result = batch.guessAt(term, received.results().get(row));
    } else if (result == null) {
      return;
    }
    term.statistics().onUntold(queries.instantUs(), fit.untold());
    term.remember(result);
    term.statistics().onToldByHome(context.answered().needs(term.key()));
    term.statistics().onOthersDemand(received.results().demand(row));
    term.statistics().onWidth(queries.instantUs(), fit.fitted(), fit.shareOfAllowed());

    maybeRetry(
        term,
        result,
        fit.tooWide().stream().map(registry::query).filter(Objects::nonNull).toList());
    context.progress().onStep();
  }

  /**
   * A coordinator that answers only a share may lack the term's strictest query, so it takes the
   * width from the home's feedback instead.
   */
  private void measureWidth(LiveTerm term, TermResult result, AnswerBuilder builder) {
    if (context.answered().areAll() || context.answered().isHomeOf(term)) {
      double share =
          term.allowance().shareUsedBy(result.overReported()) / term.shareBesideMissing();
      boolean asPlanned = result.missing() == 0 ? !builder.isTooWide(term) : !(share > 1);
      term.statistics().onWidth(queries.instantUs(), asPlanned, share);
    }
  }

  private void maybeRetry(LiveTerm term, TermResult result, List<LiveQuery> tooWide) {
    if (tooWide.isEmpty()) {
      return;
    }
    Allowance allowance = term.allowance();
    KeyedValue widest =
        requireNonNullElse(allowance.widestOf(result.overReported()), KeyedValue.absent(Key.NONE));
    if (probePlanner.isBeyondProbes(
        term, new ProbeTarget(widest.key(), widest.range(), allowance.widthOf(widest)))) {
      context.retries().propose(tooWide, queries.instantUs(), roster);
    }
  }

  private @Nullable LiveTerm termWithKey(long key) {
    LiveTerm term = registry.withKey(key);
    return term != null && term.existsIn(roster) ? term : null;
  }
}
