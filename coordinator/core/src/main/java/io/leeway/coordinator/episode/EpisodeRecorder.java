package io.leeway.coordinator.episode;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.RecordEpisodes;
import io.leeway.catalog.state.RecordEpisodes.Change;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.protocol.wire.Versions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Writes to the catalog what this coordinator's answers show of episodes. Every coordinator does,
 * and all but the first proposal of a change do nothing. A change that is lost is proposed again
 * with the next answer.
 */
public final class EpisodeRecorder implements AnswerListener {
  /** One write is under way at a time, and it takes no more changes once it has this much. */
  private static final long BYTES_PER_WRITE = 40_000;

  private final CatalogReplica replica;
  private final Map<String, QueryEpisodes> byQuery = new HashMap<>();

  /** By query, in the order of their turns. */
  private final Map<String, Iterator<Change>> due = new LinkedHashMap<>();

  private boolean isWriting;

  public EpisodeRecorder(CatalogReplica replica) {
    this.replica = replica;
  }

  /** Takes the answers that clients are given. A draft may fire and then be overturned. */
  @Override
  public void onAnswers(List<Answer> answers) {
    Catalog catalog = replica.catalog();
    if (catalog.version() < Versions.V6) {
      return;
    }
    for (Answer answer : answers) {
      StandingQuery query =
          answer.result().alert() == null ? null : catalog.queries().get(answer.query());
      if (query != null && answer.timestampUs() >= query.sinceUs()) {
        onAnswer(query, answer, catalog);
      }
    }
    maybeWrite();
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {
    byQuery.remove(query);
    due.remove(query);
  }

  private void onAnswer(StandingQuery query, Answer answer, Catalog catalog) {
    QueryEpisodes known = byQuery.get(query.id());
    if (known == null || known.sinceUs() != query.sinceUs()) {
      known = new QueryEpisodes(query.sinceUs());
      byQuery.put(query.id(), known);
    }
    List<Change> changes = new ArrayList<>();
    for (Episode next : known.changes(query.query(), answer, catalog.episodes().of(query.id()))) {
      boolean begins = !catalog.episodes().of(query.id()).open().containsKey(next.labels());
      if (!begins || catalog.episodes().hasRoomFor(query, next)) {
        changes.add(Change.of(query, next));
      }
    }
    if (!changes.isEmpty()) {
      due.put(query.id(), changes.iterator());
    }
  }

  /** A query that does not fit in one write goes to the back, so that it holds up no other. */
  private void maybeWrite() {
    List<Change> changes = new ArrayList<>();
    for (long bytes = 0; !isWriting && !due.isEmpty() && bytes < BYTES_PER_WRITE; ) {
      String query = due.keySet().iterator().next();
      Iterator<Change> rest = Objects.requireNonNull(due.remove(query));
      Change change = rest.next();
      changes.add(change);
      bytes += change.episode().size();
      if (rest.hasNext()) {
        due.put(query, rest);
      }
    }
    if (!changes.isEmpty()) {
      isWriting = true;
      replica.submit("", new RecordEpisodes(changes), outcome -> onWritten());
    }
  }

  private void onWritten() {
    isWriting = false;
    maybeWrite();
  }
}
