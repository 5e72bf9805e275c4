package io.leeway.coordinator.evidence;

import static io.leeway.coordinator.ScriptedRelay.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.evidence.Slack;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.HalfWidth;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A digest whose time is not proved says who is there, and leaves the earlier tallies in force. */
class UnprovedDigestTest {
  private static final int LATECOMER = 1;

  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 100, 1))
          .withZone(
              2,
              0,
              "a",
              List.of(new Member("s", new TreeMap<>()), new Member("t", new TreeMap<>())));
  private final TermRegistry registry = Fixtures.registry();
  private final LiveTerm sum = Fixtures.termOf(registry, "sum(load) within 1");
  private final ScriptedRelay relay = new ScriptedRelay(roster, 0);
  private final int number = relay.add(sum, new Slack(new HalfWidth(0.5f, true), null));
  private final LocalEvidence evidence =
      new LocalEvidence(0, roster, registry.index(), new Summariser());

  @Test
  void aServerThatOnlyItCountsIsMissingButNotGivenUp() {
    evidence.add(withoutTheLatecomer(true));
    evidence.add(relay.say(0, false, update(number, 2)).withoutValues());

    assertThat(absenceOfTheLatecomer().awaited()).isTrue();
  }

  @Test
  void aServerThatItLacksTooIsGivenUp() {
    evidence.add(withoutTheLatecomer(true));
    evidence.add(withoutTheLatecomer(false).withoutValues());

    assertThat(absenceOfTheLatecomer().awaited()).isFalse();
  }

  private Claims withoutTheLatecomer(boolean first) {
    BitSet present = relay.everyone();
    present.clear(LATECOMER);
    return relay.session.apply(relay.digest(0, first, present, List.of(), update(number, 1)));
  }

  private Absence absenceOfTheLatecomer() {
    evidence.amend(
        List.of(new LocalEvidence.Request(sum, Listing.ALL, false, 0)),
        new OutlierRegistry(),
        FailureListener.RETHROW,
        Progress.IGNORED);
    List<Absence> absences = evidence.summaryOf(sum).absences();
    assertThat(absences).extracting(Absence::sources).containsExactly(Positions.only(LATECOMER));
    return absences.get(0);
  }
}
