package io.leeway.coordinator.estimate;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.coordinator.notice.NoticedSpike;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Moves;
import io.leeway.model.query.Aggregate;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.EstimateTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns the moves that relays pass on into estimates for clients.
 *
 * <p>Each coordinator follows its own zones' part of every term, and shares it with the others. A
 * sum's estimate is its latest answer plus every part's change since that beat. A max's is the
 * greatest part.
 *
 * <p>Answers pass through here on their way to clients, at once and unchanged. They are only noted
 * then. Estimates are made in {@link #poll}, where a failure can cost nothing but estimates.
 */
public final class Estimator implements AnswerListener {
  private final EstimateContext context;
  private final TermRegistry registry;
  private final AnswerListener clients;
  private final MovePlanner planner;
  private final PeerBatches sharing;
  private final EarlyParts early;
  private final ShownValues shown = new ShownValues();
  private final List<Answer> newAnswers = new ArrayList<>();

  /** By query, the answers of sums that are put off until the beat's other answers are out. */
  private final Map<String, Answer> putOff = new LinkedHashMap<>();

  /** The terms whose own parts may have changed, and those of which any part has. */
  private final Set<TermEstimate> moved = new LinkedHashSet<>();

  private final Set<TermEstimate> changed = new LinkedHashSet<>();

  /** Whether answers were given since the last poll, so that more are probably about to be. */
  private boolean isAnswering;

  public Estimator(EstimateContext context, TermRegistry registry, AnswerListener clients) {
    this.context = context;
    this.registry = registry;
    this.clients = clients;
    this.planner = new MovePlanner(context, registry, this::onPlanned);
    this.early = new EarlyParts(registry);
    this.sharing = new PeerBatches(context);
  }

  public void onMoves(RelaySession session, Moves moves) {
    ZoneMoves zone = planner.zone(session.zone().number());
    if (zone != null && zone.session() == session) {
      planner.count(moves);
      zone.apply(moves, moved);
    }
  }

  /** Tells the other coordinators of the spikes that made a notice here. */
  public void onNoticed(List<NoticedSpike> spikes) {
    sharing.addSpikes(spikes);
  }

  /** A peer has subscribed to the terms with these keys. */
  public void onSubscribed(List<Long> keys) {
    keys.stream().map(planner::term).filter(Objects::nonNull).forEach(sharing::repeat);
  }

  public void onPeerMoves(String sender, PeerMoves moves, TimeFix now) {
    for (PeerMoves.Part part : moves.parts()) {
      TermEstimate term = planner.term(part.term());
      if (term == null) {
        early.keep(sender, part, now.time().latestUs());
      } else if (term.put(sender, part, now.time().latestUs())) {
        changed.add(term);
      }
    }
  }

  /** Gives out estimates, plans and shares as is due, and returns when to be called again. */
  public long poll(TimeFix now, Roster roster) {
    try {
      long nextUs =
          isAnswering
              ? now.monotonicUs() + EstimateTimes.ANSWERS_FIRST_US
              : planner.poll(now, roster);
      tellClients(now.time().latestUs());
      return Math.min(nextUs, sharing.poll(now.monotonicUs()));
    } catch (RuntimeException e) {
      context.onFailure("making estimates", e);
      shown.forgetAll();
      putOff.clear();
      return Long.MAX_VALUE;
    } finally {
      isAnswering = false;
      newAnswers.clear();
      moved.clear();
      changed.clear();
    }
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    clients.onAnswers(answers);
    if (!planner.isIdle()) {
      newAnswers.addAll(answers);
      isAnswering = true;
    }
  }

  @Override
  public Stream<String> watchedQueries() {
    return clients.watchedQueries();
  }

  @Override
  public void onNotice(Notice notice) {
    clients.onNotice(notice);
  }

  @Override
  public void onEstimates(List<Estimate> estimates) {
    clients.onEstimates(estimates);
  }

  @Override
  public void onDeleted(String query) {
    shown.forget(query);
    putOff.remove(query);
    newAnswers.removeIf(answer -> answer.query().equals(query));
    clients.onDeleted(query);
  }

  private void onPlanned(List<TermEstimate> terms) {
    terms.stream().filter(term -> !term.isSum()).forEach(moved::add);
    sharing.onPlanned(terms);
    early.onPlanned(terms);
    if (terms.isEmpty()) {
      shown.forgetAll();
    }
  }

  private void tellClients(long nowUs) {
    for (TermEstimate term : moved) {
      sharing.onChanged(term);
      if (term.put(context.self(), term.own(), nowUs)) {
        changed.add(term);
      }
    }
    Set<String> noted = new HashSet<>();
    for (int i = newAnswers.size() - 1; i >= 0; i--) {
      Answer answer = newAnswers.get(i);
      if (!clients.wantsEstimates(answer.query())) {
        shown.forget(answer.query());
        putOff.remove(answer.query());
      } else if (noted.add(answer.query())) {
        // Only a query's newest answer can have estimates.
        noteOrPutOff(answer, nowUs);
      }
    }
    if (!isAnswering) {
      putOff.values().forEach(answer -> note(answer, nowUs));
      putOff.clear();
    }
    changed.forEach(term -> shown.onChanged(term, nowUs));
    List<Estimate> news = shown.takeNews();
    if (!news.isEmpty()) {
      clients.onEstimates(news);
    }
  }

  /** A max or a min is soon out of date, so its estimates do not wait. */
  private void noteOrPutOff(Answer answer, long nowUs) {
    LiveQuery query = registry.query(answer.query());
    Aggregate aggregate = query == null ? null : query.standing().query().aggregate();
    if (aggregate == Aggregate.MAX || aggregate == Aggregate.MIN) {
      putOff.remove(answer.query());
      note(answer, nowUs);
    } else {
      shown.forget(answer.query());
      putOff.put(answer.query(), answer);
    }
  }

  private void note(Answer answer, long nowUs) {
    LiveQuery query = registry.query(answer.query());
    if (query == null || !query.standing().query().hasEstimates()) {
      shown.forget(answer.query());
    } else {
      long beatUs = context.catalog().settings().timetable().beatAtOrBefore(answer.timestampUs());
      shown.onAnswer(query, answer, beatUs, planner::term, nowUs);
    }
  }
}
