package io.leeway.coordinator.episode;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.RecordEpisodes;
import io.leeway.catalog.state.RecordEpisodes.Change;
import io.leeway.catalog.state.RecordEpisodes.Lifting;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.delivery.AnswerRecorder;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Writes to the catalog what this coordinator's answers show of episodes. Every coordinator does,
 * and all but the first proposal of a change do nothing. A change that is lost is proposed again
 * with the next answer. A firing waits among the {@link UntoldFirings} until it has been written.
 */
public final class EpisodeRecorder implements AnswerRecorder {
  /** One write is under way at a time, and it takes no more changes once it has this much. */
  private static final long BYTES_PER_WRITE = 40_000;

  /** The latest answer to an alert, and when it was given, on the monotonic clock. */
  private record Latest(Answer answer, long givenAtUs) {}

  private final CatalogReplica replica;
  private final Clock clock;
  private final UntoldFirings untold;
  private final Map<String, Latest> latest = new HashMap<>();
  private final Map<String, QueryEpisodes> byQuery = new HashMap<>();

  /** By query, in the order of their turns. */
  private final Map<String, Iterator<Change>> due = new LinkedHashMap<>();

  /** The queries whose changes did not all fit in the last write. */
  private Set<String> carriedOver = Set.of();

  /** For each alert, the timestamp of the latest answer that clients have been given. */
  private final Map<String, Long> givenUs = new HashMap<>();

  /** The queries that have an end which waits for a later answer to be given. */
  private final Set<String> withEarlyEnds = new HashSet<>();

  private boolean isWriting;

  public EpisodeRecorder(CatalogReplica replica, Clock clock, RandomGenerator random) {
    this.untold = new UntoldFirings(random);
    this.replica = replica;
    this.clock = clock;
  }

  /** Takes the answers that clients are to be given. A draft may fire and then be overturned. */
  @Override
  public void onAnswers(List<Answer> answers) {
    Catalog catalog = replica.catalog();
    for (Answer answer : answers) {
      StandingQuery query =
          answer.result().alert() == null ? null : catalog.queries().get(answer.query());
      if (query == null || answer.timestampUs() < query.sinceUs()) {
        continue;
      }
      latest.put(query.id(), new Latest(answer, clock.monotonicUs()));
      // A write at every instant would make a slow catalog's confirmations late for every query.
      untold.add(query, answer, !replica.isSlow(), clock.monotonicUs());
      propose(query, answer);
      untold.review(query, answer, catalog.episodes());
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
    Set<String> changed = new LinkedHashSet<>();
    recorded.changes().forEach(change -> changed.add(change.query()));
    Set<String> dated = new LinkedHashSet<>();
    recorded.firings().forEach(firing -> dated.add(firing.query()));
    Set<String> touched = new LinkedHashSet<>(changed);
    touched.addAll(dated);
    recorded.liftings().forEach(lifting -> touched.add(lifting.query()));
    for (String id : touched) {
      StandingQuery query = catalog.queries().get(id);
      Latest last = latest.get(id);
      if (query == null || last == null || last.answer().timestampUs() < query.sinceUs()) {
        continue;
      }
      // A firing gives its episodes new versions, which the changes that are due do not follow.
      boolean isOvertaken = dated.contains(id) && untold.hasUnwritten(id);
      boolean waits = carriedOver.contains(id) && due.containsKey(id);
      if (isCurrent(last, query) && (isOvertaken || (changed.contains(id) && !waits))) {
        propose(query, last.answer());
      } else if (changed.contains(id)) {
        untold.setUnwritten(id, true);
      }
      untold.review(query, last.answer(), catalog.episodes());
    }
    maybeWrite();
  }

  @Override
  public boolean holdsBack(Answer answer) {
    return untold.contains(answer);
  }

  @Override
  public void onGiven(Answer answer) {
    if (answer.result().alert() != null) {
      givenUs.put(answer.query(), answer.timestampUs());
    }
    if (withEarlyEnds.remove(answer.query())) {
      StandingQuery query = replica.catalog().queries().get(answer.query());
      Latest last = latest.get(answer.query());
      if (query != null && last != null && isCurrent(last, query)) {
        propose(query, last.answer());
        maybeWrite();
      }
    }
  }

  private boolean isCurrent(Latest last, StandingQuery query) {
    Answer answer = last.answer();
    return answer.revision() == query.revision()
        && answer.timestampUs() >= query.sinceUs()
        && clock.monotonicUs() - last.givenAtUs() < answer.expiresUs() - answer.timestampUs();
  }

  @Override
  public void onDeleted(String query) {
    givenUs.remove(query);
    withEarlyEnds.remove(query);
    byQuery.remove(query);
    latest.remove(query);
    untold.forget(query);
    due.remove(query);
  }

  private QueryEpisodes known(StandingQuery query) {
    QueryEpisodes known = byQuery.get(query.id());
    if (known == null || known.sinceUs() != query.sinceUs()) {
      known = new QueryEpisodes(query.sinceUs());
      byQuery.put(query.id(), known);
    }
    return known;
  }

  private List<Change> changesBy(Answer answer, StandingQuery query) {
    QueryEpisodes known = known(query);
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
  private void propose(StandingQuery query, Answer answer) {
    List<Change> changes = changesBy(answer, query);
    if (!query.query().tolerance().isNone()
        && changes.removeIf(change -> isEarlyEnd(change, answer))) {
      withEarlyEnds.add(query.id());
    }
    untold.setUnwritten(
        query.id(),
        answer.reason() == Reason.CATALOG_UNCONFIRMED
            || changes.stream().anyMatch(change -> change.episode().isOpen()));
    if (changes.isEmpty()) {
      due.remove(query.id());
    } else {
      due.put(query.id(), changes.iterator());
    }
  }

  /** No page is sent for an episode that has ended, so its end must not overtake a held firing. */
  private boolean isEarlyEnd(Change change, Answer answer) {
    long toldUs = givenUs.getOrDefault(change.query(), Long.MIN_VALUE);
    return !change.episode().isOpen()
        && toldUs < answer.timestampUs()
        && toldUs <= change.episode().lastFiredUs();
  }

  /** A query that does not fit in one write goes to the back, so that it holds up no other. */
  private void maybeWrite() {
    if (isWriting) {
      return;
    }
    List<Change> changes = new ArrayList<>();
    for (long bytes = 0; !due.isEmpty() && bytes < BYTES_PER_WRITE; ) {
      String query = due.keySet().iterator().next();
      Iterator<Change> rest = Objects.requireNonNull(due.remove(query));
      Change change = rest.next();
      changes.add(change);
      bytes += change.size();
      if (rest.hasNext()) {
        due.put(query, rest);
      }
    }
    List<Firing> firings = untold.nextFirings(replica.catalog(), due.keySet(), clock.monotonicUs());
    List<Lifting> liftings = untold.nextLiftings();
    if (!changes.isEmpty() || !firings.isEmpty() || !liftings.isEmpty()) {
      isWriting = true;
      carriedOver = changes.stream().map(Change::query).filter(due::containsKey).collect(toSet());
      replica.submitUrgently(new RecordEpisodes(changes, firings, liftings), this::onWritten);
    }
  }

  /** A write that is refused at once must not be tried again for ever. */
  private void onWritten(Outcome outcome) {
    isWriting = false;
    if (outcome.kind() == Outcome.Kind.DONE || !due.isEmpty()) {
      maybeWrite();
    }
  }
}
