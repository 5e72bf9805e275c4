package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Limits;
import io.leeway.server.http.catalog.CatalogEndpoints.SettingsJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that users have put in the catalog, at one revision. It leaves out the coordinators and who
 * owns which zone, which a new cluster settles for itself.
 *
 * @param revision no query's is higher
 */
record Backup(
    int format,
    long revision,
    SettingsJson settings,
    List<Metric> metrics,
    List<SavedZone> zones,
    List<SavedQuery> queries) {
  private static final int FORMAT = 1;

  // So that a command fits an entry of the log, however long the labels or the queries are.
  private static final int SOURCES_PER_COMMAND = 100;
  private static final int QUERIES_PER_COMMAND = 10;

  record SavedZone(String name, List<SavedSource> sources) {
    static SavedZone of(Zone zone) {
      return new SavedZone(zone.name(), zone.members().stream().map(SavedSource::new).toList());
    }

    List<Member> members() {
      return sources.stream().map(SavedSource::member).toList();
    }
  }

  /** Not a record, since every field of a record must be in the JSON and the limits need not. */
  static final class SavedSource {
    @JsonProperty final String id;
    @JsonProperty final SortedMap<String, String> labels;

    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    @JsonSetter(nulls = Nulls.FAIL)
    Map<String, Double> limits = Map.of();

    @JsonCreator
    SavedSource(
        @JsonProperty("id") String id, @JsonProperty("labels") SortedMap<String, String> labels) {
      Member checked = new Member(id, labels);
      this.id = checked.id();
      this.labels = checked.labels();
    }

    SavedSource(Member member) {
      this.id = member.id();
      this.labels = member.labels();
      this.limits = member.limits().byMetric();
    }

    Member member() {
      return new Member(id, labels, Limits.of(limits));
    }
  }

  record SavedQuery(String id, String query, long revision, String owner) {
    static SavedQuery of(StandingQuery standing) {
      return new SavedQuery(
          standing.id(), standing.query().toString(), standing.revision(), standing.owner());
    }

    StandingQuery standing() {
      return new StandingQuery(id, Query.parse(query), revision, 0, owner);
    }
  }

  Backup {
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          "it has format " + format + "; use the Leeway that made it");
    }
    if (revision < 0
        || queries.stream().anyMatch(q -> q.revision() < 1 || q.revision() > revision)) {
      throw new IllegalArgumentException("a query's revision must be from 1 to the backup's own");
    }
  }

  /** Copies only references at once. The rest can be done on another thread. */
  static Supplier<Backup> of(Catalog catalog) {
    long revision = catalog.revision();
    SettingsJson settings = SettingsJson.of(catalog.settings());
    Roster roster = catalog.rosters().latest();
    List<StandingQuery> queries = List.copyOf(catalog.queries().values());
    return () ->
        new Backup(
            FORMAT,
            revision,
            settings,
            roster.metrics(),
            roster.zones().stream().map(SavedZone::of).toList(),
            queries.stream().map(SavedQuery::of).toList());
  }

  /** The queries come last, so that none is ever answered for a part of the fleet. */
  List<Command> commands() {
    List<Command> commands = new ArrayList<>();
    commands.add(new Command.Configure(settings.toSettings()));
    metrics.forEach(metric -> commands.add(new Command.DeclareMetric(metric)));
    for (SavedZone zone : zones) {
      inBatches(zone.members(), SOURCES_PER_COMMAND, some -> new Command.Enrol(zone.name(), some))
          .forEach(commands::add);
    }
    List<StandingQuery> standing = queries.stream().map(SavedQuery::standing).toList();
    inBatches(standing, QUERIES_PER_COMMAND, some -> new Command.RestoreQueries(revision, some))
        .forEach(commands::add);
    return commands;
  }

  /** At least one, though it be empty. */
  private static <T> Stream<Command> inBatches(
      List<T> items, int size, Function<List<T>, Command> command) {
    return IntStream.iterate(0, from -> from == 0 || from < items.size(), from -> from + size)
        .mapToObj(from -> command.apply(items.subList(from, Math.min(items.size(), from + size))));
  }
}
