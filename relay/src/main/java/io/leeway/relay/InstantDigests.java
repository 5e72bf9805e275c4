package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.wire.WireReader;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.InstantReports;
import io.leeway.relay.evidence.TrueTallies;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which subjects each digest of one instant speaks for. A subject is covered once each of
 * its members has reported or is unlikely to, and again if another reports late or it is probed. At
 * a beat every subject is wanted unless it is paused, and between beats only those that a poll
 * names.
 */
final class InstantDigests {
  private record Request(Subject subject, Listing listing) {}

  private final InstantReports reports;
  private final DigestChecker checker;
  private final Layout layout;
  private final Dropouts dropouts;
  private final Forecasts forecasts;
  private final boolean isBeat;
  private final int sources;

  /** By number, what each subject has been probed with. */
  private @Nullable Request[] requests = {};

  /** By number, the subjects that have been covered with all the members that are now present. */
  private @Nullable Subject[] covered = {};

  /** The numbers of those of them that no digest has spoken for, because they are paused. */
  private final BitSet withheld = new BitSet();

  private BitSet present = new BitSet();
  private boolean hasScaled;

  InstantDigests(InstantReports reports, Session session) {
    this.reports = reports;
    this.checker = session.checker();
    this.layout = checker.layout();
    this.dropouts = session.dropouts();
    this.forecasts = session.forecasts();
    this.isBeat = session.assignment().timetable().isBeat(reports.instantUs());
    this.sources = session.assignment().occupied().cardinality();
  }

  /** Has the next digest that can give the values of these subjects. */
  void request(Probe probe) {
    makeRoom();
    for (Probe.Request request : probe.requests()) {
      Subject subject = layout.subject(request.number());
      WireReader.require(subject != null, "an unknown subject");
      Listing earlier =
          covered[request.number()] == null ? requestedListing(request.number()) : null;
      requests[request.number()] =
          new Request(
              requireNonNull(subject),
              earlier == null ? request.listing() : earlier.and(request.listing()));
      covered[request.number()] = null;
    }
  }

  /**
   * Returns whether a plan has added or resumed subjects of which the instant's digests should have
   * spoken.
   */
  boolean lacks(Plan plan) {
    return isBeat
        && reports.isDigested()
        && ((!plan.added().isEmpty() && plan.sinceUs() <= reports.instantUs())
            || (plan.paused() != null && !withheld.stream().allMatch(plan.paused()::get)));
  }

  /**
   * Returns the next digest.
   *
   * @param likely the sources whose reports are probably on their way
   */
  Digest next(Presence presence, BitSet likely, long nowUs) {
    BitSet unsettled = (BitSet) likely.clone();
    unsettled.or(presence.unasked());
    BitSet arrived = (BitSet) presence.present().clone();
    arrived.andNot(present);
    present = presence.present();
    makeRoom();
    @Nullable Listing[] listings = new Listing[layout.size()];
    for (int number = 0; number < listings.length; number++) {
      Subject subject = layout.subject(number);
      if (subject != null) {
        listings[number] = choose(number, subject, unsettled, arrived);
      }
    }
    boolean scales = isBeat && !hasScaled && 2 * present.cardinality() >= sources;
    hasScaled |= scales;
    BitSet lost = isBeat ? dropouts.at(reports.instantUs(), present) : new BitSet();
    checker.catchUpOn(givenUp(unsettled), reports.instantUs());
    TrueTallies truth = checker.tally(reports, listings);
    truth.withhold(withheld);
    return checker.digest(
        truth,
        presence,
        new DigestProposal(
            truth,
            layout,
            this::requestedListing,
            scales,
            lost,
            isBeat ? forecasts.at(reports.instantUs()) : null),
        nowUs);
  }

  private BitSet givenUp(BitSet unsettled) {
    BitSet absent = (BitSet) reports.expected().clone();
    absent.andNot(present);
    absent.andNot(unsettled);
    return absent;
  }

  private void makeRoom() {
    if (covered.length < layout.size()) {
      covered = Arrays.copyOf(covered, layout.size());
      requests = Arrays.copyOf(requests, layout.size());
    }
  }

  /**
   * Returns the listing with which to cover a subject now, or null if this digest is to leave it
   * out.
   */
  private @Nullable Listing choose(int number, Subject subject, BitSet unsettled, BitSet arrived) {
    boolean isResumed = withheld.get(number) && !layout.isPaused(number);
    if (covered[number] == subject
        && (isResumed || (!arrived.isEmpty() && layout.members(number).anyIn(arrived)))) {
      covered[number] = null;
    }
    if (covered[number] == subject
        || (!unsettled.isEmpty() && layout.members(number).anyIn(unsettled))) {
      return null;
    }
    Listing listing = requestedListing(number);
    boolean isDue = isBeat && layout.sinceUs(number) <= reports.instantUs();
    withheld.set(number, listing == null && isDue && layout.isPaused(number));
    if (listing == null ? isDue : listing.equals(Listing.NAMED)) {
      listing = layout.listing(number);
    } else if (listing != null && subject.combination().keepsServersApart()) {
      // The answer replaces the tally, which a longer ranking than the one probed may share.
      listing = listing.and(layout.listing(number));
    }
    covered[number] = listing == null ? null : subject;
    return listing;
  }

  /**
   * A request stands, so that a late report does not put a filter in the place of a probed value.
   */
  private @Nullable Listing requestedListing(int number) {
    Request request = requests[number];
    return request != null && request.subject() == layout.subject(number)
        ? request.listing()
        : null;
  }
}
