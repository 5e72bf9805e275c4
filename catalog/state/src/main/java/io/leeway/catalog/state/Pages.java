package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.model.formula.Labels;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link Page} of each group of each alert that is waiting or has fired. */
public final class Pages {
  /** A row takes about this much besides its labels, with the servers that it names. */
  static final int BYTES_PER_ROW = 300;

  private static final long MAX_BYTES_PER_QUERY = 2_000_000;
  private static final long MAX_BYTES_PER_OWNER = 4_000_000;
  public static final long MAX_BYTES = 12_000_000;
  private static final long MAX_BYTES_OF_LISTS = 4_000_000;
  private static final long MORE_FOR_LISTS_OF_OVERFLOWS = 1_000_000;

  private static final class OfQuery {
    /** The token whose room the rows take: the query's owner when the first was written. */
    final String owner;

    final SortedMap<Labels, Page> rows = new TreeMap<>();
    final SortedMap<Labels, Page> view = Collections.unmodifiableSortedMap(rows);
    long bytes;
    long lastVersion;

    OfQuery(String owner) {
      this.owner = owner;
    }
  }

  /** Two of one query are equal only if its rows have the same versions. */
  public record Edition(int rows, long lastVersion) {
    private static final Edition NONE = new Edition(0, 0);
  }

  private record SharedList(Excused list, int rows) {}

  private final Map<String, OfQuery> byQuery = new HashMap<>();
  private final Map<String, Long> bytesByOwner = new HashMap<>();
  private final Map<Excused, SharedList> lists = new HashMap<>();
  private final PageEnds ends = new PageEnds();
  private List<ClusterLabels> clusterLabels = List.of();
  private long bytes;
  private long bytesOfLists;
  private long lastVersion;

  /** Returns a view of a query's rows that are not gone. */
  public SortedMap<Labels, Page> of(String query) {
    OfQuery known = byQuery.get(query);
    return known == null ? Collections.emptySortedMap() : known.view;
  }

  public Edition editionOf(String query) {
    OfQuery known = byQuery.get(query);
    return known == null ? Edition.NONE : new Edition(known.rows.size(), known.lastVersion);
  }

  /** Returns the ids of the queries that may have rows, in order. */
  public Set<String> queries() {
    return new TreeSet<>(byQuery.keySet());
  }

  /** Returns the row that a group's next write must replace. */
  public Page rowOf(String query, SortedMap<String, String> group) {
    Labels labels = Labels.of(group);
    OfQuery known = byQuery.get(query);
    Page row = known == null ? null : known.rows.get(labels);
    if (row != null) {
      return row;
    }
    Page end = ends.latestOf(query, labels);
    return end == null ? Page.none(group) : end.stored(end.version(), Excused.NOBODY, 0);
  }

  public List<ClusterLabels> clusterLabels() {
    return clusterLabels;
  }

  public PageEnds ends() {
    return ends;
  }

  /** Returns whether a row that is gone could be written. There is always room for an overflow. */
  public boolean hasRoomFor(StandingQuery query, Page row) {
    return hasRoomFor(query, row, 0);
  }

  /** Returns the same, if so many more rows of its size were written first. */
  public boolean hasRoomFor(StandingQuery query, Page row, int others) {
    OfQuery known = byQuery.getOrDefault(query.id(), new OfQuery(query.owner()));
    // Each page is sent with the query's annotations, so long ones leave room for fewer pages.
    long sentBytes = (known.rows.size() + others + 1L) * query.metadata().characters();
    // A server's labels count once they are stored, so that every version of a row fits alike.
    long more = (others + 1L) * row.labelled(Collections.emptySortedMap()).bytes();
    return row.group().equals(Page.OVERFLOW)
        || (known.bytes + more + sentBytes <= MAX_BYTES_PER_QUERY
            && bytesByOwner.getOrDefault(known.owner, 0L) + more <= MAX_BYTES_PER_OWNER
            && bytes + more <= MAX_BYTES);
  }

  /** Returns the token whose room a query's rows take. */
  public String ownerOf(StandingQuery query) {
    OfQuery known = byQuery.get(query.id());
    return known == null ? query.owner() : known.owner;
  }

