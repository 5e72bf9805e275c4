package io.leeway.catalog.state;

import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunId;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command about runs, maintenance, automatic retirement, the inventory or outliers. {@link Fleet}
 * applies it.
 */
public sealed interface FleetChange extends Command {
  /**
   * Takes sources out of every query for a time. It replaces any window of the same name.
   *
   * @param selector picks more sources, once, when the command is applied
   * @param owner the token whose limits apply, or empty for an administrator
   */
  record StartMaintenance(
      String name, List<String> sources, @Nullable Selector selector, long durationUs, String owner)
      implements FleetChange {
    public StartMaintenance {
      Names.checkText("maintenance name", name);
      if (selector != null && selector.matchers().isEmpty()) {
        throw new IllegalArgumentException("an empty selector would take out the whole fleet");
      }
    }

    @Override
    public void write(WireWriter out) {
      out.text(name).texts(sources).optional(selector, (given, o) -> o.text(given.toString()));
      out.signed(durationUs).text(owner);
    }

    static StartMaintenance read(WireReader in) {
      return new StartMaintenance(
          in.text(),
          in.texts(),
          in.optional(i -> Selector.parseStored(i.text())),
          in.signed(),
          in.text());
    }
  }

  /** Has a window last for at least so long from now, with the sources that it has. */
  record ExtendMaintenance(String name, long durationUs, String owner) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.text(name).signed(durationUs).text(owner);
    }

    static ExtendMaintenance read(WireReader in) {
      return new ExtendMaintenance(in.text(), in.signed(), in.text());
    }
  }

  /** Ends a window early. Succeeds if there is none of that name, since it may have just ended. */
  record EndMaintenance(String name, String owner) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.text(name).text(owner);
    }
  }

  /** A coordinator ends every window that is due to end by an instant. */
  record ExpireMaintenance(long byUs) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.signed(byUs);
    }
  }

  /** Brings back some of a window's sources from a backup, unless its time has passed. */
  record RestoreMaintenance(MaintenanceWindow part) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      part.write(out);
    }
  }

  /**
   * A coordinator retires the sources whose recorded runs have long been silent, as far as the
   * limits allow.
   *
   * @param silentAtUs when they were still silent. A run that has been heard since enrols again
   */
  record RetireSilent(List<RunId> runs, long silentAtUs) implements FleetChange {
    public List<String> sources() {
      return runs.stream().map(RunId::source).toList();
    }

    @Override
    public void write(WireWriter out) {
      out.list(runs, RunId::write).signed(silentAtUs);
    }
  }

  /** An operator accepts the automatic retirements so far, so that they use up no limit. */
  record ConfirmRetirements() implements FleetChange {
    @Override
    public void write(WireWriter out) {}
  }

  /** Brings back a zone's unconfirmed retirements, but for the sources that have returned. */
  record RestoreRetirements(String zone, List<String> sources) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.text(zone).texts(sources);
    }

    static RestoreRetirements read(WireReader in) {
      return new RestoreRetirements(in.text(), in.texts());
    }
  }

  /** Adds sources to the inventory. Their labels count while they are not enrolled. */
  record Expect(List<Member> sources) implements FleetChange {

    @Override
    public void write(WireWriter out) {
      out.list(sources, Member::write);
    }
  }

  /**
   * Marks sources that a load no longer lists. They stay in the inventory until a later load finds
   * them silent, or lists them again.
   */
  record Unlist(List<String> sources) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.texts(sources);
    }
  }

  /**
   * Follows an agent's giving up of its silent senders. It changes nothing, but uses up the
   * request's key, so that a try which was held up is not carried out again.
   */
  record NoteForgottenSenders(String source) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.text(source);
    }
  }

  /** Removes sources from the inventory. Those that are enrolled stay on the roster. */
  record StopExpecting(List<String> sources) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.texts(sources);
    }
  }

  /** Enrols all of a backup's sources in their zone, or fails. */
  record RestoreZone(String zone, List<Member> sources) implements FleetChange {
    public RestoreZone {
      Names.checkText("zone name", zone);
    }

    @Override
    public void write(WireWriter out) {
      out.text(zone).list(sources, Member::write);
    }
  }

  /** Like {@link RestoreZone}, but skips what it cannot place. Logs up to version 9 have it. */
  record RestoreSources(String zone, List<Member> sources) implements FleetChange {
    public RestoreSources {
      Names.checkText("zone name", zone);
    }

    @Override
    public void write(WireWriter out) {
      out.text(zone).list(sources, Member::write);
    }
  }

  /** Gives expected sources that are not enrolled what a backup has kept from their agents. */
  record RestoreRetired(List<Member> sources) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.list(sources, Member::write);
    }
  }

  /** A zone's owner passes on its relay's claims. Each is judged when it is applied. */
  record RecordRuns(String zone, List<RunClaim> claims) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.text(zone).list(claims, RunClaim::write);
    }

    static RecordRuns read(WireReader in) {
      return new RecordRuns(in.text(), in.list(RunClaim::read));
    }
  }

  /** A zone's owner records the pins in the certificate of its active relay. */
  record PinZone(String zone, Pins pins) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      pins.write(out.text(zone));
    }

    static PinZone read(WireReader in) {
      return new PinZone(in.text(), Pins.read(in));
    }
  }

  /** Brings back the marks of a backup, or of a coordinator's disk. */
  record RestoreOutliers(List<OutlierMarks.Saved> marks) implements FleetChange {
    static RestoreOutliers read(WireReader in) {
      return new RestoreOutliers(in.list(OutlierMarks.Saved::read));
    }

    @Override
    public void write(WireWriter out) {
      out.list(marks, OutlierMarks.Saved::write);
    }
  }

  /** A zone's owner records who has been heard outside a range, or inside it again. */
  record MarkOutliers(List<OutlierMarks.Change> changes) implements FleetChange {
    @Override
    public void write(WireWriter out) {
      out.list(changes, OutlierMarks.Change::write);
    }
  }
}
