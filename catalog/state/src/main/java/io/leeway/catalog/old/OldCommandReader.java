package io.leeway.catalog.old;

import static io.leeway.catalog.old.Fields.BYTES;
import static io.leeway.catalog.old.Fields.NUMBER;
import static io.leeway.catalog.old.OldCommand.certain;
import static io.leeway.catalog.old.OldCommand.refusable;

import io.leeway.catalog.state.Command;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads one command of an old log, which was written in this version and under this key. */
record OldCommandReader(OldCatalog catalog, WireReader in, int version, OldWrites.Key key) {
  private static final List<String> NO_SUBJECT = List.of();
  private static final List<String> INVENTORY = List.of("inventory");
  private static final long UNDATED = Long.MAX_VALUE;

  OldCommand read() {
    return switch (in.octet()) {
      case 1 -> putQuery(OldQuery.readPut(in, version));
      case 2 -> deleteQuery(in.text());
      case 3 -> declareMetric(OldMetrics.readMetric(in));
      case 4 -> enrol(in.text(), readSources(), readDate());
      case 5 -> retire(in.texts(), readDate());
      case 6 -> configure(OldCatalog.Settings.read(in, version));
      case 7 -> announce(OldCluster.Coordinator.read(in), version >= 5 ? in.index() : version);
      case 8 -> activate(in.text());
      case 9 -> evict(in.text(), in.text(), in.unsigned(), in.flag());
      case 10 -> drain(in.text(), in.flag());
      case 11 -> forget(in.text());
      case 12 -> restoreQueries(in.unsigned(), in.list(each -> OldQuery.read(each, version)));
      case 14 -> completeLeaseChange(in.unsigned());
      case 15 -> new OldCommand(NO_SUBJECT, false, now -> false);
      case 30 -> startMaintenance(OldWindows.Start.read(in));
      case 31 -> endMaintenance(in.text(), in.text());
      case 32 -> expireMaintenance(in.signed());
      case 33 -> restoreMaintenance(OldWindows.Window.read(in));
      case 34 -> retireSilent(in.texts(), readDate());
      case 35 ->
          certain(List.of("retirements"), now -> catalog.fleet().unconfirmedRetirements().clear());
      case 36 -> expect(readSources());
      case 37 -> changeInventory(in.texts(), catalog.fleet()::stopExpecting);
      case 50 -> deleteMetric(in.text());
      case 60 -> recordRelays(Fields.readMap(in, WireReader::texts));
      case 61 -> forgetRelay(in.text(), in.text());
      case 86 -> rescheduleRoster(in.signed(), in.texts());
      case 87 -> rescheduleQueries(in.unsigned());
      case 90 -> certain(in.flag() ? List.of(OldWrites.EVERYTHING) : INVENTORY, now -> {});
      case 91 -> changeInventory(readSources(), catalog.fleet()::restoreRetired);
      case 93 -> restoreOutliers();
      case 100 -> markOutliers();
      case 102 ->
          asOwner(in.list(each -> new OldCluster.Tenure(each.index(), each.unsigned())), read());
      case 110 -> recordEpisodes(OldEpisodes.Update.read(in));
      case 111 -> restoreEpisodes(OldQuery.read(in, version).id(), OldEpisodes.Update.read(in));
      case 120 ->
          enrol(in.text(), readSources().stream().map(catalog.fleet()::restored).toList(), UNDATED);
      case 13 -> place(new Command.Adopt(in.text(), in.text(), in.index()));
      case 20 ->
          place(
              new Command.Measure(
                  in.text(),
                  in.list(each -> new Command.Measure.Distance(each.index(), each.index()))));
      case 21 -> place(new Command.Move(in.text(), in.list(WireReader::index)));
      case 22 -> place(new Command.Avoid(in.index(), in.text()));
      case 16 -> place(new Command.DeclareHeap(in.text(), in.unsigned()));

      case 85 -> settleRoster(in.unsigned(), in.signed());
      // This dates a read.
      case 92 -> ignore(() -> Fields.skip(in, BYTES, NUMBER));
      case 101 -> turnAway(in.text(), readSources());
      default -> throw new MalformedMessageException("an unknown command of version " + version);
    };
  }

