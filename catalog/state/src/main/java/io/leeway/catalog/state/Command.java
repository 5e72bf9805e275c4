package io.leeway.catalog.state;

import io.leeway.catalog.state.FleetChange.ConfirmRetirements;
import io.leeway.catalog.state.FleetChange.EndMaintenance;
import io.leeway.catalog.state.FleetChange.Expect;
import io.leeway.catalog.state.FleetChange.ExpireMaintenance;
import io.leeway.catalog.state.FleetChange.MarkOutliers;
import io.leeway.catalog.state.FleetChange.RestoreMaintenance;
import io.leeway.catalog.state.FleetChange.RestoreOutliers;
import io.leeway.catalog.state.FleetChange.RestoreRetired;
import io.leeway.catalog.state.FleetChange.RestoreSources;
import io.leeway.catalog.state.FleetChange.RetireSilent;
import io.leeway.catalog.state.FleetChange.StartMaintenance;
import io.leeway.catalog.state.FleetChange.StopExpecting;
import io.leeway.catalog.state.TimeChange.RescheduleQueries;
import io.leeway.catalog.state.TimeChange.RescheduleRoster;
import io.leeway.catalog.state.TimeChange.SettleRoster;
import io.leeway.model.membership.RunId;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;

/** A change to the catalog. Whether it is valid is decided when it is applied, in log order. */
public interface Command extends MessageCodec.Message {
  MessageCodec<Command> WIRE =
      new MessageCodec<Command>()
          .with(
              1,
              PutQuery.class,
              in ->
                  new PutQuery(
                      in.text(), Query.parseStored(in.text()), in.text(), Metadata.read(in)))
          .with(2, DeleteQuery.class, in -> new DeleteQuery(in.text()))
          .with(3, DeclareMetric.class, in -> new DeclareMetric(Metric.read(in)))
          .with(50, DeleteMetric.class, in -> new DeleteMetric(in.text()))
          .with(4, Enrol.class, Enrol::read)
          .with(5, Retire.class, in -> new Retire(in.texts()))
          // Only older logs have the first of these tags. A kind is written with its last.
          .with(6, Configure.class, in -> new Configure(Settings.readNumbers(in)))
          .with(66, Configure.class, in -> new Configure(Settings.readNumbers(in).withLists(in)))
          .with(7, Announce.class, Announce::read)
          .with(8, Activate.class, in -> new Activate(in.text()))
          .with(9, Evict.class, in -> new Evict(in.text(), in.text(), in.unsigned(), in.flag()))
          .with(10, Drain.class, in -> new Drain(in.text(), in.flag()))
          .with(250, Admit.class, in -> new Admit(in.unsigned()))
          .with(249, Acknowledge.class, Acknowledge::read)
          .with(11, Forget.class, in -> new Forget(in.text()))
          .with(248, Forget.class, in -> new Forget(in.text(), in.flag()))
          .with(
              12,
              RestoreQueries.class,
              in -> new RestoreQueries(in.unsigned(), in.list(StandingQuery::read)))
          .with(13, Adopt.class, in -> new Adopt(in.text(), in.text(), in.index()))
          .with(20, Measure.class, Measure::read)
          .with(21, Move.class, in -> new Move(in.text(), in.list(WireReader::index)))
          .with(22, Avoid.class, in -> new Avoid(in.index(), in.text()))
          .with(14, CompleteLeaseChange.class, in -> new CompleteLeaseChange(in.unsigned()))
          .with(15, Refuse.class, in -> new Refuse())
          .with(16, DeclareHeap.class, in -> new DeclareHeap(in.text(), in.unsigned()))
          .with(90, BeginWrite.class, in -> new BeginWrite(in.choice(BeginWrite.Scope.values())))
          .with(91, RestoreRetired.class, in -> new RestoreRetired(in.list(Member::read)))
          .with(
              120, RestoreSources.class, in -> new RestoreSources(in.text(), in.list(Member::read)))
          .with(
              125,
              FleetChange.RestoreZone.class,
              in -> new FleetChange.RestoreZone(in.text(), in.list(Member::read)))
          .with(150, RecordProfiles.class, RecordProfiles::read)
          .with(92, RecordRead.class, RecordRead::read)
          .with(93, RestoreOutliers.class, RestoreOutliers::read)
          .with(60, RecordRelays.class, in -> new RecordRelays(KnownRelays.readByZone(in)))
          .with(61, ForgetRelay.class, in -> new ForgetRelay(in.text(), in.text()))
          .with(85, SettleRoster.class, in -> new SettleRoster(in.unsigned(), in.signed()))
          .with(86, RescheduleRoster.class, in -> new RescheduleRoster(in.signed(), in.texts()))
          .with(87, RescheduleQueries.class, in -> new RescheduleQueries(in.unsigned()))
          .with(110, PageChange.Write.class, PageChange.Write::read)
          .with(111, PageChange.Restore.class, PageChange.Restore::read)
          .with(112, PageChange.NameServers.class, PageChange.NameServers::read)
          .with(113, PageChange.BeginPost.class, PageChange.BeginPost::read)
          .with(114, PageChange.SettlePost.class, PageChange.SettlePost::read)
          .with(230, PageChange.CountSenders.class, PageChange.CountSenders::read)
          .with(119, PageChange.UseLabels.class, PageChange.UseLabels::read)
          .with(140, PageChange.ExplainAbsence.class, PageChange.ExplainAbsence::read)
          .with(30, StartMaintenance.class, StartMaintenance::read)
          .with(31, EndMaintenance.class, in -> new EndMaintenance(in.text(), in.text()))
          .with(38, FleetChange.ExtendMaintenance.class, FleetChange.ExtendMaintenance::read)
          .with(32, ExpireMaintenance.class, in -> new ExpireMaintenance(in.signed()))
          .with(
              33,
              RestoreMaintenance.class,
              in -> new RestoreMaintenance(MaintenanceWindow.read(in)))
          .with(34, RetireSilent.class, in -> new RetireSilent(in.list(RunId::read), in.signed()))
          .with(35, ConfirmRetirements.class, in -> new ConfirmRetirements())
          .with(100, MarkOutliers.class, in -> new MarkOutliers(in.list(OutlierMarks.Change::read)))
          .with(102, AsOwner.class, AsOwner::read)
          .with(103, FleetChange.RecordRuns.class, FleetChange.RecordRuns::read)
          .with(104, FleetChange.PinZone.class, FleetChange.PinZone::read)
          .with(160, OriginChange.BeginRestore.class, OriginChange.BeginRestore::read)
          .with(161, OriginChange.RestoreKeptSteps.class, OriginChange.RestoreKeptSteps::read)
          .with(162, OriginChange.FinishRestore.class, OriginChange.FinishRestore::read)
          .with(163, OriginChange.NameCluster.class, OriginChange.NameCluster::read)
          .with(164, FleetChange.RestoreRetirements.class, FleetChange.RestoreRetirements::read)
          .with(
              170,
              FleetChange.NoteForgottenSenders.class,
              in -> new FleetChange.NoteForgottenSenders(in.text()))
          .with(171, FleetChange.Unlist.class, in -> new FleetChange.Unlist(in.texts()))
          .with(36, Expect.class, in -> new Expect(in.list(Member::read)))
          .with(37, StopExpecting.class, in -> new StopExpecting(in.texts()));

