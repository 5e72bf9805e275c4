package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.OverflowScope;
import io.leeway.catalog.state.RecordEpisodes;
import io.leeway.catalog.state.RecordEpisodes.Change;
import io.leeway.catalog.state.RestoreEpisodes;
import io.leeway.catalog.state.StandingQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One query's open episodes in a backup. Without them, an alert would be clear after a restore
 * although the server that made it fire was still silent.
 *
 * @param overflows holds the query's overflow, if that is open
 */
record SavedEpisodes(
    String query,
    String owner,
    @JsonSetter(contentNulls = Nulls.FAIL) List<Open> groups,
    @JsonSetter(contentNulls = Nulls.FAIL) List<Overflow> overflows) {
  private static final int EPISODES_PER_COMMAND = 200;

  record Open(
      @JsonSetter(contentNulls = Nulls.FAIL) SortedMap<String, String> labels,
      long firedUs,
      @JsonSetter(contentNulls = Nulls.FAIL) Map<String, List<String>> excused,
      boolean omitsExcused) {
    static Open of(Episode episode) {
      Map<String, List<String>> excused = new TreeMap<>();
      episode.excused().forEach((value, ids) -> excused.put(value, ids.stream().sorted().toList()));
      return new Open(episode.group(), episode.firedUs(), excused, episode.omitsExcused());
    }

    Episode episode() {
      Map<String, Set<String>> members = new TreeMap<>();
      excused.forEach(
          (value, ids) -> {
            if (ids.stream().anyMatch(id -> id == null)) {
              throw new IllegalArgumentException("an excused member must have an id");
            }
            members.put(value, new TreeSet<>(ids));
          });
      Episode episode = Episode.after(null, labels, firedUs, members);
      return omitsExcused ? episode.omittingExcused() : episode;
    }
  }

  /** The slots are the bytes of the scope's set. */
  record Overflow(
      Open episode, @JsonSetter(contentNulls = Nulls.FAIL) List<String> by, byte[] slots) {
    OverflowScope scope() {
      return new OverflowScope(by, BitSet.valueOf(slots), new BitSet());
    }
  }

  /** Those with lists come first, since lists get only the first half of the room. */
  static SavedEpisodes of(String query, String owner, Episodes.OfQuery recorded) {
    OverflowScope scope = recorded.scope();
    return new SavedEpisodes(
        query,
        owner,
        recorded.open().values().stream()
            .sorted(Comparator.comparing(episode -> episode.excused().isEmpty()))
            .map(Open::of)
            .toList(),
        Stream.ofNullable(recorded.openOverflow())
            .map(open -> new Overflow(Open.of(open), scope.by(), scope.open().toByteArray()))
            .toList());
  }

  boolean isEmpty() {
    return groups.isEmpty() && overflows.isEmpty();
  }

  List<Command> commands(StandingQuery saved) {
    StandingQuery owned = new StandingQuery(query, saved.query(), saved.revision(), 0, owner);
    List<Change> changes = new ArrayList<>();
    groups.forEach(open -> changes.add(Change.of(owned, open.episode())));
    overflows.forEach(
        all -> changes.add(Change.ofOverflow(owned, all.episode().episode(), all.scope())));
    return Batches.of(
        changes,
        EPISODES_PER_COMMAND,
        some -> new RestoreEpisodes(owned, new RecordEpisodes(some)));
  }
}
