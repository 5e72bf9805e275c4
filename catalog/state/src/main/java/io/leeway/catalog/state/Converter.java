package io.leeway.catalog.state;

import io.leeway.catalog.old.OldCatalog;
import io.leeway.catalog.old.OldCluster;
import io.leeway.catalog.old.OldEpisodes;
import io.leeway.catalog.old.OldFleet;
import io.leeway.catalog.old.OldQuery;
import io.leeway.catalog.old.OldSource;
import io.leeway.catalog.old.OldWindows;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns what earlier versions stored into today's state. It restores an {@link OldCatalog} much as
 * a backup is restored, so that today's commands keep their own invariants. Every coordinator
 * converts for itself, and so the result depends on nothing but the log.
 */
public final class Converter {
  private static final Pattern STRING_OR_LABEL_LIST =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|\\b(by|on) ?\\([^()]*\\)");

  private final OldCatalog old;
  private final Catalog catalog;
  private final long stampUs;

  private Converter(OldCatalog old, long stampUs, RosterScanner scanner) {
    this.old = old;
    this.catalog = Catalog.continuing(old.revision(), old.writeSequence(), scanner);
    this.stampUs = stampUs;
  }

  /**
   * Returns the catalog that follows an old one from a time on, and leaves the old one as it is.
   */
  static Catalog convert(OldCatalog old, long stampUs, RosterScanner scanner) {
    Converter converter = new Converter(old, stampUs, scanner);
    converter.restoreCluster();
    converter.restoreFleet();
    converter.restoreQueries();
    return converter.catalog;
  }

  private void restoreCluster() {
    OldCatalog.Settings settings = old.settings();
    // No answer is given until those under the longest of the old leases have expired.
    apply(new Command.Configure(new Settings(new Timetable(old.longestLeaseUs()), 0)));
    apply(
        new Command.Configure(
            new Settings(
                new Timetable(settings.leaseUs()),
                settings.retireAfterUs(),
                settings.estimateBudget())));
    catalog.readInstants().onAnyRead(stampUs);
    for (OldCluster.Coordinator known : old.cluster().coordinators()) {
      catalog
          .placement()
          .restore(
              new CoordinatorEntry(
                  known.id(),
                  known.address(),
                  known.httpAddress(),
                  false,
                  old.cluster().isDraining(known.id()),
                  0));
    }
    apply(new Command.RecordRelays(old.cluster().relaysByZone()));
  }

  private void restoreFleet() {
    // A metric that is declared after the sources leaves the range of each of them unchecked.
    if (old.hasRecords()) {
      restoreMetrics();
      restoreSources();
    } else {
      restoreSources();
      restoreMetrics();
    }
    for (OldWindows.Window window : old.windows().all()) {
      apply(
          new FleetChange.RestoreMaintenance(
              new MaintenanceWindow(
                  window.name(), idsOf(window.sources()), window.untilUs(), window.owner())));
    }
    old.fleet().unconfirmedRetirements().forEach(catalog.fleet().retirements()::add);
    // The empty roster that this catalog began with was never true.
    catalog.rosters().keepOnlyLatest();
  }

  private void restoreMetrics() {
    old.metrics().declared().forEach(metric -> apply(new Command.DeclareMetric(metric)));
  }

  private void restoreSources() {
    OldFleet fleet = old.fleet();
    fleet
        .enrolled()
        .forEach(
            (zone, sources) -> {
              apply(new FleetChange.RestoreSources(zone, membersOf(sources)));
              restoreMarks(sources);
            });
    apply(new FleetChange.Expect(membersOf(fleet.inventory())));
    apply(new FleetChange.RestoreRetired(membersOf(fleet.retired())));
    restoreMarks(fleet.retired());
  }

  private void restoreMarks(Collection<OldSource> sources) {
    List<OutlierMarks.Saved> saved = new ArrayList<>();
    for (OldSource source : sources) {
      SortedMap<String, List<OutlierMarks.Mark>> marks = new TreeMap<>();
      old.metrics()
          .marksOf(source.id())
          .forEach(
              (metric, names) ->
                  marks.put(metric, names.stream().map(OutlierMarks.Mark::valueOf).toList()));
      saved.add(new OutlierMarks.Saved(idsOf(List.of(source.id())), marks));
    }
    apply(new FleetChange.RestoreOutliers(saved));
  }