  private static OldCommand ignore(Runnable skip) {
    skip.run();
    return OldCommand.IGNORED;
  }

  private List<OldSource> readSources() {
    return in.list(each -> OldSource.read(each, version));
  }

  private long readDate() {
    return version >= 6 ? in.signed() : UNDATED;
  }

  private OldCommand putQuery(OldQuery put) {
    return refusable("query " + put.id(), now -> catalog.queries().put(put, now));
  }

  /** A coordinator's deletion of its ranking spared a user's query of that id. */
  private OldCommand deleteQuery(String id) {
    boolean isMistaken =
        key.check() == OldWrites.Check.NONE
            && id.startsWith("servers-of:")
            && catalog.queries().isUsers(id);
    return new OldCommand(
        List.of("query " + id),
        !catalog.queries().has(id),
        now -> {
          if (isMistaken && now.version() >= 6) {
            return false;
          }
          catalog.queries().delete(id);
          return true;
        });
  }

  private OldCommand restoreQueries(long revision, List<OldQuery> saved) {
    return certain(
        saved.stream().map(query -> "query " + query.id()).toList(),
        now -> {
          catalog.raiseRevision(revision);
          saved.forEach(query -> catalog.queries().restore(query, now));
        });
  }

  private OldCommand recordEpisodes(OldEpisodes.Update update) {
    return certain(
        NO_SUBJECT, now -> catalog.episodes().apply(update, catalog.queries()::mayDateFrom));
  }

  private OldCommand restoreEpisodes(String id, OldEpisodes.Update update) {
    return certain(
        List.of("query " + id),
        now ->
            catalog
                .episodes()
                .apply(update, (query, sinceUs) -> query.equals(id) && !catalog.queries().has(id)));
  }

  private OldCommand declareMetric(Metric metric) {
    return refusable(
        "metric " + metric.name(),
        now ->
            catalog
                .metrics()
                .declare(metric, now.version() >= 6 ? catalog.fleet().heard() : List.of()));
  }

  private OldCommand deleteMetric(String name) {
    return refusable(
        "metric " + name,
        now -> {
          if (catalog.queries().anyUses(name, now)) {
            return false;
          }
          catalog.metrics().delete(name);
          return true;
        });
  }

  private OldCommand markOutliers() {
    record Change(String source, BitSet cleared, BitSet set) {}
    List<Change> changes = in.list(each -> new Change(each.text(), each.bits(), each.bits()));
    return certain(
        NO_SUBJECT,
        now ->
            changes.stream()
                .filter(change -> catalog.fleet().has(change.source))
                .forEach(
                    change ->
                        catalog.metrics().changeMarks(change.source, change.cleared, change.set)));
  }

  private OldCommand restoreOutliers() {
    record Saved(List<String> sources, BitSet marks) {}
    List<Saved> all =
        in.list(each -> new Saved(each.texts(), catalog.metrics().readNamedMarks(each)));
    return certain(
        NO_SUBJECT,
        now -> {
          for (Saved saved : all) {
            saved.sources.stream()
                .filter(catalog.fleet()::has)
                .forEach(id -> catalog.metrics().changeMarks(id, new BitSet(), saved.marks));
          }
        });
  }

  private OldCommand enrol(String zone, List<OldSource> sources, long dateUs) {
    return new OldCommand(
        sources.stream().map(source -> "source " + source.id()).toList(),
        false,
        now -> {
          if (zone.startsWith(OldFleet.NOT_ENROLLED)) {
            return false;
          }
          List<String> joined = catalog.fleet().enrol(zone, sources, dateUs, now);
          if (now.version() >= 6) {
            catalog.windows().onJoined(joined, zone);
          }
          return true;
        });
  }