  void apply(PageChange change, Map<String, StandingQuery> queries, int version, long stampUs) {
    if (change instanceof PageChange.Write write) {
      forEachCurrent(
          write.rows(), queries, (query, next) -> replace(query, next, version, stampUs));
    } else if (change instanceof PageChange.NameServers names) {
      forEachCurrent(names.rows(), queries, this::name);
    } else if (change instanceof PageChange.CountSenders counts) {
      forEachCurrent(counts.rows(), queries, this::count);
    } else if (change instanceof PageChange.BeginPost begun) {
      ends.begin(begun, stampUs);
    } else if (change instanceof PageChange.SettlePost settled) {
      ends.settle(settled);
    } else if (change instanceof PageChange.UseLabels used) {
      clusterLabels = ClusterLabels.afterStart(clusterLabels, used.labels(), stampUs);
    } else if (change instanceof PageChange.Restore saved
        && !queries.containsKey(saved.query().id())) {
      saved.pages().forEach(page -> restore(saved.query(), page, stampUs));
    }
  }

  /**
   * Follows a put or a deletion. A page ends under labels that its query no longer has, and goes on
   * under the new ones. If the query asks something else, its pages end once that is clear. If only
   * its waits have changed, its rows stay, and each wait starts again.
   *
   * @param version that of the command, since a log must be replayed by its writer's rule
   */
  void onQueryChanged(
      String id,
      @Nullable StandingQuery old,
      @Nullable StandingQuery next,
      int version,
      long stampUs,
      long beatUs) {
    for (Page row : List.copyOf(of(id).values())) {
      String owner = requireNonNull(byQuery.get(id)).owner;
      remove(id, row);
      if (old == null) {
        // The row is from a restore that never came to its query.
        continue;
      } else if (next == null || next.query().alert() == null) {
        end(old, row, stampUs, stampUs);
        continue;
      }
      int number = row.number();
      if (row.isActive() && !old.metadata().labels().equals(next.metadata().labels())) {
        end(old, row, stampUs, stampUs);
        number = ends.takeNumber(next, row, 0, stampUs);
      }
      if (old.query().meansTheSameAs(next.query())) {
        add(id, owner, row.stored(++lastVersion, row.excused(), number));
      } else if (version >= Versions.OLDEST_THAT_KEEPS_PAGES_THROUGH_WAITS
          && old.query().differsOnlyInWaitsFrom(next.query())) {
        add(
            id,
            owner,
            row.waitingAnew(stampUs, beatUs).stored(++lastVersion, row.excused(), number));
      } else if (row.isActive()) {
        add(
            id,
            owner,
            row.moved(Page.Phase.CLOSING, stampUs)
                .naming(List.of())
                .having(SenderCount.NONE)
                .stored(++lastVersion, Excused.EVERYBODY, number));
      }
    }
  }

  void write(WireWriter out) {
    out.unsigned(lastVersion)
        .list(
            new TreeMap<>(byQuery).entrySet(),
            (query, o) ->
                o.text(query.getKey())
                    .text(query.getValue().owner)
                    .list(query.getValue().rows.values(), Page::write));
    ends.write(out);
    out.list(clusterLabels, ClusterLabels::write);
  }

  void read(WireReader in) {
    lastVersion = in.unsigned();
    for (int left = in.length(); left > 0; left--) {
      String query = in.text();
      String owner = in.text();
      in.list(Page::read).forEach(row -> add(query, owner, row));
    }
    ends.read(in);
    // A snapshot of version 9 ends here.
    clusterLabels = in.hasRemaining() ? in.list(ClusterLabels::read) : List.of();
  }

  private void forEachCurrent(
      List<PageChange.Row> rows,
      Map<String, StandingQuery> queries,
      BiConsumer<StandingQuery, Page> action) {
    for (PageChange.Row row : rows) {
      StandingQuery query = queries.get(row.query());
      if (query != null
          && query.sinceUs() == row.sinceUs()
          && rowOf(query.id(), row.page().group()).version() == row.page().version()) {
        action.accept(query, row.page());
      }
    }
  }

