package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.leeway.model.formula.Labels;
import io.leeway.model.query.Metadata;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pages that have ended, and how far each end has been delivered. Alertmanager obeys the last
 * request to arrive, so a group's next page must not have the labels of an end that is on its way.
 */
public final class PageEnds {
  /** Ends that have been delivered are dropped while all take more than this. */
  private static final long MAX_BYTES = 4_000_000;

  /** The others have room for every page that can be open, and for their queries' metadata. */
  private static final long MAX_UNDELIVERED_BYTES = Pages.MAX_BYTES + MAX_BYTES;

  /** The ends' lists of the excused have this much room of their own. Equal ones count once. */
  private static final long MAX_BYTES_OF_LISTS = 2_000_000;

  /** Up to this version the oldest ends were dropped, delivered or not, by their unshared size. */
  private static final int LAST_VERSION_WITH_ONE_LIMIT = 9;

  /**
   * A page that has ended.
   *
   * @param metadata what its query had then. The query may since have been changed or deleted
   * @param receivers the Alertmanagers that have taken the end
   * @param posts when each request that may yet deliver the end was begun, by its id
   */
  public record End(
      String query,
      Metadata metadata,
      Page page,
      SortedSet<String> receivers,
      SortedMap<Long, Long> posts) {

    private void write(WireWriter out) {
      page.write(out.text(query).shared(metadata, Metadata::write));
      out.texts(receivers)
          .list(posts.entrySet(), (post, o) -> o.fixed64(post.getKey()).signed(post.getValue()));
    }

    private static End read(WireReader in) {
      End end =
          new End(
              in.text(),
              in.shared(Metadata.class, Metadata::read),
              Page.read(in),
              new TreeSet<>(in.texts()),
              new TreeMap<>());
      in.list(i -> Map.entry(i.fixed64(), i.signed()))
          .forEach(post -> end.posts.put(post.getKey(), post.getValue()));
      return end;
    }

    private End excusing(Excused list) {
      return new End(query, metadata, page.excusing(list), receivers, posts);
    }

    private End copy() {
      return new End(query, metadata, page, new TreeSet<>(receivers), new TreeMap<>(posts));
    }
  }

  /** The order keeps a hash table quick when servers make up labels whose hashes collide. */
  private record Group(String query, Labels labels) implements Comparable<Group> {
    @Override
    public int compareTo(Group other) {
      int order = query.compareTo(other.query);
      return order != 0 ? order : labels.compareTo(other.labels);
    }
  }

  private final NavigableMap<Long, End> byVersion = new TreeMap<>();
  private final Map<Group, NavigableSet<Long>> versionsByGroup = new HashMap<>();
  private final NavigableSet<Long> delivered = new TreeSet<>();

  /** How many ends have each metadata, which is stored once. */
  private final Map<Metadata, Integer> sharers = new HashMap<>();

  private long bytes;

  /** The versions of the ends that have each list of servers. */
  private final Map<Excused, NavigableSet<Long>> versionsByList = new HashMap<>();

  private long bytesOfLists;

  /** What they would take if each had its own metadata. */
  private long unsharedBytes;

  private boolean hasOneLimit;

  PageEnds() {}

  /** Returns the ends, the oldest first. They never change, so any thread may read them. */
  public List<End> all() {
    return List.copyOf(byVersion.values());
  }

  /**
   * Returns a group's latest end. It excuses whom its row did, or everybody once its list has had
   * to make room.
   */
  public @Nullable Page latestOf(String query, Labels group) {
    NavigableSet<Long> versions = versionsByGroup.get(new Group(query, group));
    return versions == null ? null : requireNonNull(byVersion.get(versions.last())).page();
  }

  /** A page's write names the end that it follows, so a replay must drop what its writer did. */
  void limitAsIn(int version) {
    hasOneLimit = version <= LAST_VERSION_WITH_ONE_LIMIT;
  }

  void add(StandingQuery query, Page ended, long stampUs) {
    put(new End(query.id(), query.metadata(), ended, new TreeSet<>(), new TreeMap<>()));
    while (bytesOfLists > MAX_BYTES_OF_LISTS) {
      giveUpOldestList();
    }
    while (!hasOneLimit && bytes > MAX_BYTES && !delivered.isEmpty()) {
      remove(requireNonNull(byVersion.get(delivered.first())));
    }
    while (byVersion.size() > 1) {
      End oldest = requireNonNull(byVersion.firstEntry()).getValue();
      if ((hasOneLimit ? unsharedBytes <= MAX_BYTES : bytes <= MAX_UNDELIVERED_BYTES)
          && oldest.page.atUs() > stampUs - CatalogTimes.PAGE_VALIDITY_US) {
        break;
      }
      remove(oldest);
    }
  }

