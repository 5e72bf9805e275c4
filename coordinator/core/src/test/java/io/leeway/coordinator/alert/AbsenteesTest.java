package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.LogEntry;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Assumption;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.link.evidence.LastValue;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Clock;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class AbsenteesTest {
  private static final long START_US = 60_000_000;

  private final CatalogReplica replica = new LoneReplica(Clock.SYSTEM).replica;
  private final Absentees.Steps steps = new Absentees.Steps();

  /** A server that was never seen to be in its zone may have given its values in another. */
  @Test
  void alertsThatShareTheirStepsEachKnowOnlyWhatTheyHaveFollowed() {
    Command enrol = new Command.Enrol("z", List.of(new Member("s", new TreeMap<>())));
    replica.onEntry(1, LogEntry.encode(0, List.of(enrol)));
    replica.onEntry(2, LogEntry.encode(0, List.of(new TimeChange.SettleRoster(1, 0))));
    Absentees sawItGo = new Absentees(steps);
    Absentees neverSawIt = new Absentees(steps);
    Absentees beganLater = new Absentees(steps);
    sawItGo.follow(answerAt(START_US, MissingMembers.NONE), catalog());
    neverSawIt.follow(answerAt(START_US, lackingTheServer()), catalog());

    for (long beat = 1; beat < 4; beat++) {
      Answer shared = answerAt(START_US + beat, lackingTheServer());
      List<Absentees> all = List.of(sawItGo, neverSawIt, beganLater);
      all.forEach(alert -> alert.follow(shared, catalog()));

      assertThat(all)
          .extracting(alert -> alert.valueOf("s", originOf(shared), shared, catalog()) != null)
          .containsExactly(true, false, false);
    }
  }

  private Catalog catalog() {
    return replica.catalog();
  }

  private MissingMembers lackingTheServer() {
    Zone zone = requireNonNull(catalog().rosters().zoneNamed("z"));
    Assumption any = new Assumption("load", member -> Range.ALL);
    return new MissingMembers(
        1, List.of(new MissingMembers.Part(zone, Positions.only(0), Reason.SOURCE_SILENT, any)));
  }

  private static Answer answerAt(long instantUs, MissingMembers missing) {
    Result result = Result.unavailable(Reason.SOURCE_SILENT, new Coverage(1, missing, true, 0));
    return new Answer("alert", 1, instantUs, instantUs + 1, result, List.of());
  }

  private Silence.Origin originOf(Answer answer) {
    Term term = Query.parse("sum(rate(sent[10s])) within 1").expression().terms().get(0);
    ResolvedTerm resolved =
        new ResolvedTerm(term, new MemberSetCache(term.selector(), replica.scanner()));
    return new Silence.Origin(
        Silence.Role.OWN,
        answer.result().coverage().missing(),
        term,
        zone -> resolved.question(),
        (zone, server) -> LastValue.NOTHING,
        UnaryOperator.identity());
  }
}
