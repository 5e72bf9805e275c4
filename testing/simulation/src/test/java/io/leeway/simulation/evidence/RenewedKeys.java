package io.leeway.simulation.evidence;

import static io.leeway.simulation.evidence.RandomZone.KEYED;
import static io.leeway.simulation.evidence.RandomZone.ROSTER;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.LocalEvidence;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.KeyNames;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.simulation.invariant.Violation;
import java.util.BitSet;
import java.util.List;

/**
 * A digest waits, as for a proof of its time, until its session has retired the numbers of its
 * keys.
 */
public final class RenewedKeys implements Runnable {
  private static final int LATER_INSTANTS = 3_000;

  private final Zone zone = ROSTER.zones().get(0);
  private final RelaySession session = new RelaySession(1, zone, ROSTER.metrics());
  private final ResolvedTerm term =
      new ResolvedTerm(
          KEYED, new MemberSetCache(KEYED.selector(), new RosterScanner(Progress.IGNORED)));

  public RenewedKeys() {
    Subject subject = term.subjectOf(zone, Positions.of(zone.occupied()));
    session.record(
        new Plan(0, new BitSet(), List.of(new Plan.Addition(0, subject)), 0, List.of(), null));
  }

  @Override
  public void run() {
    KeyedSummary first = KeyedSummary.of(KeyedValue.of(Key.of("first"), 7, 7));
    LocalEvidence evidence = new LocalEvidence(0, ROSTER);
    Claims held = claim(0, first);
    KeyTable original = session.centres().keys();

    for (int instantUs = 1; instantUs < LATER_INSTANTS; instantUs++) {
      Key key = Key.of(instantUs + "x".repeat(1_400));
      try {
        claim(instantUs, KeyedSummary.of(KeyedValue.of(key, 1, 1)));
      } catch (MalformedMessageException e) {
        throw new Violation(this, "an honest digest is refused: " + e.getMessage());
      }
      if (!session.centres().keyOf(session.centres().start(0)).equals(key)) {
        throw new Violation(this, "a name is read by an earlier dictionary");
      }
    }
    evidence.add(held);
    evidence.amend(
        List.of(new LocalEvidence.Request(term, Listing.ALL, false, 0)),
        new OutlierRegistry(),
        FailureListener.RETHROW,
        Progress.IGNORED);

    assertThat(session.centres().keys()).isNotSameAs(original);
    if (!evidence.summaryOf(term).values().equals(first)) {
      throw new Violation(this, first + " has become " + evidence.summaryOf(term));
    }
  }

  long keyBytes() {
    return session.centres().keys().footprint();
  }

  Claims claim(long instantUs, KeyedSummary values) {
    Updates updates = new Updates(new KeyTable());
    values.copyTo(updates.values(), 0);
    updates.add(0, Updates.Kind.WHOLE, List.of(), 0, Double.NaN, RowCodec.MOST_BITS);
    return session.apply(
        new Digest(
            session.id(),
            0,
            instantUs,
            true,
            new Presence(zone.occupied(), new BitSet(), new BitSet(), new BitSet(), true),
            List.of(),
            new Digest.Changes(
                1, List.of(), updates.encode(new KeyNames(), new Rows(new KeyTable())), true, 1),
            BitSet.valueOf(new long[] {1})));
  }
}
