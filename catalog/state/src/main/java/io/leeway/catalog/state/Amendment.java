package io.leeway.catalog.state;

import io.leeway.model.membership.RunClaim;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The servers that have joined, changed and left one zone while the catalog could not record them.
 * It never changes.
 *
 * @param joined by id, those that are new or have a new description
 * @param left by id, the number of the run that its record named when it said goodbye
 */
public record Amendment(SortedMap<String, Seat> joined, SortedMap<String, Long> left) {
  public static final Amendment NONE =
      new Amendment(Collections.emptySortedMap(), Collections.emptySortedMap());

  /**
   * A server that has joined, and the slot that it has unless the catalog gives that out.
   *
   * @param claim the one by which it joined
   * @param replaced that of the record whose place it takes, or {@link Fingerprint#NONE}
   */
  public record Seat(RunClaim claim, Fingerprint fingerprint, int slot, Fingerprint replaced) {
    public Seat(RunClaim claim, int slot, Fingerprint replaced) {
      this(claim, claim.member().fingerprint(), slot, replaced);
    }

    public boolean isOfNewServer() {
      return replaced.equals(Fingerprint.NONE);
    }

    /** Returns whether a zone has the record whose place it takes. */
    public boolean replacesRecordIn(Zone zone) {
      int position = isOfNewServer() ? -1 : zone.positionOf(member().id());
      return position >= 0 && zone.member(position).fingerprint().equals(replaced);
    }

    public Member member() {
      return claim.member();
    }

    private void write(WireWriter out) {
      claim.write(out);
      replaced.write(out.unsigned(slot));
    }

    private static Seat read(WireReader in) {
      Seat seat = new Seat(RunClaim.read(in), in.index(), Fingerprint.read(in));
      WireReader.require(seat.slot < Zone.MAX_SLOTS, "an unknown slot");
      return seat;
    }
  }

  public boolean isEmpty() {
    return joined.isEmpty() && left.isEmpty();
  }

  /** Returns the same without what it says of some ids, and then with all that another says. */
  public Amendment with(Collection<String> dropped, Amendment added) {
    if (dropped.isEmpty() && added.isEmpty()) {
      return this;
    }
    Amendment next = new Amendment(new TreeMap<>(joined), new TreeMap<>(left));
    dropped.forEach(next.joined::remove);
    dropped.forEach(next.left::remove);
    next.joined.putAll(added.joined);
    next.left.putAll(added.left);
    return next;
  }

  public void write(WireWriter out) {
    out.list(joined.values(), Seat::write);
    out.list(left.entrySet(), (one, o) -> o.text(one.getKey()).fixed64(one.getValue()));
  }

  public static Amendment read(WireReader in) {
    Amendment read = new Amendment(new TreeMap<>(), new TreeMap<>());
    List<Seat> seats = in.list(Seat::read);
    seats.forEach(seat -> read.joined.put(seat.member().id(), seat));
    for (int more = in.length(); more > 0; more--) {
      read.left.put(in.text(), in.fixed64());
    }
    return read;
  }
}
