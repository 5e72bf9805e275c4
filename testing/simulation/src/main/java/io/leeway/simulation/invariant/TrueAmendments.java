package io.leeway.simulation.invariant;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.truth.Biography;
import io.leeway.simulation.truth.CatalogHistory;
import io.leeway.simulation.truth.Truth;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A roster that the catalog has not recorded differs from a recorded one only by what agents have
 * done. It gains only a server that has started and that it lacks, changes a record only for a run
 * that has succeeded its holder, and loses only one whose holder or such a successor has said
 * goodbye. The other invariants then hold answers to it.
 */
public final class TrueAmendments {
  private final Truth truth;

  public TrueAmendments(Truth truth) {
    this.truth = truth;
  }

  public void check(Roster derived, long instantUs) {
    CatalogHistory history = truth.catalogHistory();
    if (history.hasAmendment(instantUs, derived.version())) {
      return;
    }
    Roster recorded = history.rosterOf(derived.revision());
    Set<String> ids = new HashSet<>();
    for (Zone zone : derived.zones()) {
      Zone before = recorded.versionOf(zone);
      for (Member member : zone.members()) {
        int position = before.positionOf(member.id());
        require(ids.add(member.id()), "has two of", member);
        if (position >= 0) {
          Member record = before.member(position);
          require(
              record.equals(member) || succeeds(member, record, instantUs),
              "changes the record of",
              member);
        } else {
          require(hasStarted(member, instantUs), "has no run for", member);
        }
      }
      for (Member member : before.members()) {
        require(
            zone.positionOf(member.id()) >= 0 || hasLeft(member, instantUs), "leaves out", member);
      }
    }
    history.amend(instantUs, derived);
  }

  private boolean hasStarted(Member member, long instantUs) {
    return truth.fleet().runsOf(member.id()).stream()
        .anyMatch(run -> run.startedUs() < instantUs && run.labels().equals(member.labels()));
  }

  /** A successor is a run that has started, and is not the one that the record is of. */
  private boolean succeeds(Member member, Member record, long instantUs) {
    List<Biography> runs = truth.fleet().runsOf(member.id());
    return runs.stream()
        .filter(run -> run.startedUs() < instantUs && run.labels().equals(member.labels()))
        .filter(run -> mayHold(run, record, instantUs))
        .anyMatch(
            run ->
                runs.stream()
                    .anyMatch(other -> other != run && other.labels().equals(record.labels())));
  }

  private boolean hasLeft(Member record, long instantUs) {
    return truth.fleet().runsOf(record.id()).stream()
        .anyMatch(run -> run.hasSaidGoodbye() && mayHold(run, record, instantUs));
  }

  private boolean mayHold(Biography run, Member record, long instantUs) {
    return truth
        .fleet()
        .holderOf(record, instantUs)
        .map(holder -> run == holder || truth.fleet().maySucceed(run, holder))
        .orElse(true);
  }

  private void require(boolean holds, String complaint, Member member) {
    if (!holds) {
      throw new Violation(this, "an amended roster " + complaint + " " + member);
    }
  }
}