  /**
   * Registers a query or replaces it. Putting the same query again makes no new revision.
   *
   * @param owner the token whose quota it counts against, or empty for none
   */
  record PutQuery(String id, Query query, String owner, Metadata metadata) implements Command {
    public PutQuery(String id, Query query, String owner) {
      this(id, query, owner, Metadata.NONE);
    }

    public PutQuery(String id, Query query) {
      this(id, query, "");
    }

    public PutQuery {
      Names.checkText("query id", id);
    }

    @Override
    public void write(WireWriter out) {
      out.text(id).text(query.storedText()).text(owner);
      metadata.write(out);
    }
  }

  /**
   * Brings queries back from a backup with the revisions that they had, unless their ids are taken.
   *
   * @param revision the backup's, which every later one is to exceed
   */
  record RestoreQueries(long revision, List<StandingQuery> queries) implements Command {
    public RestoreQueries {
      if (revision > Long.MAX_VALUE / 2) {
        throw new IllegalArgumentException("the revision " + revision + " leaves no room to count");
      }
    }

    @Override
    public void write(WireWriter out) {
      out.unsigned(revision).list(queries, StandingQuery::write);
    }
  }

  /**
   * Stands in for a put that was not admitted. It uses up the write's key, so that an earlier try
   * of the same write cannot take effect after its client has been refused.
   */
  record Refuse() implements Command {
    @Override
    public void write(WireWriter out) {}
  }

  /**
   * Begins a write of several commands, which then count only until a later write of their subject.
   * Its outcome has its number in the {@link WriteOrder} in place of a revision.
   */
  record BeginWrite(Scope scope) implements Command {
    /** What the write replaces. */
    public enum Scope {
      INVENTORY,
      EVERYTHING,
      /** It replaces the plans under way: see {@link WriteKey.Check#PLANNED}. */
      PLAN
    }

    @Override
    public void write(WireWriter out) {
      out.choice(scope);
    }
  }

