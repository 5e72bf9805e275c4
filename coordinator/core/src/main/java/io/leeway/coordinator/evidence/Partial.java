package io.leeway.coordinator.evidence;

import io.leeway.link.Frame;
import io.leeway.link.evidence.Outliers;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * One coordinator's part of the answers for an instant.
 *
 * @param first it replaces whatever the sender said of this instant before; otherwise it amends it
 * @param zonesInAll how many zones the sender has used the evidence of, here and in what this
 *     amends
 * @param zones those of them that are new, or whose descriptions have changed
 * @param summaries those that are new or have changed
 */
public record Partial(
    long instantUs,
    long rosterVersion,
    boolean first,
    int zonesInAll,
    List<Covered> zones,
    Summaries summaries)
    implements Frame {
  /** Makes one that describes all its zones. */
  public Partial(
      long instantUs, long rosterVersion, boolean first, List<Covered> zones, Summaries summaries) {
    this(instantUs, rosterVersion, first, zones.size(), zones, summaries);
  }

  /**
   * A zone, the positions of its silent and its late sources, its outliers for each metric that has
   * any, and its undescribed runs.
   *
   * @param overheard those of the silent that a standby relay may hear
   * @param isComplete whether the relay has stopped waiting, without which none is called silent
   */
  public record Covered(
      int zone,
      boolean isComplete,
      BitSet silent,
      BitSet overheard,
      BitSet late,
      List<Outliers> outliers,
      UndescribedRuns undescribed) {

    public Covered(
        int zone,
        BitSet silent,
        BitSet late,
        List<Outliers> outliers,
        UndescribedRuns undescribed) {
      this(zone, true, silent, new BitSet(), late, outliers, undescribed);
    }

    public Covered(int zone, BitSet silent, List<Outliers> outliers) {
      this(zone, silent, new BitSet(), outliers, UndescribedRuns.NONE);
    }

    void write(WireWriter out) {
      out.unsigned(2L * zone + (isComplete ? 1 : 0));
      out.bits(silent).bits(overheard).bits(late).list(outliers, Outliers::write);
      undescribed.write(out);
    }

    static Covered read(WireReader in) {
      int zoneAndFlag = in.index();
      return new Covered(
          zoneAndFlag / 2,
          zoneAndFlag % 2 == 1,
          in.bits(),
          in.bits(),
          in.bits(),
          in.list(Outliers::read),
          UndescribedRuns.read(in));
    }
  }

  /**
   * Returns one with only some terms' entries, which must be the next that a peer is sent. The peer
   * counts none of the other terms' members.
   */
  public Partial forPeer(LongPredicate terms, SummaryWriter link) {
    return with(link.write(summaries, row -> terms.test(summaries.term(row))));
  }

  /** Returns one whose summaries can be used. It must be the next that a peer has sent. */
  public Partial decodedBy(SummaryReader link) {
    return with(link.read(summaries));
  }

  public boolean hasAny(LongPredicate terms) {
    return IntStream.range(0, summaries.size()).mapToLong(summaries::term).anyMatch(terms);
  }

  /** Returns one that says the same of its zones, and has other summaries. */
  public Partial with(Summaries others) {
    return new Partial(instantUs, rosterVersion, first, zonesInAll, zones, others);
  }

  /** Says nothing, in place of all that the sender has said of this instant. */
  public Partial withdrawn() {
    return new Partial(instantUs, rosterVersion, /* first= */ true, List.of(), new Summaries());
  }

  /** Returns only its summaries, for a peer that has been told of its zones. */
  public Partial asAmendment() {
    return new Partial(
        instantUs, rosterVersion, /* first= */ false, zonesInAll, List.of(), summaries);
  }

  @Override
  public void write(WireWriter out) {
    out.signed(instantUs).unsigned(rosterVersion).flag(first).unsigned(zonesInAll);
    out.list(zones, Covered::write);
    summaries.write(out);
  }

  public static Partial read(WireReader in) {
    return new Partial(
        in.signed(),
        in.unsigned(),
        in.flag(),
        in.index(),
        in.list(Covered::read),
        Summaries.read(in));
  }
}
