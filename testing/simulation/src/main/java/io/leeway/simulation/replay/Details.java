package io.leeway.simulation.replay;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.protocol.number.Range;
import io.leeway.workload.ZoneSites;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerDetails.Leader;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.Ends;
import io.leeway.workload.record.Headcount;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes down the parts of an answer as a client would have been given them. */
final class Details {
  private Details() {}

  static AnswerDetails of(Answer answer, ZoneSites sites) {
    return of(
        answer.result(),
        Map.of(),
        sites.of(answer.unheardZones()),
        answer.groups().stream()
            .map(it -> of(it.result(), it.labels(), List.of(), List.of()))
            .toList());
  }

  private static AnswerDetails of(
      Result result,
      Map<String, String> labels,
      List<String> unheardSites,
      List<AnswerDetails> groups) {
    Range range = result.range();

    return new AnswerDetails(
        labels,
        AnswerRow.Status.valueOf(result.status().name()),
        range == null ? null : range.lo(),
        range == null ? null : range.hi(),
        new Headcount(
            result.members(),
            result.missing(),
            result.missingSources(),
            endsOf(result.reported()),
            result.actOn() != null,
            "catalog_unconfirmed".equals(wordFor(result.reason())),
            unheardSites),
        endsOf(result.bucket()),
        wordFor(result.reason()),
        wordFor(result.alert()),
        null,
        result.ranking().stream().map(Details::leaderOf).toList(),
        groups);
  }

  private static Leader leaderOf(Ranked ranked) {
    Range range = ranked.range();
    return new Leader(
        ranked.source(),
        range.lo(),
        range.hi(),
        endsOf(ranked.reported()),
        ranked.bestRank(),
        ranked.worstRank());
  }

  private static @Nullable Ends endsOf(@Nullable Range range) {
    return range == null ? null : new Ends(range.lo(), range.hi());
  }

  private static @Nullable String wordFor(@Nullable Enum<?> constant) {
    return constant == null ? null : constant.name().toLowerCase(Locale.ROOT);
  }
}
