package io.leeway.relay;

import io.leeway.link.Requirement;
import io.leeway.link.RequirementAsked;
import io.leeway.link.RequirementTold;

/**
 * The earliest revision of the catalog that this relay vouches for as a witness. It never falls. A
 * relay that has just started may have required more before, so it vouches for nothing until it is
 * told a current revision.
 */
public final class RequiredRevision {
  private long foundedAtMs = Long.MIN_VALUE;
  private long losses;
  private long revision;
  private boolean isKnown;

  /** A later history replaces this one for good, so its copies are never vouched for again. */
  public void raise(Requirement told) {
    if (told.foundedAtMs() > foundedAtMs
        || (told.foundedAtMs() == foundedAtMs && told.losses() > losses)) {
      foundedAtMs = told.foundedAtMs();
      losses = told.losses();
      revision = 0;
      isKnown = false;
    }
    // Each new link brings a current revision, which a region may lack if it is then cut off.
    if (isOf(told.foundedAtMs(), told.losses()) && !(told.isCurrent() && isKnown)) {
      revision = Math.max(revision, told.revision());
      isKnown |= told.isCurrent();
    }
  }

  public RequirementTold replyTo(RequirementAsked asked) {
    boolean vouches = isKnown && isOf(asked.foundedAtMs(), asked.losses());
    return new RequirementTold(asked.ask(), vouches ? revision : RequirementTold.NONE);
  }

  private boolean isOf(long otherFoundedAtMs, long otherLosses) {
    return foundedAtMs == otherFoundedAtMs && losses == otherLosses;
  }
}
