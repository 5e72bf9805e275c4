package io.leeway.workload.judge;

import io.leeway.workload.Expression;
import io.leeway.workload.Operation;
import io.leeway.workload.Question;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that was asked and answered under one query id. */
final class QueryHistory {
  final String id;
  final Question question;
  final Cohort members;
  final List<Request<Operation.Put>> puts = new ArrayList<>();
  @Nullable Request<Operation.Delete> delete;

  /** The faults that silenced some of its members, for one of its clients at least. */
  final List<RecordedFault> silences = new ArrayList<>();

  private final Map<Integer, List<ReceivedAnswer>> answersByClient = new HashMap<>();

  QueryHistory(String id, Question question, Cohort members) {
    this.id = id;
    this.question = question;
    this.members = members;
  }

  /** It must be about a gauge. */
  Expression expression() {
    return (Expression) question;
  }

  void add(ReceivedAnswer answer) {
    answersByClient.computeIfAbsent(answer.row().client(), c -> new ArrayList<>()).add(answer);
  }

  /** What each client received, in order. If nobody received anything, that is one empty stream. */
  Collection<List<ReceivedAnswer>> streams() {
    return answersByClient.isEmpty() ? List.of(List.of()) : answersByClient.values();
  }

  Set<Integer> clients() {
    return answersByClient.keySet();
  }

  Stream<ReceivedAnswer> answers() {
    return answersByClient.values().stream().flatMap(List::stream);
  }

  long firstAckUs() {
    return puts.stream().mapToLong(Request::ackedUs).min().orElse(Span.NEVER);
  }

  /** From this moment no answer is owed. */
  long closedUs() {
    return delete == null ? Span.NEVER : delete.sentUs();
  }
}
