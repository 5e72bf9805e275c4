package io.leeway.simulation.evidence;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.link.Assignment;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Fingerprint;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.InstantReports;
import io.leeway.relay.evidence.SourceReport;
import io.leeway.relay.evidence.TrueTallies;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DigestCheckerTest {
  private final List<Assignment.Enrolled> roster =
      RandomZone.ZONE.members().stream()
          .map(member -> new Assignment.Enrolled(member.id(), Fingerprint.NONE, member.limits()))
          .toList();
  private final InstantReports reports = new InstantReports(5, roster, List.of());

  @Test
  void whateverIsProposedEveryClaimIsTrue() {
    new AnyProposal().run();
  }

  @Test
  void aReportCannotBeFiledUnderAnotherInstantOrSourceOrTwice() {
    reports.add(2, report(2, 5));

    assertThatThrownBy(() -> reports.add(0, report(0, 6)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> reports.add(0, report(1, 5)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> reports.add(2, report(2, 5)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aTallyIsNotTakenToCountAMemberThatReportsLater() {
    Assignment assignment =
        new Assignment(1, true, Timetable.DEFAULT, ReportTimes.SPREAD_US, List.of(), roster);
    DigestChecker checker = new DigestChecker(assignment);
    TrueTallies truth = checker.tally(reports, new Listing[0]);
    reports.add(0, report(0, 5));
    WildProposal proposal = new WildProposal(new SplittableRandom(1), truth, checker.layout());

    assertThatThrownBy(
            () -> checker.digest(truth, reports.presence(new BitSet(), true), proposal, 0))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static SourceReport report(int source, long instantUs) {
    return new RandomZone(new SplittableRandom(1), instantUs).reportOf(source);
  }
}
