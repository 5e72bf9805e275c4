package io.leeway.coordinator;

import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.load.Shedding;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.coordinator.share.Subscribers;
import io.leeway.protocol.time.AnswerTimes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps a coordinator's evaluators told of its health, its peers and its clients. */
final class Briefing {
  private final Evaluators evaluators;
  private final Health health;
  private final Shedding shedding;
  private final Subscribers subscribers;
  private final RoundContext context;

  private long inTouchAtUs = Long.MIN_VALUE;
  private long timedBeatUs = Long.MIN_VALUE;
  private AnswerTimes times = Evaluator.Outlook.NONE.times();
  private Set<String> sharers = Set.of();
  private int changesOfSharers;

  Briefing(
      Evaluators evaluators,
      Health health,
      Shedding shedding,
      Subscribers subscribers,
      RoundContext context) {
    this.evaluators = evaluators;
    this.health = health;
    this.shedding = shedding;
    this.subscribers = subscribers;
    this.context = context;
  }

  /** Tells them of any change, given the present beat. */
  void update(long beatUs, Map<Integer, String> standIns, boolean mayRowsBeLacking) {
    if (evaluators.running().isEmpty()) {
      return;
    }
    // Until the catalog has been read, a coordinator seems to be alone.
    if (inTouchAtUs != beatUs && health.isLoaded() && !context.isCutOffSince(beatUs)) {
      inTouchAtUs = beatUs;
    }
    // It falls if the clock was ahead.
    inTouchAtUs = inTouchAtUs > beatUs ? Long.MIN_VALUE : inTouchAtUs;
    if (timedBeatUs != beatUs) {
      timedBeatUs = beatUs;
      times = context.answerTimes();
    }
    if (changesOfSharers != subscribers.changesOfSharers()) {
      changesOfSharers = subscribers.changesOfSharers();
      sharers = subscribers.sharers();
    }
    evaluators.tell(
        new Evaluator.Outlook(
            health.trustsClock(),
            shedding.isActive(),
            mayRowsBeLacking,
            inTouchAtUs,
            times,
            sharers,
            changesOfSharers,
            standIns));
  }

  /** Has them do what follows a beat, and renews the waits that their next round begins with. */
  void onBeatClosed(long beatUs, Supplier<Stream<String>> watched) {
    if (!evaluators.running().isEmpty()) {
      List<String> ids = watched.get().toList();
      evaluators.post(evaluator -> evaluator.onBeatClosed(beatUs, ids));
      timedBeatUs = Long.MIN_VALUE;
    }
  }
}
