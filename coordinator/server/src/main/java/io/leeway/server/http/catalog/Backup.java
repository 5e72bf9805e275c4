package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.MaintenanceWindow;
import io.leeway.catalog.state.OriginChange;
import io.leeway.catalog.state.OriginChange.BeginRestore;
import io.leeway.catalog.state.OriginChange.KeptSteps;
import io.leeway.catalog.state.OutlierMarks;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.metric.Metric;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Limits;
import io.leeway.server.http.catalog.CatalogEndpoints.SettingsJson;
import io.leeway.server.http.request.Body;
import io.leeway.server.http.request.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that users have put in the catalog, at one revision. It leaves out the coordinators and who
 * owns which zone, which a new cluster settles for itself.
 *
 * <p>It is not a record, since every field of a record must be in the JSON and some here need not.
 */
final class Backup {
  private static final int FORMAT = 4;

  private static final int QUERIES_PER_COMMAND = 10;
  private static final List<Mark> UNHEARD =
      List.of(Mark.UNCHECKED_ABOVE, Mark.UNCHECKED_BELOW, Mark.UNHEARD_ABOVE, Mark.UNHEARD_BELOW);

  record SavedZone(String name, List<SavedSource> sources) {
    static SavedZone of(Zone zone) {
      return new SavedZone(zone.name(), zone.members().stream().map(SavedSource::new).toList());
    }

    List<String> ids() {
      return sources.stream().map(source -> source.id).toList();
    }

    List<Member> members() {
      return sources.stream().map(SavedSource::member).toList();
    }
  }

  /** Its limits, metrics and salt may be left out. Format 1 also listed its series. */
  @JsonIgnoreProperties("series")
  static final class SavedSource {
    @JsonProperty final String id;
    @JsonProperty final SortedMap<String, String> labels;

    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    @JsonSetter(nulls = Nulls.FAIL)
    Map<String, Double> limits = Map.of();

    /** Null if it may have any. */
    @JsonProperty @Nullable List<String> metrics;

    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    long salt;

    @JsonProperty
    @JsonSetter(nulls = Nulls.FAIL)
    boolean inputs = true;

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
      this.metrics = member.metrics().equals(MemberMetrics.ANY) ? null : member.metrics().names();
      this.inputs = metrics != null && member.metrics().inputs();
      this.salt = member.salt();
    }

    /** A fleet repeats these names, and the catalog too keeps each once. */
    @JsonSetter("metrics")
    void setMetrics(@Nullable List<String> names) {
      metrics = names == null ? null : names.stream().map(String::intern).toList();
    }

