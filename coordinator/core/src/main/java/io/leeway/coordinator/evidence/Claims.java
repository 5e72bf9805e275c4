package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Tallies;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Renumbering;
import java.util.BitSet;

/** What one digest claims, as its session has read it. Only {@link RelaySession} makes one. */
public final class Claims {
  private final RelaySession session;
  private final Zone zone;
  private final Digest digest;
  private final Tallies tallies;
  private final BitSet lackingAbsent;
  private final BitSet lacking;
  private final boolean hasValues;
  private final Renumbering renumbering;

  /**
   * Takes the numbers of the tallies of which some source was not present, and the table whose
   * numbers the keys are to have.
   */
  Claims(
      RelaySession session,
      Zone zone,
      Digest digest,
      Tallies tallies,
      BitSet lackingAbsent,
      KeyTable keys) {
    this.session = session;
    this.zone = zone;
    this.digest = digest;
    this.tallies = tallies;
    this.lackingAbsent = lackingAbsent;
    this.lacking = (BitSet) lackingAbsent.clone();
    for (int number = 0; number < tallies.size(); number++) {
      if (!tallies.unknown(number).isEmpty()) {
        lacking.set(number);
      }
    }
    this.hasValues = true;
    this.renumbering = tallies.renumber(keys);
  }

  private Claims(Claims whole) {
    this.session = whole.session;
    this.zone = whole.zone;
    this.digest = whole.digest;
    this.tallies = new Tallies(new KeyTable());
    this.lackingAbsent = new BitSet();
    this.lacking = lackingAbsent;
    this.hasValues = false;
    this.renumbering = tallies.renumber(tallies.values().keys());
  }

  /** Returns only what the digest says of who is there, which needs no proof of its time. */
  public Claims withoutValues() {
    return new Claims(this);
  }

  boolean hasValues() {
    return hasValues;
  }

  public RelaySession session() {
    return session;
  }

  /** Returns the version of the zone whose positions the digest uses. */
  public Zone zone() {
    return zone;
  }

  /** Returns whether positions and metrics mean the same in the digest as in a roster. */
  public boolean matches(Roster roster) {
    return session.canSpeakOf(roster) && roster.versionOf(zone).version() == zone.version();
  }

  public Digest digest() {
    return digest;
  }

  /**
   * Returns the tally of each subject that the digest covers, by its number. The evidence of a
   * first digest takes them over. Only the coordinator's own thread may call this, since it may add
   * keys to a table that all zones share.
   */
  Tallies tallies() {
    renumbering.finish();
    return tallies;
  }

  /** Returns the numbers of the tallies that lack some source's value. They must not be changed. */
  BitSet lacking() {
    return lacking;
  }

  /** Returns whether some of a tally's sources were not present. */
  boolean lacksAbsent(int number) {
    return lackingAbsent.get(number);
  }
}