  /**
   * Returns the lowest number, from {@code least} on, under which no end of a group is on its way.
   * The end that has that number is forgotten, since to send it now would close the new page.
   */
  int takeNumber(StandingQuery query, Page row, int least, long stampUs) {
    int number = nextNumber(query, row, least, stampUs);
    endsLike(query, row).stream().filter(end -> end.page.number() == number).forEach(this::remove);
    return number;
  }

  /** Returns the number that a group's page would be given at some time. */
  public int nextNumber(StandingQuery query, Page row, int least, long nowUs) {
    Set<Integer> inDoubt =
        endsLike(query, row).stream()
            .filter(end -> end.posts.values().stream().anyMatch(atUs -> mayArrive(atUs, nowUs)))
            .map(end -> end.page.number())
            .collect(toSet());
    return IntStream.iterate(least, next -> next + 1)
        .filter(next -> !inDoubt.contains(next))
        .findFirst()
        .orElseThrow();
  }

  private List<End> endsLike(StandingQuery query, Page row) {
    return of(query.id(), row.labels()).stream()
        .filter(end -> end.page.serverLabels().equals(row.serverLabels()))
        .filter(end -> end.metadata.labels().equals(query.metadata().labels()))
        .toList();
  }

  void begin(PageChange.BeginPost begun, long stampUs) {
    for (long version : begun.versions()) {
      End end = byVersion.computeIfPresent(version, (same, old) -> old.copy());
      if (end != null) {
        end.posts.values().removeIf(atUs -> !mayArrive(atUs, stampUs));
        end.posts.put(begun.post(), stampUs);
      }
    }
  }

  void settle(PageChange.SettlePost settled) {
    for (Map.Entry<Long, End> entry : byVersion.entrySet()) {
      if (entry.getValue().posts.containsKey(settled.post())) {
        End end = entry.getValue().copy();
        end.posts.remove(settled.post());
        if (!settled.receiver().isEmpty()) {
          end.receivers.add(settled.receiver());
          delivered.add(entry.getKey());
        }
        entry.setValue(end);
      }
    }
  }

  void write(WireWriter out) {
    out.list(byVersion.values(), End::write);
  }

  void read(WireReader in) {
    in.list(End::read).forEach(this::put);
  }

  private static boolean mayArrive(long begunUs, long nowUs) {
    return begunUs > nowUs - CatalogTimes.LATEST_POST_US;
  }

  private List<End> of(String query, Labels group) {
    return versionsByGroup
        .getOrDefault(new Group(query, group), Collections.emptyNavigableSet())
        .stream()
        .map(version -> requireNonNull(byVersion.get(version)))
        .toList();
  }

  private void giveUpOldestList() {
    NavigableSet<Long> oldest =
        Collections.min(versionsByList.values(), Comparator.comparing(NavigableSet::last));
    for (long version : List.copyOf(oldest)) {
      End end = requireNonNull(byVersion.get(version));
      remove(end);
      put(end.excusing(Excused.EVERYBODY));
    }
  }

  /** Returns the same end with the list that others have already, so that it is kept once. */
  private End sharingItsList(End end) {
    Excused list = end.page.excused();
    if (list.bytes() == 0) {
      return end;
    }
    NavigableSet<Long> versions = versionsByList.computeIfAbsent(list, first -> new TreeSet<>());
    if (versions.isEmpty()) {
      bytesOfLists += list.bytes();
    } else {
      list = requireNonNull(byVersion.get(versions.first())).page.excused();
    }
    versions.add(end.page.version());
    return end.excusing(list);
  }

  private void put(End given) {
    End end = sharingItsList(given);
    byVersion.put(end.page.version(), end);
    versionsByGroup
        .computeIfAbsent(new Group(end.query, end.page.labels()), first -> new TreeSet<>())
        .add(end.page.version());
    unsharedBytes += end.page.bytes() + end.metadata.characters();
    bytes +=
        end.page.bytes()
            + (sharers.merge(end.metadata, 1, Integer::sum) == 1 ? end.metadata.characters() : 0);
    if (!end.receivers.isEmpty()) {
      delivered.add(end.page.version());
    }
  }

  private void remove(End end) {
    byVersion.remove(end.page.version());
    NavigableSet<Long> sharing = versionsByList.get(end.page.excused());
    if (sharing != null && sharing.remove(end.page.version()) && sharing.isEmpty()) {
      versionsByList.remove(end.page.excused());
      bytesOfLists -= end.page.excused().bytes();
    }
    versionsByGroup.computeIfPresent(
        new Group(end.query, end.page.labels()),
        (same, versions) ->
            versions.remove(end.page.version()) && versions.isEmpty() ? null : versions);
    sharers.computeIfPresent(end.metadata, (same, count) -> count == 1 ? null : count - 1);
    unsharedBytes -= end.page.bytes() + end.metadata.characters();
    bytes -= end.page.bytes() + (sharers.containsKey(end.metadata) ? 0 : end.metadata.characters());
    delivered.remove(end.page.version());
  }
}
