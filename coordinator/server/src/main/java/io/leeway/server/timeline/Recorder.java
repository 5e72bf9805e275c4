package io.leeway.server.timeline;

import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.server.series.Recall;
import io.leeway.server.series.Row;
import io.leeway.server.store.Entry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns answers into rows and transitions, on a thread that never touches the disk. It keeps each
 * query's last rows too, so that reads of the present work whatever becomes of the disk.
 *
 * <p>Any thread may give it answers. The further it falls behind, the fewer groups an answer may
 * bring, so the widest queries lose their groups' history and the others lose nothing.
 */
final class Recorder implements AnswerListener {
  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);

  /** In answers and groups: well under a second of its work. */
  private static final int ROOMY_BACKLOG = 100_000;

  /** Beyond that, one answer may take at most one such part of as much room again. */
  private static final int PARTS_OF_ROOM = 20;

  private static final int MAX_BACKLOG = 4 * ROOMY_BACKLOG;

  /** Enough for a client whose "now" is a moment old. */
  private static final int RECENT_ROWS = 3;

  /** Takes what has been recorded, with the time to file it under. */
  interface Sink {
    void accept(List<Entry> rows, List<Entry> transitions, long nowUs);
  }

  private final String coordinator;
  private final Supplier<HistoryId> history;
  private final Executor thread;
  private final Sink sink;
  private final Troubles troubles;
  private final AtomicInteger backlog = new AtomicInteger();
  private final Map<String, String> owners = new ConcurrentHashMap<>();
  private final Map<String, List<Entry>> recent = new ConcurrentHashMap<>();

  // These belong to its thread.
  private final Map<String, TransitionFinder> finders = new HashMap<>();
  private long sweptAtUs;

  Recorder(
      String coordinator,
      Supplier<HistoryId> history,
      Executor thread,
      Sink sink,
      Troubles troubles) {
    this.coordinator = coordinator;
    this.history = history;
    this.thread = thread;
    this.sink = sink;
    this.troubles = troubles;
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    int before = backlog.get();
    if (answers.isEmpty() || before >= MAX_BACKLOG) {
      return;
    }
    List<Answer> kept = new ArrayList<>(answers);
    BitSet abridged = new BitSet(0);
    int weight = 0;
    for (int i = 0; i < kept.size(); i++) {
      int groups = kept.get(i).groups().size();
      int waiting = before + weight;
      if (waiting >= ROOMY_BACKLOG
          && groups > Math.max(0, 2 * ROOMY_BACKLOG - waiting) / PARTS_OF_ROOM) {
        kept.set(i, kept.get(i).withoutGroups());
        abridged.set(i);
        groups = 0;
      }
      weight += 1 + groups;
    }
    int added = weight;
    backlog.addAndGet(added);
    thread.execute(
        () -> {
          if (backlog.getAndAdd(-added) >= MAX_BACKLOG || !abridged.isEmpty()) {
            troubles.note(Troubles.Kind.BEHIND, "");
          }
          try {
            record(kept, abridged);
          } catch (RuntimeException bug) {
            troubles.note(Troubles.Kind.BUG, bug.toString());
            LOG.debug("Some answers could not be recorded", bug);
          }
        });
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onCharged(String query, String owner) {
    thread.execute(() -> owners.put(query, owner));
  }

  @Override
  public void onDeleted(String query) {
    thread.execute(
        () -> {
          owners.remove(query);
          finders.remove(query);
        });
  }

  boolean exists(String query) {
    return owners.containsKey(query);
  }

  Set<String> recentQueries() {
    return recent.keySet();
  }

  /** Returns a query's last rows, oldest first. */
  List<Entry> recentOf(String query) {
    return recent.getOrDefault(query, List.of());
  }

  private void record(List<Answer> answers, BitSet abridged) {
    HistoryId present = history.get();
    List<Entry> rows = new ArrayList<>(answers.size());
    List<Entry> transitions = new ArrayList<>();
    long nowUs = Long.MIN_VALUE;
    for (int i = 0; i < answers.size(); i++) {
      Answer answer = answers.get(i);
      String owner = owners.computeIfAbsent(answer.query(), first -> "");
      Entry row = RowCodec.encode(Row.of(answer, present, abridged.get(i)), owner);
      rows.add(row);
      remember(row);
      nowUs = Math.max(nowUs, answer.timestampUs());
      Transition transition =
          finders
              .computeIfAbsent(answer.query(), first -> new TransitionFinder(answer.timestampUs()))
              .next(answer, coordinator);
      if (transition != null && !answer.query().startsWith(StandingQuery.RANKING_PREFIX)) {
        transitions.add(transition.encode(present, owner));
      }
    }
    sink.accept(rows, transitions, nowUs);
    if (Math.abs(nowUs - sweptAtUs) > Recall.LOOKBACK_US) {
      long horizonUs = nowUs - Recall.LOOKBACK_US;
      recent.values().removeIf(last -> last.get(last.size() - 1).untilUs() < horizonUs);
      sweptAtUs = nowUs;
    }
  }

  /** An answer for the same instant is a better one, and takes the earlier one's place. */
  private void remember(Entry row) {
    List<Entry> before = recentOf(row.key());
    List<Entry> last = new ArrayList<>(RECENT_ROWS);
    for (Entry earlier : before) {
      if (earlier.fromUs() < row.fromUs()) {
        last.add(earlier);
      }
    }
    if (last.size() == RECENT_ROWS) {
      last.remove(0);
    }
    last.add(row);
    recent.put(row.key(), last);
  }
}
