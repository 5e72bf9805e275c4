package io.leeway.bench;

import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.local.LocalCluster;
import io.leeway.workload.Operation;
import io.leeway.workload.Workload;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * When each phase of a start from nothing was over, in seconds from the launch of the cluster's
 * first process. A figure is null if that never happened. The queries are those of the first step.
 *
 * @param fleetEnrolledS when the clients saw that it was, and sent their first put
 * @param allBoundedS the first moment at which every query was bounded at its client, all at once
 */
public record ColdStart(
    double catalogUpS,
    double coordinatorsHealthyS,
    @Nullable Double fleetEnrolledS,
    @Nullable Double queriesAcknowledgedS,
    @Nullable Double allBoundedS) {

  /** The moments that only the bench sees. The others are in the record. */
  record Launch(long atUs, long catalogUpUs, long coordinatorsHealthyUs) {
    /** Blocks until the coordinators are healthy. */
    static Launch watch(long atUs, LocalCluster cluster) throws IOException, InterruptedException {
      cluster.awaitCatalog();
      long catalogUpUs = Timeline.nowUs();
      cluster.awaitHealthy();
      return new Launch(atUs, catalogUpUs, Timeline.nowUs());
    }

    private double secondsUntil(long instantUs) {
      return (instantUs - atUs) / 1e6;
    }
  }

  static ColdStart measure(Launch launch, Workload workload, RecordFolder record)
      throws IOException {
    List<Operation> operations = workload.operations();
    List<OperationRow> firstPuts =
        record.operations().read().stream()
            .filter(row -> operations.get(row.line()).step() == 0)
            .toList();
    Set<String> queries = new HashSet<>();
    firstPuts.forEach(row -> queries.add(operations.get(row.line()).id()));
    operations.stream()
        .filter(Operation.Delete.class::isInstance)
        .forEach(delete -> queries.remove(delete.id()));
    return of(launch, firstPuts, queries, record.answers().read());
  }

  static ColdStart of(
      Launch launch, List<OperationRow> puts, Set<String> queries, List<AnswerRow> answers) {
    Long firstSentUs = puts.stream().map(OperationRow::sentUs).min(Long::compare).orElse(null);
    List<Long> acksUs = puts.stream().map(OperationRow::ackedUs).filter(Objects::nonNull).toList();
    Long lastAckUs =
        acksUs.size() < puts.size() ? null : acksUs.stream().max(Long::compare).orElse(null);
    Long boundedUs = allBoundedUs(queries, answers);
    return new ColdStart(
        launch.secondsUntil(launch.catalogUpUs()),
        launch.secondsUntil(launch.coordinatorsHealthyUs()),
        firstSentUs == null ? null : launch.secondsUntil(firstSentUs),
        lastAckUs == null ? null : launch.secondsUntil(lastAckUs),
        boundedUs == null ? null : launch.secondsUntil(boundedUs));
  }

  /** A client reports an answer's expiry as another answer, so the latest one always stands. */
  private static @Nullable Long allBoundedUs(Set<String> queries, List<AnswerRow> answers) {
    Set<String> waiting = new HashSet<>(queries);
    for (AnswerRow answer :
        answers.stream().sorted(Comparator.comparingLong(AnswerRow::receivedUs)).toList()) {
      if (answer.status() == AnswerRow.Status.BOUNDED) {
        waiting.remove(answer.query());
      } else if (queries.contains(answer.query())) {
        waiting.add(answer.query());
      }
      if (waiting.isEmpty()) {
        return answer.receivedUs();
      }
    }
    return null;
  }
}
