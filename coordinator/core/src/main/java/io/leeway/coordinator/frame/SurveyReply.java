package io.leeway.coordinator.frame;

import io.leeway.catalog.state.KnownRelays;
import io.leeway.link.Frame;
import io.leeway.protocol.datagram.FailingInputs;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * What only one coordinator knows: its health, its keys, and the relays of the zones that it owns.
 *
 * @param healthy whether its clock is sound and its catalog current
 * @param failingInputs those of some of the servers of its zones
 * @param problems why it cannot deliver pages to an Alertmanager, or waits for an operator
 * @param historyTroubles what has lately cost it history
 * @param mayLackCopies whether a lost disk may have left history that has yet to be copied again
 */
public record SurveyReply(
    long requestId,
    boolean healthy,
    List<Expiry> keys,
    List<ZoneRelays> zones,
    List<FailingInputs> failingInputs,
    List<String> problems,
    List<String> historyTroubles,
    boolean mayLackCopies)
    implements Frame {
  /** The relays of a zone that its owner hears from. */
  public record ZoneRelays(String zone, List<RelayReport> relays) {
    void write(WireWriter out) {
      out.text(zone).list(relays, RelayReport::write);
    }

    static ZoneRelays read(WireReader in) {
      return new ZoneRelays(in.text(), in.list(RelayReport::read));
    }
  }

  /**
   * A relay that is connected.
   *
   * @param placedId see {@link KnownRelays}
   * @param doubtUs how unsure of the time it is for want of a clock, or zero if that is slight
   */
  public record RelayReport(String placedId, Duty duty, List<Expiry> keys, long doubtUs) {
    public String id() {
      return KnownRelays.idOf(placedId);
    }

    void write(WireWriter out) {
      out.text(placedId).choice(duty).list(keys, Expiry::write).unsigned(doubtUs);
    }

    static RelayReport read(WireReader in) {
      return new RelayReport(
          in.text(), in.choice(Duty.values()), Expiry.readAll(in), in.unsigned());
    }
  }

  /** What a relay does for its zone. */
  public enum Duty {
    ACTIVE,
    /** It could take over now. */
    STANDBY,
    /** It may not have the roster, the time or the agents' addresses yet, or hear any agent. */
    STARTING,
    /** It stands by, but hears no agent, although the active relay does. */
    DEAF
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(requestId).flag(healthy).list(keys, Expiry::write).list(zones, ZoneRelays::write);
    out.list(failingInputs, FailingInputs::write).texts(problems).texts(historyTroubles);
    out.flag(mayLackCopies);
  }

  static SurveyReply read(WireReader in) {
    return new SurveyReply(
        in.unsigned(),
        in.flag(),
        Expiry.readAll(in),
        in.list(ZoneRelays::read),
        in.list(FailingInputs::read),
        in.texts(),
        in.texts(),
        in.flag());
  }
}