  private void replace(StandingQuery query, Page next, int version, long stampUs) {
    Page old = rowOf(query.id(), next.group());
    String owner = ownerOf(query);
    if (old.phase() != Page.Phase.GONE) {
      remove(query.id(), old);
    } else if (!hasRoomFor(query, next)) {
      return;
    }
    boolean isRelabelled = next.isActive() && !next.serverLabels().equals(old.serverLabels());
    if (!next.isActive() || isRelabelled) {
      end(query, old, isRelabelled ? stampUs : next.atUs(), stampUs);
    }
    if (next.phase() != Page.Phase.GONE) {
      boolean starts = isRelabelled || (next.isActive() && !old.isActive());
      // A page that was sent without its row would be a second page under any other number.
      int sent =
          old.isActive() || version < Versions.OLDEST_THAT_WRITES_SENT_NUMBERS ? 0 : next.number();
      int number = starts ? ends.takeNumber(query, next, sent, stampUs) : old.number();
      List<String> servers =
          old.isActive() ? old.servers() : next.isActive() ? List.of() : next.servers();
      Page named = next.naming(servers).having(old.senders());
      add(
          query.id(),
          owner,
          named.stored(
              ++lastVersion,
              next.excused().equals(old.excused()) ? old.excused() : listFor(next),
              number));
    }
  }

  private void name(StandingQuery query, Page named) {
    OfQuery known = byQuery.get(query.id());
    if (known != null) {
      known.rows.computeIfPresent(named.labels(), (same, row) -> row.naming(named.servers()));
    }
  }

  private void count(StandingQuery query, Page counted) {
    OfQuery known = byQuery.get(query.id());
    if (known != null) {
      known.rows.computeIfPresent(
          counted.labels(),
          (same, row) ->
              row.isActive() ? row.having(row.senders().orMore(counted.senders())) : row);
    }
  }

  private void restore(StandingQuery query, Page saved, long stampUs) {
    Page row =
        hasRoomFor(query, saved)
            ? saved
            : Page.none(Page.OVERFLOW).opened(saved.sinceUs(), Excused.NOBODY, 0);
    SortedMap<Labels, Page> rows = of(query.id());
    if ((saved.isActive() || (row.equals(saved) && !saved.servers().isEmpty()))
        && !rows.containsKey(saved.labels())
        && !rows.containsKey(row.labels())) {
      int number = Math.max(row.number(), ends.takeNumber(query, row, 0, stampUs));
      add(query.id(), query.owner(), row.stored(++lastVersion, listFor(row), number));
    }
  }

  private void end(StandingQuery query, Page row, long instantUs, long stampUs) {
    if (row.isSent()) {
      ends.add(
          query,
          row.moved(Page.Phase.GONE, instantUs).stored(++lastVersion, row.excused(), row.number()),
          stampUs);
    }
  }

  /** Returns a new row's list, or one that excuses nobody if there is no room for it. */
  private Excused listFor(Page row) {
    long room =
        MAX_BYTES_OF_LISTS + (row.group().equals(Page.OVERFLOW) ? MORE_FOR_LISTS_OF_OVERFLOWS : 0);
    return lists.containsKey(row.excused()) || bytesOfLists + row.excused().bytes() <= room
        ? row.excused()
        : Excused.NOBODY;
  }

  /** Equal lists are kept once. */
  private void add(String query, String owner, Page row) {
    Excused list = row.excused();
    SharedList shared = lists.getOrDefault(list, new SharedList(list, 0));
    lists.put(list, new SharedList(shared.list, shared.rows + 1));
    bytesOfLists += shared.rows == 0 ? list.bytes() : 0;
    OfQuery known = byQuery.computeIfAbsent(query, first -> new OfQuery(owner));
    known.rows.put(row.labels(), row.stored(row.version(), shared.list, row.number()));
    known.lastVersion = Math.max(known.lastVersion, row.version());
    count(known, row.bytes());
  }

  private void remove(String query, Page row) {
    lists.computeIfPresent(
        row.excused(),
        (same, shared) -> shared.rows == 1 ? null : new SharedList(shared.list, shared.rows - 1));
    bytesOfLists -= lists.containsKey(row.excused()) ? 0 : row.excused().bytes();
    OfQuery known = requireNonNull(byQuery.get(query));
    known.rows.remove(row.labels());
    count(known, -row.bytes());
    if (known.rows.isEmpty()) {
      byQuery.remove(query);
    }
  }

  private void count(OfQuery known, long more) {
    known.bytes += more;
    bytes += more;
    bytesByOwner.merge(known.owner, more, (one, other) -> one + other == 0 ? null : one + other);
  }
}