  private void restoreQueries() {
    List<StandingQuery> queries = new ArrayList<>();
    for (OldQuery query : old.queries().all()) {
      // Coordinators register their rankings again if they need them.
      if (!query.isRanking()) {
        queries.add(
            new StandingQuery(
                query.id(),
                queryOf(query.text()),
                query.revision(),
                0,
                query.owner(),
                new Metadata(query.labels(), query.annotations())));
      }
    }
    queries.forEach(this::restorePages);
    apply(new Command.RestoreQueries(old.revision(), queries));
  }

  private void restorePages(StandingQuery query) {
    List<Page> pages = new ArrayList<>();
    OptionalLong unnamedUs = old.episodes().unnamedFiredUs(query.id());
    for (OldEpisodes.Episode open : old.episodes().openOf(query.id())) {
      // A firing that was only marked may have heard any of the excused.
      Excused excused = unnamedUs.isPresent() ? Excused.NOBODY : Excused.of(open.excused());
      pages.add(Page.none(groupOf(open.group())).opened(open.firedUs(), excused, 0));
    }
    unnamedUs.ifPresent(
        firedUs -> pages.add(Page.none(Page.OVERFLOW).opened(firedUs, Excused.NOBODY, 0)));
    if (!old.hasRecords()) {
      pages.addAll(presumedPagesOf(query.query()));
    }
    if (!pages.isEmpty()) {
      apply(new PageChange.Restore(query, pages));
    }
  }

  /** Returns the rows of a query whose old data does not say whether it has fired. */
  public static List<Page> presumedPagesOf(Query query) {
    return query.alert() == null || query.tolerance().isNone()
        ? List.of()
        : List.of(Page.presumed());
  }

  /** Returns the query of today that means what a stored text of an earlier version did. */
  public static Query queryOf(String text) {
    Query query = OldQuery.parse(text);
    // An alert on each server's series named its groups by "instance", even if its text had "id".
    Query byInstance =
        OldQuery.parse(STRING_OR_LABEL_LIST.matcher(text).replaceAll(Converter::withInstanceForId));
    return (listsOffenders(byInstance) && !listsOffenders(query) && OldQuery.isIdOfServers(text)
            ? byInstance
            : query)
        .keepingZeros();
  }

  private static boolean listsOffenders(Query query) {
    return query.expression().isAnswerable() && query.expression().schema().listsOffenders();
  }

  private static String withInstanceForId(MatchResult part) {
    return Matcher.quoteReplacement(
        part.group(1) == null
            ? part.group()
            : part.group().replaceAll("(?<=[( ,])id(?=[,)])", Schema.INSTANCE));
  }

  /** Returns the labels that an old page's group has today, when 1 is spelt "1.0" in some. */
  public static SortedMap<String, String> groupOf(SortedMap<String, String> labels) {
    SortedMap<String, String> group = new TreeMap<>(labels);
    NumericLabels.NAMES.forEach(
        name -> group.computeIfPresent(name, (same, value) -> NumericLabels.normalize(value)));
    return group;
  }

  /**
   * Returns today's entries for old ones. A server that was refused applies again if it is running.
   */
  public static List<Member> membersOf(Collection<OldSource> sources) {
    return sources.stream()
        .filter(source -> !OldSource.isOfRefusedServer(source.id()))
        .map(Converter::memberOf)
        .toList();
  }

  /** Returns today's ids for those of an old roster. */
  public static List<String> idsOf(List<String> ids) {
    return ids.stream()
        .filter(id -> !OldSource.isOfRefusedServer(id))
        .map(OldSource::serverOf)
        .toList();
  }

  private static Member memberOf(OldSource source) {
    // Old data cannot show that an agent had no input of series.
    MemberMetrics metrics =
        new MemberMetrics(source.hasAnyMetric(), source.gauges(), source.formerGauges(), true);
    return new Member(
        OldSource.serverOf(source.id()),
        source.labels(),
        Limits.of(source.limits()),
        metrics,
        source.salt());
  }

  private void apply(Command command) {
    Outcome outcome = catalog.apply(new LogEntry.Request("", command), stampUs);
    if (outcome.kind() != Outcome.Kind.DONE) {
      throw new IllegalStateException("the old catalog cannot be converted: " + outcome.problem());
    }
  }
}