  private OldCommand retire(List<String> ids, long dateUs) {
    return new OldCommand(
        ids.stream().map(id -> "source " + id).toList(),
        false,
        now -> catalog.fleet().retire(ids, dateUs, now));
  }

  private OldCommand retireSilent(List<String> ids, long dateUs) {
    return certain(
        NO_SUBJECT,
        now -> catalog.fleet().retireSilent(catalog.windows().withoutThoseHeld(ids), dateUs, now));
  }

  private OldCommand expect(List<OldSource> sources) {
    return certain(
        INVENTORY, now -> sources.forEach(source -> catalog.fleet().expect(source, now)));
  }

  private static <T> OldCommand changeInventory(List<T> items, Consumer<T> change) {
    return certain(INVENTORY, now -> items.forEach(change));
  }

  private OldCommand startMaintenance(OldWindows.Start start) {
    return refusable("window " + start.name(), now -> catalog.windows().start(start, now));
  }

  private OldCommand endMaintenance(String name, String owner) {
    return refusable("window " + name, now -> catalog.windows().end(name, owner));
  }

  private OldCommand expireMaintenance(long byUs) {
    return certain(NO_SUBJECT, now -> catalog.expireMaintenance(byUs, now));
  }

  private OldCommand restoreMaintenance(OldWindows.Window part) {
    return certain(List.of("window " + part.name()), now -> catalog.windows().restore(part, now));
  }

  private OldCommand rescheduleRoster(long wrongStartUs, List<String> windows) {
    return certain(NO_SUBJECT, now -> catalog.reschedule(wrongStartUs, windows, now));
  }

  private OldCommand settleRoster(long revision, long seenUs) {
    return certain(NO_SUBJECT, now -> catalog.schedule().settle(revision, seenUs, now));
  }

  private OldCommand turnAway(String zone, List<OldSource> sources) {
    return certain(NO_SUBJECT, now -> sources.forEach(one -> catalog.fleet().turnAway(one, zone)));
  }

  private OldCommand rescheduleQueries(long revision) {
    return certain(NO_SUBJECT, now -> catalog.queries().redate(revision, now));
  }

  private OldCommand configure(OldCatalog.Settings settings) {
    return certain(List.of("settings"), now -> catalog.configure(settings));
  }

  private OldCommand completeLeaseChange(long revision) {
    return certain(NO_SUBJECT, now -> catalog.completeLeaseChange(revision));
  }

  private OldCommand asOwner(List<OldCluster.Tenure> tenures, OldCommand command) {
    return new OldCommand(
        NO_SUBJECT, false, now -> catalog.cluster().admit(tenures) && command.attempt().test(now));
  }

  private OldCommand announce(OldCluster.Coordinator coordinator, int newest) {
    return certain(NO_SUBJECT, now -> catalog.cluster().announce(coordinator, newest, now));
  }

  private OldCommand place(Command command) {
    return certain(NO_SUBJECT, now -> catalog.cluster().place(command, now));
  }

  private OldCommand activate(String id) {
    return certain(NO_SUBJECT, now -> catalog.cluster().activate(id, now));
  }

  private OldCommand evict(String by, String target, long ifSeenAt, boolean isTakeover) {
    return certain(
        NO_SUBJECT, now -> catalog.cluster().evict(by, target, ifSeenAt, isTakeover, now));
  }

  private OldCommand drain(String id, boolean isDraining) {
    return refusable("coordinator " + id, now -> catalog.cluster().drain(id, isDraining, now));
  }

  private OldCommand forget(String id) {
    return refusable("coordinator " + id, now -> catalog.cluster().forget(id, now));
  }

  private OldCommand recordRelays(Map<String, List<String>> byZone) {
    return certain(NO_SUBJECT, now -> byZone.forEach(catalog.cluster()::recordRelays));
  }

  private OldCommand forgetRelay(String zone, String relay) {
    return refusable(
        "relay " + zone + " " + relay, now -> catalog.cluster().forgetRelay(zone, relay));
  }
}