    Member member() {
      return new Member(
          id,
          labels,
          Limits.of(limits),
          metrics == null ? MemberMetrics.ANY : MemberMetrics.ofNames(metrics).withInputs(inputs),
          salt);
    }
  }

  record SavedQuery(
      String id,
      String query,
      long revision,
      String owner,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> labels,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> annotations,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String changedBy) {
    private static final List<String> FIELDS =
        List.of("id", "query", "revision", "owner", "labels", "annotations", "changed_by");

    /** The fields after the owner are left out if they are empty. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static SavedQuery read(JsonNode json) {
      Body body = new Body(json.toString(), FIELDS);
      return new SavedQuery(
          body.text("id"),
          body.text("query"),
          body.whole("revision"),
          body.text("owner"),
          body.textsByName("labels"),
          body.textsByName("annotations"),
          body.has("changed_by") ? body.text("changed_by") : "");
    }

    static SavedQuery of(StandingQuery standing) {
      return new SavedQuery(
          standing.id(),
          standing.query().storedText(),
          standing.revision(),
          standing.owner(),
          standing.metadata().labels(),
          standing.metadata().annotations(),
          standing.changedBy());
    }

    StandingQuery standing() {
      Query parsed = Query.parseStored(query);
      // The file may have been edited, and coordinators take a stored pattern to be a valid one.
      parsed.expression().terms().stream()
          .flatMap(term -> term.selector().matchers().stream())
          .forEach(Matcher::instructions);
      return new StandingQuery(
          id, parsed, revision, 0, owner, Metadata.of(labels, annotations), changedBy);
    }
  }

  @JsonProperty final int format;

  /** No query's is higher. */
  @JsonProperty private final long revision;

  /** Names the cluster whose history a restore takes over. It is 0 if that is not known. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long cluster;

  /** Whether the catalog was amid a restore, and so had only a part of an earlier backup. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private boolean partlyRestored;

  /** It is 0 in a backup before format 4. */
  @JsonProperty private long savedAtUs;

  @JsonProperty private final SettingsJson settings;
  @JsonProperty private final List<Metric> metrics;
  @JsonProperty List<SavedZone> zones;
  @JsonProperty List<SavedQuery> queries;

  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  private List<SavedSource> inventory = List.of();

  /** The sources of the inventory that were retired, with what their agents had added to it. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  private List<SavedSource> retired = List.of();

  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  List<MaintenanceWindow> maintenance = List.of();

  /** Without these, a missing source that was heard outside a range would be assumed inside it. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  List<OutlierMarks.Saved> outliers = List.of();

  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  List<SavedPages> pages = List.of();

  /** The distinct lists of the excused, to which pages refer by their places. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  List<List<String>> excused = List.of();

  /** By zone. Without these, a restore would confirm them, and let as many more go. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  private List<FleetChange.RestoreRetirements> retirements = List.of();

  /** Without these, a window would take steps that are lost for steps that never were. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  private List<KeptSteps> steps = List.of();

  @JsonProperty
  @JsonSetter(nulls = Nulls.FAIL)
  private SavedProfiles profiles = SavedProfiles.NONE;

  /** A backup of format 1 has these in the place of pages. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  List<OldBackup.Episodes> episodes = List.of();

  /** Whether it may be of a release that recorded neither its outliers nor its pages. */
  boolean mayLackRecords;

  @JsonCreator
  Backup(
      @JsonProperty("format") int format,
      @JsonProperty("revision") long revision,
      @JsonProperty("settings") SettingsJson settings,
      @JsonProperty("metrics") List<Metric> metrics,
      @JsonProperty("zones") List<SavedZone> zones,
      @JsonProperty("queries") List<SavedQuery> queries) {
    if (format < OldBackup.FORMAT || format > FORMAT) {
      throw new IllegalArgumentException(
          "it has format " + format + "; use the Leeway that made it");
    }
    if (revision < 0
        || queries.stream().anyMatch(q -> q.revision() < 1 || q.revision() > revision)) {
      throw new IllegalArgumentException("a query's revision must be from 1 to the backup's own");
    }
    this.format = format;
    this.revision = revision;
    this.settings = settings;
    this.metrics = metrics;
    this.zones = zones;
    this.queries = queries;
  }

  /** Reads a backup of any format. */
  static Backup read(InputStream text) throws IOException {
    Backup backup = Json.read(text, Backup.class);
    if (backup.format == OldBackup.FORMAT) {
      OldBackup.convert(backup);
    }
    return backup;
  }

  /**
   * Copies only references at once. The rest can be done on another thread.
   *
   * @param unnamed the cluster's name if the catalog has none
   */
  static Supplier<Backup> of(Catalog catalog, long unnamed, long nowUs) {
    long revision = catalog.revision();
    long cluster = catalog.origin().clusterIn(new HistoryId(unnamed, 0));
    boolean isRestoring = catalog.origin().isRestoring();
    Map<String, String> zoneByRetired = new TreeMap<>(catalog.fleet().retirements().unconfirmed());
    SettingsJson settings = SettingsJson.of(catalog.settings());
    Roster roster = catalog.rosters().latest();
    List<StandingQuery> queries = List.copyOf(catalog.queries().values());
    List<Member> expected = List.copyOf(catalog.fleet().inventory().values());
    List<MaintenanceWindow> windows = List.copyOf(catalog.fleet().maintenance().windows().values());
    List<OutlierMarks.Saved> marks = catalog.fleet().outliers().save(catalog.rosters());
    Map<Zone, ZoneProfiles> profiles = new LinkedHashMap<>();
    roster.zones().forEach(zone -> profiles.put(zone, catalog.profiles().of(zone)));
    List<Supplier<SavedPages>> open = new ArrayList<>();
    SavedPages.Lists lists = new SavedPages.Lists();
    for (StandingQuery query : queries) {
      List<Page> recorded = List.copyOf(catalog.pages().of(query.id()).values());
      String owner = catalog.pages().ownerOf(query);
      open.add(() -> SavedPages.of(query.id(), owner, recorded, lists));
    }
    return () -> {
      Backup backup =
          new Backup(
              FORMAT,
              revision,
              settings,
              roster.declaredMetrics(),
              roster.zones().stream()
                  .filter(zone -> !zone.isOfUnenrolled())
                  .map(SavedZone::of)
                  .toList(),
              queries.stream()
                  .filter(query -> !query.isAlertRanking() && !query.isOfSteps())
                  .map(SavedQuery::of)
                  .toList());
      backup.cluster = cluster;
      backup.partlyRestored = isRestoring;
      backup.savedAtUs = nowUs;
      backup.retirements = saveRetirements(zoneByRetired);
      backup.steps =
          queries.stream()
              .filter(StandingQuery::isOfSteps)
              .map(hidden -> new KeptSteps(hidden.id(), hidden.metadata().annotations()))
              .toList();
      backup.inventory = expected.stream().map(SavedSource::new).toList();
      backup.retired = saveRetired(expected, roster);
      backup.maintenance = windows;
      backup.outliers = marks;
      backup.profiles = SavedProfiles.of(profiles);
      backup.pages =
          open.stream().map(Supplier::get).filter(some -> !some.groups().isEmpty()).toList();
      backup.excused = lists.saved();
      return backup;
    };
  }

  private static List<FleetChange.RestoreRetirements> saveRetirements(
      Map<String, String> zoneBySource) {
    SortedMap<String, List<String>> byZone = new TreeMap<>();
    zoneBySource.forEach(
        (source, zone) -> byZone.computeIfAbsent(zone, first -> new ArrayList<>()).add(source));
    return byZone.entrySet().stream()
        .map(zone -> new FleetChange.RestoreRetirements(zone.getKey(), zone.getValue()))
        .toList();
  }

  private static List<SavedSource> saveRetired(List<Member> expected, Roster roster) {
    Map<String, Member> byId =
        expected.stream().collect(Collectors.toMap(Member::id, member -> member));
    return roster.zones().stream()
        .filter(Zone::isOfUnenrolled)
        .flatMap(zone -> zone.members().stream())
        .sorted(Comparator.comparing(Member::id))
        .map(SavedSource::new)
        .filter(saved -> byId.containsKey(saved.id) && !saved.member().equals(byId.get(saved.id)))
        .toList();
  }

  /** Returns the first command of its restore, which names it. */
  BeginRestore beginning() {
    return new BeginRestore(cluster, revision, savedAtUs);
  }

  List<Metric> metrics() {
    return metrics;
  }

  List<SavedZone> zones() {
    return zones;
  }

  List<SavedQuery> queries() {
    return queries;
  }

  /**
   * Any source may have left its ranges since the backup, so none is assumed in them until heard.
   */
  private List<Command> uncheckRanges() {
    SortedMap<String, List<Mark>> marks = new TreeMap<>();
    metrics.forEach(metric -> marks.put(metric.name(), UNHEARD));
    List<String> sources = new ArrayList<>();
    zones.forEach(zone -> sources.addAll(zone.ids()));
    retired.forEach(source -> sources.add(source.id));
    inventory.forEach(source -> sources.add(source.id));
    return marks.isEmpty() || sources.isEmpty()
        ? List.of()
        : Batches.of(
            sources.stream().distinct().toList(),
            Batches.SOURCES_PER_COMMAND,
            some -> new FleetChange.RestoreOutliers(List.of(new OutlierMarks.Saved(some, marks))));
  }

  /** The queries come last, so that none is ever answered for a part of the fleet. */
  List<Command> commands() {
    List<Command> commands = new ArrayList<>();
    commands.add(beginning());
    commands.add(new Command.Configure(settings.toSettings()));
    int beforeSources = commands.size();
    for (SavedZone zone : zones) {
      commands.addAll(
          Batches.of(
              zone.members(),
              Batches.SOURCES_PER_COMMAND,
              some -> new FleetChange.RestoreZone(zone.name(), some)));
    }
    List<Member> expected = inventory.stream().map(SavedSource::member).toList();
    commands.addAll(Batches.of(expected, Batches.SOURCES_PER_COMMAND, FleetChange.Expect::new));
    List<Member> members = retired.stream().map(SavedSource::member).toList();
    if (!members.isEmpty()) {
      commands.addAll(
          Batches.of(members, Batches.SOURCES_PER_COMMAND, FleetChange.RestoreRetired::new));
    }
    // A metric that is declared after the sources leaves the range of each of them unchecked.
    commands.addAll(
        mayLackRecords ? commands.size() : beforeSources,
        metrics.stream().map(Command.DeclareMetric::new).toList());
    if (!outliers.isEmpty()) {
      commands.addAll(
          Batches.of(outliers, Batches.SOURCES_PER_COMMAND, FleetChange.RestoreOutliers::new));
    }
    commands.addAll(uncheckRanges());
    for (MaintenanceWindow window : maintenance) {
      commands.addAll(
          Batches.of(
              window.sources(),
              Batches.IDS_PER_COMMAND,
              some -> new FleetChange.RestoreMaintenance(window.withSources(some))));
    }
    for (FleetChange.RestoreRetirements zone : retirements) {
      commands.addAll(
          Batches.of(
              zone.sources(),
              Batches.IDS_PER_COMMAND,
              some -> new FleetChange.RestoreRetirements(zone.zone(), some)));
    }
    commands.addAll(profiles.commands(zones));
    commands.addAll(
        Batches.of(steps, Batches.SOURCES_PER_COMMAND, OriginChange.RestoreKeptSteps::new));
    List<Excused> lists = excused.stream().map(Excused::of).toList();
    List<StandingQuery> standing = queries.stream().map(SavedQuery::standing).toList();
    Map<String, List<SavedPages>> byQuery =
        pages.stream().collect(Collectors.groupingBy(SavedPages::query));
    for (StandingQuery query : standing) {
      byQuery
          .getOrDefault(query.id(), List.of())
          .forEach(open -> commands.addAll(open.commands(query, lists)));
    }
    commands.addAll(
        Batches.of(
            standing, QUERIES_PER_COMMAND, some -> new Command.RestoreQueries(revision, some)));
    commands.add(new OriginChange.FinishRestore(beginning()));
    return commands;
  }
}
