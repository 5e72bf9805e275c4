package io.leeway.server.alerting;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.ScriptedEvidence;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes what the senders see of one alert, whose id is Hot. */
final class Snapshots {
  static final AlertDecision FIRING = new AlertDecision(AlertState.FIRING, Basis.ALL);

  private Snapshots() {}

  static StandingQuery query(String text, Map<String, String> labels) {
    return new StandingQuery("Hot", Query.parse(text), 3, 0, "", Metadata.of(labels, Map.of()));
  }

  /** Returns a page that began at 100 s, and excuses the server c. */
  static Page page(Map<String, String> group) {
    return Page.none(new TreeMap<>(group)).opened(100_000_000, Excused.of(Set.of("c")), 3);
  }

  static AlertSnapshot.Entry entry(StandingQuery query, Result result, List<Page> pages) {
    return new AlertSnapshot.Entry(
        query,
        new Answer(query.id(), query.revision(), 0, Long.MAX_VALUE, result, List.of()),
        pages);
  }

  static Result result(@Nullable AlertDecision decision, List<Ranked> ranking, String... missing) {
    List<MissingMembers.Part> parts = Stream.of(missing).map(ScriptedEvidence::silent).toList();
    return result(decision, ranking, new MissingMembers(missing.length, parts));
  }

  static Result result(
      @Nullable AlertDecision decision, List<Ranked> ranking, MissingMembers missing) {
    Coverage coverage = new Coverage(3 + missing.count(), missing, true, 0);
    return new Result(
        Status.WIDENED,
        new Range(1, 2),
        1,
        coverage,
        Reason.SOURCE_SILENT,
        null,
        true,
        null,
        null,
        null,
        ranking,
        decision);
  }
}
