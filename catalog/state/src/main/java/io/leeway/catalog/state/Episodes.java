package io.leeway.catalog.state;

import io.leeway.model.formula.Labels;
import io.leeway.model.query.Query;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link Episode} of each group of each alert, as far as there is room. One that has
 * ended is kept too, so that a coordinator which missed its end can still end its page.
 */
public final class Episodes {
  static final int MAX_OPEN_PER_QUERY = 2_000;
  private static final long MAX_BYTES_PER_EPISODE = 100_000;
  private static final long MAX_OPEN_BYTES_PER_QUERY = 1_000_000;
  private static final long MAX_OPEN_BYTES_PER_OWNER = 3_000_000;
  private static final long MAX_OPEN_BYTES = 8_000_000;
  private static final long MAX_ENDED_BYTES = 1_000_000;
  private static final long MAX_OVERFLOW_LIST_BYTES = 1_000_000;

  /**
   * One query's episodes, by their labels. The maps are read on any thread, and never change.
   *
   * @param overflow one episode, without labels, for all the groups that fired and found no room.
   *     There is always room for it
   * @param scope the groups that the overflow stands for
   */
  public record OfQuery(
      SortedMap<Labels, Episode> open,
      SortedMap<Labels, Episode> ended,
      @Nullable Episode overflow,
      OverflowScope scope) {
    public static final OfQuery NONE =
        new OfQuery(Collections.emptySortedMap(), Collections.emptySortedMap());

    public OfQuery(SortedMap<Labels, Episode> open, SortedMap<Labels, Episode> ended) {
      this(open, ended, null, OverflowScope.NONE);
    }

    public @Nullable Episode openOverflow() {
      return overflow != null && overflow.isOpen() ? overflow : null;
    }

    /** Returns the overflow if it is open, and the query's group is within its scope. */
    public @Nullable Episode overflowOf(Query query, Map<String, String> group) {
      if (openOverflow() == null) {
        return null;
      }
      OverflowScope divided = scope.dividedBy(query.expression().by());
      return divided.open().get(divided.slotOf(group)) ? overflow : null;
    }

    /** Returns the overflow if its {@link Episode#lastEndUs} is when it let go of the group. */
    public @Nullable Episode overflowThatEnded(Query query, Map<String, String> group) {
      OverflowScope divided = scope.dividedBy(query.expression().by());
      return divided.ended().get(divided.slotOf(group)) ? overflow : null;
    }

    public @Nullable Episode get(Labels labels) {
      Episode episode = open.get(labels);
      return episode == null ? ended.get(labels) : episode;
    }
  }

  private static final class Entry {
    /** The query's owner when its first episode began. */
    final String owner;

    final SortedMap<Labels, Episode> open = new TreeMap<>();
    final SortedMap<Labels, Episode> ended = new TreeMap<>();
    long openBytes;
    @Nullable Episode overflow;
    OverflowScope scope = OverflowScope.NONE;

    /** By their writers. */
    final SortedMap<Long, FiringMark> marks = new TreeMap<>();

    /** Null if it has changed since a copy was last asked for. */
    @Nullable OfQuery copy;

    Entry(String owner) {
      this.owner = owner;
    }

    List<Episode> all() {
      return Stream.concat(open.values().stream(), ended.values().stream()).toList();
    }
  }

  private final SortedMap<String, Entry> byQuery = new TreeMap<>();
  private final Map<String, Long> openBytesByOwner = new HashMap<>();
  private long openBytes;
  private long endedBytes;

  public OfQuery of(String query) {
    Entry entry = byQuery.get(query);
    if (entry == null) {
      return OfQuery.NONE;
    } else if (entry.copy == null) {
      entry.copy =
          new OfQuery(
              new TreeMap<>(entry.open), new TreeMap<>(entry.ended), entry.overflow, entry.scope);
    }
    return entry.copy;
  }

  public List<FiringMark> marksOf(String query) {
    Entry entry = byQuery.get(query);
    return entry == null ? List.of() : List.copyOf(entry.marks.values());
  }

  /**
   * Returns a new episode of the query as it would be kept, or null if there is no room. Lists of
   * the excused may take only half of each limit, so that they crowd out no episode.
   */
  public @Nullable Episode fit(StandingQuery query, Episode episode) {
    Episode brief = briefOf(episode);
    if (!hasRoomFor(query, brief, 1)) {
      return null;
    }
    return hasRoomFor(query, episode, 2) ? episode : brief;
  }

