package io.leeway.coordinator.answer;

import io.leeway.link.evidence.CompactPositions;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * Members of a term, in one zone, of which a coordinator has no value for one reason.
 *
 * @param sources by their positions in the roster of the instant
 * @param awaited whether their relay is still waiting for them
 * @param wereHeard whether they count as silent only because their reports could not be used
 * @param areUnread whether they lack a value only because of inputs that have never been read
 * @param areFilling whether their agents have begun on the term, and wait for its windows to fill
 * @param overflow whether they certainly have series, and more than their reports can list
 */
public record Absence(
    int zone,
    Positions sources,
    Reason reason,
    boolean awaited,
    boolean wereHeard,
    boolean areUnread,
    boolean areFilling,
    boolean overflow) {
  public Absence(int zone, Positions sources, Reason reason, boolean awaited, boolean wereHeard) {
    this(
        zone,
        sources,
        reason,
        awaited,
        wereHeard,
        /* areUnread= */ false,
        /* areFilling= */ false,
        /* overflow= */ false);
  }

  /** Of members whose agents gave a reason. */
  public Absence(int zone, Positions sources, Unknown given) {
    this(
        zone,
        sources,
        Reason.of(given),
        /* awaited= */ false,
        /* wereHeard= */ false,
        given == Unknown.INPUT_UNREAD,
        given == Unknown.WINDOW_FILLING,
        given == Unknown.LIST_OVERFLOWS);
  }

  public Absence(int zone, Positions sources, Reason reason, boolean awaited) {
    this(zone, sources, reason, awaited, /* wereHeard= */ false);
  }

  /** Returns the absences of all the members in some zones. */
  public static List<Absence> ofAll(
      MemberSet members, BitSet zones, Reason reason, boolean awaited) {
    return members.slicesIn(zones).stream()
        .map(slice -> new Absence(slice.zone().number(), slice.positions(), reason, awaited))
        .toList();
  }

  /** Returns whether they have said that they have none of a gauge, and so are not missing. */
  public boolean haveNone() {
    return reason == Reason.NO_SERIES;
  }

  /** Returns whether their relay is heard, and has given no tally of their term. */
  public boolean areUntallied() {
    return awaited && reason == Reason.WARMING_UP;
  }

  /** Returns how many of the members of some absences are known not to be coming. */
  public static int countGivenUp(List<Absence> absences) {
    int members = 0;
    for (int index = 0; index < absences.size(); index++) {
      members += absences.get(index).awaited ? 0 : absences.get(index).sources.size();
    }
    return members;
  }

  /** Returns how many members some absences have. */
  public static int count(List<Absence> absences) {
    int members = 0;
    for (int index = 0; index < absences.size(); index++) {
      members += absences.get(index).sources.size();
    }
    return members;
  }

  public void write(WireWriter out) {
    out.unsigned(zone);
    out.shared(sources, CompactPositions::write);
    out.choice(reason)
        .flag(awaited)
        .flag(wereHeard)
        .flag(areUnread)
        .flag(areFilling)
        .flag(overflow);
  }

  public static Absence read(WireReader in) {
    int zone = in.index();
    Positions sources = in.shared(Positions.class, CompactPositions::read);
    return new Absence(
        zone,
        sources,
        in.choice(Reason.values()),
        in.flag(),
        in.flag(),
        in.flag(),
        in.flag(),
        in.flag());
  }
}
