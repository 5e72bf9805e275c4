package io.leeway.simulation.invariant;

import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Audience;
import io.leeway.core.answer.Notice;
import io.leeway.simulation.truth.Ledger;
import io.leeway.simulation.truth.Moment;
import io.leeway.simulation.truth.Truth;
import java.util.List;

/** Listens to one life of one coordinator, and holds all that it says to every promise. */
public final class Witness implements Audience {
  private final Truth truth;
  private final List<Invariant> invariants;
  private final TrueNotices notices;

  public Witness(Truth truth) {
    this.truth = truth;
    this.notices = new TrueNotices(truth);
    this.invariants =
        List.of(
            new Order(truth),
            new CurrentRevision(),
            new Membership(),
            new Containment(),
            new Width(),
            new Lease(truth),
            new TruePeaks(truth));
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      Claim claim = claimOf(answer);
      invariants.forEach(invariant -> invariant.check(claim));
    }
  }

  @Override
  public void onNotice(Notice notice) {
    notices.check(notice);
  }

  @Override
  public void onDeleted(String query) {
    if (truth.ledger().revisionsOf(query).stream().allMatch(r -> r.untilUs() > truth.nowUs())) {
      throw new Violation(new CurrentRevision(), query + " is said to be deleted, but never was");
    }
  }

  private Claim claimOf(Answer answer) {
    Ledger.Revision revision =
        truth
            .ledger()
            .revisionOf(answer)
            .orElseThrow(() -> new Violation(new CurrentRevision(), "no such revision: " + answer));
    List<Moment> moments =
        answer.range() == null
            ? List.of()
            : truth.moments(revision.standing().query(), answer.timestampUs());
    return new Claim(answer, revision, moments);
  }
}
