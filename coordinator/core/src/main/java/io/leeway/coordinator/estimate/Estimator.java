package io.leeway.coordinator.estimate;

import io.leeway.coordinator.allocation.ZonePlan;
import io.leeway.coordinator.allocation.ZonePlans;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.coordinator.frame.Spike;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Moves;
import io.leeway.model.query.Aggregate;
import io.leeway.protocol.time.EstimateTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private final ZonePlans plans;
  private final PeerBatches sharing;

  /** By the numbers of their terms. One whose term has gone stays until the next plan. */
  private final List<@Nullable TermEstimate> byNumber = new ArrayList<>();

  /** This gives a number to each coordinator that has told of a part. */
  private final Map<String, Integer> senders = new HashMap<>();

  private final Map<ZonePlan, ZoneMoves> zones = new LinkedHashMap<>();
  private final ShownValues shown = new ShownValues();
  private final List<Answer> newAnswers = new ArrayList<>();

  /** By query, the answers of sums that are put off until the beat's other answers are out. */
  private final Map<String, Answer> putOff = new LinkedHashMap<>();

  /** The terms whose own parts may have changed, and those of which any part has. */
  private final TermSet moved = new TermSet();

  private final TermSet changed = new TermSet();

  /** Whether answers were given since the last poll, so that more are probably about to be. */
  private boolean isAnswering;

  public Estimator(
      EstimateContext context, TermRegistry registry, ZonePlans plans, AnswerListener clients) {
    this.context = context;
    this.registry = registry;
    this.clients = clients;
    this.plans = plans;
    this.sharing = new PeerBatches(context);
  }

  public void onMoves(ZonePlan zone, Moves moves, boolean isLate, long nowUs) {
    zones
        .computeIfAbsent(zone, first -> new ZoneMoves(zone, this::estimateOf, moved::add, nowUs))
        .apply(moves, isLate, nowUs);
  }

  /**
   * Follows the terms that now have targets, and forgets the terms and sessions that have ended.
   */
  public void onPlanned() {
    if (zones.keySet().retainAll(new HashSet<>(plans.all()))) {
      Set<ZoneMoves> current = new HashSet<>(zones.values());
      all().stream().filter(term -> term.retainZones(current)).forEach(moved::add);
    }
    for (LiveTerm term : registry.terms()) {
      if (term.statistics().target() != null) {
        findOrAdd(term);
      }
    }
    for (TermEstimate term : all()) {
      if (term.term().isUnused()) {
        drop(term);
      } else if (term.aim() && !term.isSum()) {
        zones.values().forEach(zone -> zone.catchUp(term));
        moved.add(term);
      }
    }
    sharing.onPlanned(all());
  }

  private List<TermEstimate> all() {
    List<TermEstimate> all = new ArrayList<>();
    for (TermEstimate term : byNumber) {
      if (term != null) {
        all.add(term);
      }
    }
    return all;
  }

  private @Nullable TermEstimate find(@Nullable LiveTerm term) {
    TermEstimate found =
        term != null && term.number() < byNumber.size() ? byNumber.get(term.number()) : null;
    return found != null && found.term() == term ? found : null;
  }

  /** Takes a term that is in use. */
  private TermEstimate findOrAdd(LiveTerm term) {
    TermEstimate found = find(term);
    if (found == null) {
      while (byNumber.size() <= term.number()) {
        byNumber.add(null);
      }
      Optional.ofNullable(byNumber.get(term.number())).ifPresent(this::drop);
      found = new TermEstimate(term);
      byNumber.set(term.number(), found);
    }
    return found;
  }

  private void drop(TermEstimate unused) {
    byNumber.set(unused.number(), null);
    moved.remove(unused);
    changed.remove(unused);
    sharing.forget(unused);
  }

  private int numberOf(String coordinator) {
    return senders.computeIfAbsent(coordinator, first -> senders.size());
  }

  /** Tells the other coordinators of the spikes that made a notice here. */
  public void onNoticed(List<Spike> spikes) {
    sharing.addSpikes(spikes);
  }

  /** A peer has subscribed to the terms with these keys. */
  public void onSubscribed(List<Long> keys) {
    keys.stream()
        .map(registry::withKey)
        .map(this::find)
        .filter(Objects::nonNull)
        .forEach(sharing::repeat);
  }

  public void onPeerMoves(String sender, PeerMoves moves, TimeFix now) {
    int coordinator = numberOf(sender);
    for (PeerMoves.Part part : moves.parts()) {
      LiveTerm live = registry.withKey(part.term());
      TermEstimate term = live == null ? null : findOrAdd(live);
      if (term != null && term.put(coordinator, part, now.time().latestUs())) {
        changed.add(term);
      }
    }
  }

  /** Gives out estimates and shares parts as is due, and returns when to be called again. */
  public long poll(TimeFix now) {
    try {
      if (!isAnswering && moved.isEmpty() && changed.isEmpty() && putOff.isEmpty()) {
        return sharing.poll(now.monotonicUs());
      }
      long nextUs =
          isAnswering ? now.monotonicUs() + EstimateTimes.ANSWERS_FIRST_US : Long.MAX_VALUE;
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
    if (!byNumber.isEmpty()) {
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

  /**
   * An answer may seem current again once a doubt about the time ends, but it has been withdrawn.
   */
  @Override
  public void onLapsed(String query) {
    forget(query);
  }

  @Override
  public void onCharged(String query, String owner) {
    clients.onCharged(query, owner);
  }

  @Override
  public void onDeleted(String query) {
    forget(query);
    clients.onDeleted(query);
  }

  private void forget(String query) {
    shown.forget(query);
    putOff.remove(query);
    newAnswers.removeIf(answer -> answer.query().equals(query));
  }

  /** Returns null unless the term has estimates. */
  private @Nullable TermEstimate estimateOf(LiveTerm term) {
    TermEstimate estimate = find(term);
    return estimate != null && estimate.isEstimated() ? estimate : null;
  }

  private void tellClients(long nowUs) {
    int self = numberOf(context.self());
    for (TermEstimate term : moved.all()) {
      if (!term.isSum()) {
        term.findOwnExtreme();
      }
      sharing.onChanged(term);
      if (term.put(self, term.own(), nowUs)) {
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
    for (TermEstimate term : changed.all()) {
      if (term.isEstimated()) {
        shown.onChanged(term, nowUs);
      }
    }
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
      shown.onAnswer(query, answer, beatUs, this::estimateOf, nowUs);
    }
  }
}
