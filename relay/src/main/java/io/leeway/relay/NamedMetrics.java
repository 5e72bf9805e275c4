package io.leeway.relay;

import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.roster.Member;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.profile.Profile;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The metrics that one server has said it has. They show that it had the series of a question which
 * it was never asked, unless that question takes only some of a metric's series.
 */
final class NamedMetrics {
  private NamedMetrics() {}

  /** Adds to a reply the servers that have no record of any session, but have the metrics. */
  static Recalled complete(
      Recalled reply, Recall asked, Layout layout, SourceTable sources, ProfileCollector profiles) {
    Map<Recall.Item, Recalled.LastValue> values = new LinkedHashMap<>();
    reply.values().forEach(value -> values.put(value.item(), value));
    List<Recall.Item> unanswered =
        asked.items().stream()
            .filter(
                item -> values.getOrDefault(item, Recalled.LastValue.nothingOf(item)).count() == 0)
            .toList();
    if (unanswered.isEmpty()) {
      return reply;
    }
    Map<Long, EncodedExpression> byKey = new HashMap<>();
    for (int number : layout.numbers()) {
      byKey.put(layout.question(number).key(), layout.question(number).expression());
    }
    for (Recall.Item item : unanswered) {
      EncodedExpression expression = byKey.get(~item.question());
      SourceState source = sources.find(item.server());
      SourceState.Incarnation run = source == null ? null : source.incarnation();
      Profile profile = profiles.of(item.server());
      if (expression != null
          && run != null
          && expression.decode().parts().stream()
              .allMatch(part -> keepsSeries(part, run.member(), profile))) {
        values.put(item, Recalled.LastValue.someOf(item));
      }
    }
    return new Recalled(
        reply.session(),
        reply.asker(),
        reply.zone(),
        reply.instantUs(),
        List.copyOf(values.values()));
  }

  private static boolean keepsSeries(ServerExpression part, Member server, Profile profile) {
    if (part instanceof SeriesSelector selector) {
      return selector.onServer(server::label).tests().isEmpty()
          && selector.partialReach().isEmpty()
          && profile.jobs().stream().anyMatch(job -> job.names().includes(selector.metric()));
    } else if (part instanceof Binary binary) {
      return binary.operator().kind() != Operator.Kind.FILTER
          && binary.operator().kind() != Operator.Kind.SET;
    }
    return !(part instanceof Call call && call.function() == Call.Function.ABSENT);
  }
}
