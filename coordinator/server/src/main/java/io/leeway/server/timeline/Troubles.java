package io.leeway.server.timeline;

import io.leeway.protocol.time.Clock;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What has lately cost history, for the status and the log. Any thread may call. */
final class Troubles {
  private static final Logger LOG = LoggerFactory.getLogger(Troubles.class);

  /** Each is shown for so many minutes after it last happened. */
  enum Kind {
    NO_DISK(1, "keeps no history: %s"),
    FAILED(5, "has lately lost history, since its disk failed: %s"),
    SLOW(5, "has lately lost history, since its disk was too slow%s"),
    BEHIND(5, "has lately lost history, since it had no time to record it%s"),
    BUG(60, "has lost history to a bug, which you should please report: %s"),
    FULL(60, "drops history early, since %s"),
    DAMAGED(60, "has lost history, since %s is damaged or of another version"),
    NOT_COPIED(5, "has history that no other coordinator has taken a copy of%s"),
    STEPS_WAIT(5, "has lately been unable to store or read the steps of windows on its disk: %s"),
    STEPS_DROPPED(60, "has dropped steps of windows, since its disk did not take them%s");

    private final long shownUs;
    private final String text;

    Kind(int minutes, String text) {
      this.shownUs = minutes * 60_000_000L;
      this.text = text;
    }
  }

  private record Noted(String text, long untilUs) {}

  private final Map<Kind, Noted> noted = new EnumMap<>(Kind.class);

  private final Consumer<String> onDamage;

  /** The consumer is told of a damaged file each time that it is met. */
  Troubles(Consumer<String> onDamage) {
    this.onDamage = onDamage;
  }

  void note(Kind kind, String detail) {
    if (kind == Kind.DAMAGED) {
      onDamage.accept(detail);
    }
    long nowUs = Clock.SYSTEM.monotonicUs();
    Noted latest = new Noted(kind.text.formatted(detail), nowUs + kind.shownUs);
    Noted before;
    synchronized (this) {
      before = noted.put(kind, latest);
    }
    if (before == null || before.untilUs <= nowUs) {
      LOG.warn("This coordinator {}", latest.text);
    }
  }

  synchronized void clear(Kind kind) {
    noted.remove(kind);
  }

  /** Returns the rest of a sentence about this coordinator, for each. */
  synchronized List<String> current() {
    long nowUs = Clock.SYSTEM.monotonicUs();
    return noted.values().stream().filter(one -> one.untilUs > nowUs).map(Noted::text).toList();
  }
}
