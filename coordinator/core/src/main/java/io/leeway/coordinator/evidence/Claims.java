package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Tallies;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.KeyTable;

/** What one digest claims, as its session has read it. Only {@link RelaySession} makes one. */
public final class Claims {
  private final RelaySession session;
  private final Zone zone;
  private final Digest digest;
  private final Tallies tallies;
  private final boolean hasValues;

  Claims(RelaySession session, Zone zone, Digest digest, Tallies tallies) {
    this(session, zone, digest, tallies, true);
  }

  private Claims(
      RelaySession session, Zone zone, Digest digest, Tallies tallies, boolean hasValues) {
    this.hasValues = hasValues;
    this.zone = zone;
    this.session = session;
    this.digest = digest;
    this.tallies = tallies;
  }

  /** Returns only what the digest says of who is there, which needs no proof of its time. */
  public Claims withoutValues() {
    return new Claims(session, zone, digest, new Tallies(new KeyTable()), false);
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
   * first digest takes them over.
   */
  Tallies tallies() {
    return tallies;
  }
}