  /** Succeeds whether or not the query exists. */
  record DeleteQuery(String id) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(id);
    }
  }

  /** Declares a metric, or changes its declaration. */
  record DeclareMetric(Metric metric) implements Command {
    @Override
    public void write(WireWriter out) {
      metric.write(out);
    }
  }

  /** Refused while a query uses the metric. Succeeds if it is not declared. */
  record DeleteMetric(String name) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(name);
    }
  }

  /**
   * Opens a zone if it is new, and gives sources records in it that name no run. A source that is
   * enrolled in another zone stays there.
   */
  record Enrol(String zone, List<Member> members) implements Command {
    public Enrol {
      Names.checkText("zone name", zone);
    }

    @Override
    public void write(WireWriter out) {
      out.text(zone).list(members, Member::write);
    }

    static Enrol read(WireReader in) {
      return new Enrol(in.text(), in.list(Member::read));
    }
  }

  /**
   * An operator ends every run of some sources. They leave the roster, but for those that the
   * inventory lists. It is refused only if none of them is enrolled.
   */
  record Retire(List<String> sources) implements Command {
    @Override
    public void write(WireWriter out) {
      out.texts(sources);
    }
  }

  /** Replaces the cluster's settings. */
  record Configure(Settings settings) implements Command {
    @Override
    public void write(WireWriter out) {
      settings.writeNumbers(out);
      settings.writeLists(out);
    }
  }

  /**
   * Ends the {@link LeaseChange} of this revision. Does nothing if there has been another since.
   */
  record CompleteLeaseChange(long revision) implements Command {
    @Override
    public void write(WireWriter out) {
      out.unsigned(revision);
    }
  }

  /** A coordinator gives its addresses, and so shows that it is alive. */
  record Announce(String coordinator, String address, String httpAddress) implements Command {

    static Announce read(WireReader in) {
      return new Announce(in.text(), in.text(), in.text());
    }

    @Override
    public void write(WireWriter out) {
      out.text(coordinator).text(address).text(httpAddress);
    }
  }

  /** A coordinator gives the size of its heap. The smallest decides how many queries fit. */
  record DeclareHeap(String coordinator, long bytes) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(coordinator).unsigned(bytes);
    }
  }

  /** Makes a coordinator active. */
  record Activate(String coordinator) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(coordinator);
    }
  }

  /**
   * Moves a coordinator's zones to the others. Of two that evict each other, the first in the log
   * wins, since an evicted coordinator cannot evict.
   *
   * @param ifSeenAt the target's {@link CoordinatorEntry#seenAt}; a later sign of life voids the
   *     eviction
   * @param takeover lets one that is not active evict, when no active one shows any sign of life
   */
  record Evict(String by, String target, long ifSeenAt, boolean takeover) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(by).text(target).unsigned(ifSeenAt).flag(takeover);
    }
  }

  /**
   * Moves one zone from a coordinator that its relays cannot reach to one that they can.
   *
   * @param from the adoption is void if the zone has moved meanwhile
   */
  record Adopt(String by, String from, int zone) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(by).text(from).unsigned(zone);
    }
  }

  /** Gives a zone another successor than one that its relays cannot reach. */
  record Avoid(int zone, String successor) implements Command {
    @Override
    public void write(WireWriter out) {
      out.unsigned(zone).text(successor);
    }
  }

  /** A coordinator records how far some zones are from it, as their relays have measured. */
  record Measure(String by, List<Distance> distances) implements Command {
    /** From one zone, by its number. */
    public record Distance(int zone, int roundTripMs) {}

    @Override
    public void write(WireWriter out) {
      out.text(by).list(distances, (one, o) -> o.unsigned(one.zone()).unsigned(one.roundTripMs()));
    }

    static Measure read(WireReader in) {
      return new Measure(in.text(), in.list(i -> new Distance(i.index(), i.index())));
    }
  }

  /** A coordinator takes zones whose relays have links to it, as far as each is worth moving. */
  record Move(String by, List<Integer> zones) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(by).list(zones, (zone, o) -> o.unsigned(zone));
    }
  }

  /** An operator has a coordinator give up its zones and clients, or take them again. */
  record Drain(String coordinator, boolean draining) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(coordinator).flag(draining);
    }
  }

  /** An established coordinator has read this far, and so knows the {@link Newcomers} before. */
  record Admit(long revision) implements Command {
    @Override
    public void write(WireWriter out) {
      out.unsigned(revision);
    }
  }

  /**
   * An operator removes a coordinator that is gone for good.
   *
   * @param force the operator promises that it has stopped, so no write need wait for it
   */
  record Forget(String coordinator, boolean force) implements Command {
    public Forget(String coordinator) {
      this(coordinator, false);
    }

    @Override
    public void write(WireWriter out) {
      out.text(coordinator).flag(force);
    }
  }

  /** A coordinator tells the {@link KnownRelays} which relays of its zones are connected. */
  record RecordRelays(Map<String, List<String>> byZone) implements Command {
    @Override
    public void write(WireWriter out) {
      KnownRelays.writeByZone(byZone, out);
    }
  }

  /** An operator says that a relay is gone for good, and will not be replaced. */
  record ForgetRelay(String zone, String relay) implements Command {
    @Override
    public void write(WireWriter out) {
      out.text(zone).text(relay);
    }
  }
}
