package io.leeway.client;

import io.leeway.client.LatestAnswers.Held;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The only caller of a watch's listener. It remembers the answer that the listener holds for each
 * query. It passes on changes, drops repeats, and withdraws an answer that expires. Used only on
 * the watch's executor.
 */
final class ListenerDispatcher {

  private static final System.Logger LOG = System.getLogger(Watch.class.getName());

  /**
   * A listener that has been busy for this long is given no more until the stream has been read.
   */
  private static final long LONGEST_TURN_US = 200_000;

  private static final long READING_US = 20_000;

  private final WatchListener listener;
  private final Supplier<WatchedQueries> wanted;
  private final LatestAnswers latest;
  private final LocalClock clock;
  private final Map<String, Held> shown = new HashMap<>();
  private final RecentNotices recentNotices = new RecentNotices();

  /** The queries whose newest answers a slow listener has yet to see, the longest waiting first. */
  private final Map<String, Held> waiting = new LinkedHashMap<>();

  /** How long the listener has taken over answers in this turn. */
  private long busyUs;

  private long returnedAtUs = Long.MIN_VALUE;
  private long readUntilUs = Long.MIN_VALUE;

  /** No shown answer expires before this. */
  private long nextExpiryUs = Long.MAX_VALUE;

  ListenerDispatcher(
      WatchListener listener,
      Supplier<WatchedQueries> wanted,
      LatestAnswers latest,
      LocalClock clock) {
    this.listener = listener;
    this.wanted = wanted;
    this.latest = latest;
    this.clock = clock;
  }

  void show(Event event, ServerTime time) {
    // A slow listener may take long over one batch of events.
    withdrawExpired();
    if (event instanceof Event.Answered answered) {
      offerAnswer(Held.of(answered.answer(), time));
    } else if (event instanceof Event.Estimated estimated) {
      showEstimate(estimated.estimate());
    } else if (event instanceof Event.Noticed noticed) {
      showNotice(noticed.notice());
    } else if (event instanceof Event.Deleted deleted) {
      forget(Set.of(deleted.query()));
      tellOf(deleted.query(), () -> listener.onDeleted(deleted.query()));
    }
  }

  /** Shows what is due, and returns the local time by which to be called again. */
  long poll() {
    withdrawExpired();
    while (!waiting.isEmpty() && mayCallListener()) {
      showAnswer(waiting.values().iterator().next());
    }
    if (busyUs >= LONGEST_TURN_US) {
      busyUs = 0;
      readUntilUs = clock.nowUs() + READING_US;
    }
    return waiting.isEmpty() ? nextExpiryUs : Math.min(nextExpiryUs, readUntilUs);
  }

  private boolean mayCallListener() {
    return busyUs < LONGEST_TURN_US && clock.nowUs() >= readUntilUs;
  }

  /** Withdrawals wait their turn too, since newer answers may be in the stream. */
  private void withdrawExpired() {
    if (clock.nowUs() >= nextExpiryUs) {
      nextExpiryUs = Long.MAX_VALUE;
      for (Held held : List.copyOf(shown.values())) {
        if (clock.nowUs() >= held.goodUntilUs()) {
          offerAnswer(held);
        } else {
          nextExpiryUs = Math.min(nextExpiryUs, held.goodUntilUs());
        }
      }
    }
  }

  private void offerAnswer(Held arrived) {
    if (waiting.isEmpty() && mayCallListener()) {
      showAnswer(arrived);
    } else {
      waiting.put(arrived.answer().query(), latest.admit(arrived));
    }
  }

  /** After this, a query's current answer is delivered anew if the query is watched again. */
  void forget(Set<String> queries) {
    queries.forEach(shown::remove);
    queries.forEach(waiting::remove);
  }

  /** Withdraws every answer, since none would expire once the watch has ended. */
  void end(LeewayException why) {
    for (Held held : List.copyOf(shown.values())) {
      if (held.answer().status() != Answer.Status.UNAVAILABLE) {
        Answer withdrawn = held.answer().expiredAt(held.answer().timestampUs());
        tellOf(withdrawn.query(), () -> listener.onAnswer(withdrawn));
      }
    }
    shown.clear();
    tell(() -> listener.onDenied(why));
  }

  void connected(URI coordinator) {
    tell(() -> listener.onConnected(coordinator));
  }

  void trouble(URI coordinator, String why) {
    tell(() -> listener.onTrouble(coordinator, why));
  }

  private void showAnswer(Held arrived) {
    String query = arrived.answer().query();
    waiting.remove(query);
    if (!wanted.get().includes(query)) {
      return;
    }
    Held now = latest.admit(arrived).at(clock.nowUs());
    Held before = shown.put(query, now);
    nextExpiryUs = Math.min(nextExpiryUs, now.goodUntilUs());
    if (before == null || !before.answer().equals(now.answer())) {
      long beganAtUs = clock.nowUs();
      tell(() -> listener.onAnswer(now.answer()));
      boolean wasIdle = beganAtUs > returnedAtUs + READING_US;
      returnedAtUs = clock.nowUs();
      busyUs = (wasIdle ? 0 : busyUs) + returnedAtUs - beganAtUs;
    }
  }

  /** Only while the listener holds the answer that it follows, and that has not expired. */
  private void showEstimate(Estimate estimate) {
    Held held = shown.get(estimate.query());
    if (held == null) {
      return;
    }
    Answer answer = held.at(clock.nowUs()).answer();
    if (answer.status() == Answer.Status.BOUNDED && answer.timestampUs() == estimate.answerUs()) {
      tellOf(estimate.query(), () -> listener.onEstimate(estimate));
    }
  }

  /** A coordinator whose catalog lags may still tell of a query that has been replaced. */
  private void showNotice(Notice notice) {
    Held held = shown.get(notice.query());
    boolean isOutdated =
        held != null && notice.revision() != null && notice.revision() < held.answer().revision();
    if (!isOutdated && recentNotices.add(notice, clock.nowUs())) {
      tellOf(notice.query(), () -> listener.onNotice(notice));
    }
  }

  private void tellOf(String query, Runnable call) {
    if (wanted.get().includes(query)) {
      tell(call);
    }
  }

  /** A listener's bug must not stop the watch: it would leave old answers standing for ever. */
  private static void tell(Runnable call) {
    try {
      call.run();
    } catch (Throwable e) {
      LOG.log(Level.ERROR, "a watch's listener threw", e);
    }
  }
}
