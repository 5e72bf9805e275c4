package io.leeway.coordinator.episode;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.RecordEpisodes;
import io.leeway.catalog.state.RecordEpisodes.Change;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Reason;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.Versions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Writes to the catalog what this coordinator's answers show of episodes. Every coordinator does,
 * and all but the first proposal of a change do nothing. A change that is lost is proposed again
 * with the next answer.
 */
public final class EpisodeRecorder implements AnswerListener {
  /** One write is under way at a time, and it takes no more changes once it has this much. */
  private static final long BYTES_PER_WRITE = 40_000;

  /** The latest answer to an alert, and when it was given, on the monotonic clock. */
  private record Latest(Answer answer, long givenAtUs) {}

  private final CatalogReplica replica;
  private final Clock clock;
  private final Map<String, Latest> latest = new HashMap<>();
  private final Map<String, QueryEpisodes> byQuery = new HashMap<>();

  /** By query, in the order of their turns. */
  private final Map<String, Iterator<Change>> due = new LinkedHashMap<>();

  /** The queries whose changes did not all fit in the last write. */
  private Set<String> carriedOver = Set.of();

  private boolean isWriting;

  public EpisodeRecorder(CatalogReplica replica, Clock clock) {
    this.replica = replica;
    this.clock = clock;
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
        latest.put(query.id(), new Latest(answer, clock.monotonicUs()));
        propose(query, changesBy(answer, query));
      }
    }
    maybeWrite();
  }

  /**
   * Another coordinator's write may have overtaken one from here, or ended an episode in ignorance.
   * So the latest answer, unless it has expired, is held against the new episodes at once. A query
   * whose changes take several writes waits for the last, or each would repeat the work of all.
   */
  public void onRecorded(RecordEpisodes recorded) {
    Catalog catalog = replica.catalog();
    long nowUs = clock.monotonicUs();
    for (String id : recorded.changes().stream().map(Change::query).distinct().toList()) {
      StandingQuery query = catalog.queries().get(id);
      Latest last = latest.get(id);
      if (query != null
          && last != null
          && !(carriedOver.contains(id) && due.containsKey(id))
          && last.answer().revision() == query.revision()
          && nowUs - last.givenAtUs() < last.answer().expiresUs() - last.answer().timestampUs()) {
        propose(query, changesBy(last.answer(), query));
      }
    }
    maybeWrite();
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {
    byQuery.remove(query);
    latest.remove(query);
    due.remove(query);
  }

  private List<Change> changesBy(Answer answer, StandingQuery query) {
    QueryEpisodes known = byQuery.get(query.id());
    if (known == null || known.sinceUs() != query.sinceUs()) {
      known = new QueryEpisodes(query.sinceUs());
      byQuery.put(query.id(), known);
    }
    Episodes episodes = replica.catalog().episodes();
    Episodes.OfQuery recorded = episodes.of(query.id());
    List<Change> changes = new ArrayList<>();
    List<Episode> refused = new ArrayList<>();
    for (Episode next : known.changes(query.query(), answer, recorded)) {
      Episode kept = recorded.open().containsKey(next.labels()) ? next : episodes.fit(query, next);
      if (kept == null) {
        refused.add(next);
      } else {
        changes.add(Change.of(query, kept));
      }
    }
    if ((recorded.openOverflow() != null || !refused.isEmpty())
        && answer.reason() != Reason.CATALOG_UNCONFIRMED) {
      Overflow overflow = new Overflow(query, answer, episodes);
      Map<Boolean, List<Episode>> byEnded =
          refused.stream().collect(partitioningBy(overflow::hasEnded));
      byEnded.getOrDefault(true, List.of()).forEach(known::forget);
      Change change = overflow.next(byEnded.getOrDefault(false, List.of()));
      if (change != null) {
        changes.add(0, change);
      }
    }
    return changes;
  }

  /** The changes replace those that are still due, which were decided on less. */
  private void propose(StandingQuery query, List<Change> changes) {
    if (changes.isEmpty()) {
      due.remove(query.id());
    } else {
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
      bytes += change.size();
      if (rest.hasNext()) {
        due.put(query, rest);
      }
    }
    if (!changes.isEmpty()) {
      isWriting = true;
      carriedOver = changes.stream().map(Change::query).filter(due::containsKey).collect(toSet());
      replica.submit("", new RecordEpisodes(changes), outcome -> onWritten());
    }
  }

  private void onWritten() {
    isWriting = false;
    maybeWrite();
  }
}