  /** Returns a query's next overflow as it would be kept. Its list grows only if there is room. */
  public Episode fitOverflow(StandingQuery query, Episode next) {
    Entry entry = byQuery.get(query.id());
    Episode old = entry == null || entry.scope.open().isEmpty() ? null : entry.overflow;
    long growth = listBytesOf(next) - (old == null ? 0 : listBytesOf(old));
    if (growth <= 0
        || (listBytesOf(next) <= MAX_BYTES_PER_EPISODE
            && overflowListBytes(Episode::isOpen) + growth <= MAX_OVERFLOW_LIST_BYTES)) {
      return next;
    }
    return old == null ? briefOf(next) : next.excusingNoMoreThan(old);
  }

  private long overflowListBytes(Predicate<Episode> chosen) {
    return byQuery.values().stream()
        .flatMap(entry -> Stream.ofNullable(entry.overflow))
        .filter(chosen)
        .mapToLong(Episodes::listBytesOf)
        .sum();
  }

  private static long listBytesOf(Episode episode) {
    return episode.size() - briefOf(episode).size();
  }

  private boolean hasRoomFor(StandingQuery query, Episode episode, int shares) {
    Entry entry = byQuery.getOrDefault(query.id(), new Entry(query.owner()));
    long size = episode.size();
    long ofOwner = openBytesByOwner.getOrDefault(entry.owner, 0L);
    return size <= MAX_BYTES_PER_EPISODE
        && entry.open.size() < MAX_OPEN_PER_QUERY
        && entry.openBytes + size <= MAX_OPEN_BYTES_PER_QUERY / shares
        && ofOwner + size <= MAX_OPEN_BYTES_PER_OWNER / shares
        && openBytes + size <= MAX_OPEN_BYTES / shares;
  }

  /** The token whose room a query's episodes take. */
  public String ownerOf(StandingQuery query) {
    Entry entry = byQuery.get(query.id());
    return entry == null ? query.owner() : entry.owner;
  }

  void apply(Command command, Map<String, StandingQuery> queries) {
    if (command instanceof RecordEpisodes changes) {
      record(changes, queries);
    } else if (command instanceof RestoreEpisodes saved
        && !queries.containsKey(saved.query().id())) {
      record(saved.episodes(), Map.of(saved.query().id(), saved.query()));
    }
  }

  void record(RecordEpisodes command, Map<String, StandingQuery> queries) {
    for (RecordEpisodes.Change change : command.changes()) {
      StandingQuery query = queries.get(change.query());
      if (query == null || query.sinceUs() != change.sinceUs()) {
        continue;
      }
      if (change.scope() != null) {
        recordOverflow(query, change.episode(), change.scope());
      } else {
        record(query, change.episode());
      }
    }
    for (Firing firing : command.firings()) {
      StandingQuery query = queries.get(firing.query());
      if (query != null && query.sinceUs() == firing.sinceUs()) {
        recordFiring(query, firing);
      }
    }
    command.liftings().forEach(lifting -> lift(lifting.query(), lifting.mark()));
    if (endedBytes > MAX_ENDED_BYTES) {
      shrinkEnded();
    }
  }

  /** The query has been deleted, or now asks something else. */
  void forget(String query) {
    Entry entry = byQuery.remove(query);
    if (entry != null) {
      entry.all().forEach(episode -> remove(entry, episode));
    }
  }

  void write(WireWriter out) {
    out.list(
        byQuery.entrySet(),
        (query, o) ->
            query
                .getValue()
                .scope
                .write(
                    o.text(query.getKey())
                        .text(query.getValue().owner)
                        .list(query.getValue().all(), Episode::write)
                        .list(query.getValue().marks.values(), FiringMark::write)
                        .optional(query.getValue().overflow, Episode::write)));
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      String query = in.text();
      Entry entry = new Entry(in.text());
      byQuery.put(query, entry);
      in.list(Episode::read).forEach(episode -> add(entry, episode));
      in.list(FiringMark::read).forEach(mark -> entry.marks.put(mark.writer(), mark));
      entry.overflow = in.optional(Episode::read);
      entry.scope = OverflowScope.read(in);
    }
  }

  private void record(StandingQuery query, Episode next) {
    Entry entry = byQuery.getOrDefault(query.id(), new Entry(query.owner()));
    Episode old = entry.open.getOrDefault(next.labels(), entry.ended.get(next.labels()));
    boolean follows = next.version() == (old == null ? 1 : old.version() + 1);
    Episode kept = old != null && old.isOpen() ? next : fit(query, next);
    if (follows && kept != null) {
      byQuery.put(query.id(), entry);
      if (old != null) {
        remove(entry, old);
      }
      add(entry, kept);
    }
  }

  /** The new version of each episode undoes any end that is on its way. */
  private void recordFiring(StandingQuery query, Firing firing) {
    Entry entry = byQuery.getOrDefault(query.id(), new Entry(query.owner()));
    Set<Long> groups = new HashSet<>(firing.groups());
    for (Map.Entry<Labels, Episode> open : entry.open.entrySet()) {
      Episode old = open.getValue();
      if (old.lastFiredUs() < firing.instantUs() && groups.contains(Firing.hashOf(old.group()))) {
        open.setValue(old.firedAgainAt(firing.instantUs(), old.excused()));
        entry.copy = null;
      }
    }
    FiringMark mark = firing.mark();
    if (mark != null) {
      byQuery.put(query.id(), entry);
      entry.marks.merge(mark.writer(), mark, FiringMark::with);
    }
  }

  private void lift(String query, FiringMark lifted) {
    Entry entry = byQuery.get(query);
    if (entry != null) {
      entry.marks.computeIfPresent(lifted.writer(), (writer, mark) -> mark.without(lifted));
      entry.marks.values().removeIf(mark -> mark.scope().open().isEmpty());
    }
  }

  private void recordOverflow(StandingQuery query, Episode next, OverflowScope scope) {
    Entry entry = byQuery.getOrDefault(query.id(), new Entry(query.owner()));
    Episode old = entry.overflow;
    if (next.version() != (old == null ? 1 : old.version() + 1)) {
      return;
    }
    byQuery.put(query.id(), entry);
    entry.overflow = fitOverflow(query, next);
    entry.scope = scope;
    entry.copy = null;
    if (overflowListBytes(any -> true) > MAX_OVERFLOW_LIST_BYTES) {
      for (Entry other : byQuery.values()) {
        if (other.overflow != null && !other.overflow.isOpen()) {
          other.overflow = briefOf(other.overflow);
          other.copy = null;
        }
      }
    }
  }

  /** Whom an end overlooked matters only for moments, so that is forgotten first. */
  private void shrinkEnded() {
    for (Entry entry : byQuery.values()) {
      for (Episode episode : List.copyOf(entry.ended.values())) {
        remove(entry, episode);
        add(entry, briefOf(episode));
      }
    }
    if (endedBytes > MAX_ENDED_BYTES / 2) {
      forgetOlderHalfOfEnded();
    }
  }

  private void forgetOlderHalfOfEnded() {
    long[] endsUs =
        byQuery.values().stream()
            .flatMap(entry -> entry.ended.values().stream())
            .mapToLong(Episode::endedUs)
            .sorted()
            .toArray();
    for (Entry entry : byQuery.values()) {
      List.copyOf(entry.ended.values()).stream()
          .filter(episode -> episode.endedUs() <= endsUs[endsUs.length / 2])
          .forEach(episode -> remove(entry, episode));
    }
  }

  private static Episode briefOf(Episode episode) {
    return episode.excused().isEmpty() ? episode : episode.omittingExcused();
  }

  private void add(Entry entry, Episode episode) {
    (episode.isOpen() ? entry.open : entry.ended).put(episode.labels(), episode);
    count(entry, episode, episode.size());
  }

  private void remove(Entry entry, Episode episode) {
    (episode.isOpen() ? entry.open : entry.ended).remove(episode.labels());
    count(entry, episode, -episode.size());
  }

  private void count(Entry entry, Episode episode, long bytes) {
    entry.copy = null;
    if (episode.isOpen()) {
      entry.openBytes += bytes;
      openBytes += bytes;
      openBytesByOwner.merge(entry.owner, bytes, (a, b) -> a + b == 0 ? null : a + b);
    } else {
      endedBytes += bytes;
    }
  }
}
