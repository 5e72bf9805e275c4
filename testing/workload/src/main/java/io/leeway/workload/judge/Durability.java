package io.leeway.workload.judge;

import io.leeway.workload.Operation.Put;
import io.leeway.workload.record.CatalogRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The promise that an acknowledged write stays written. */
final class Durability {
  private Durability() {}

  static void checkRevisions(History history, Offences offences) {
    for (QueryHistory query : history.queries.values()) {
      for (Request<Put> put : query.puts) {
        if (put.acked()
            && put.revision() <= revisionBefore(put, query.puts)
            && !repeatsTheTextInForce(put, query.puts)) {
          offences.add(Offence.DURABILITY, put.row(), "the revision did not increase");
        }
      }
    }
  }

  static void checkFinalList(History history, List<CatalogRow> catalog, Offences offences) {
    Map<String, Long> listed = new HashMap<>();
    catalog.forEach(row -> listed.put(row.id(), row.revision()));
    for (QueryHistory query : history.queries.values()) {
      checkListing(query, listed.remove(query.id), offences);
    }
    listed.keySet().forEach(id -> offences.add(Offence.DURABILITY, id, "listed but never put"));
  }

  /** The greatest revision that the client knew of when it sent the put. */
  static long revisionBefore(Request<Put> put, List<Request<Put>> puts) {
    return puts.stream()
        .filter(other -> other.row().line() < put.row().line() && other.ackedUs() <= put.sentUs())
        .mapToLong(Request::revision)
        .max()
        .orElse(ReceivedAnswer.NONE);
  }

  /** The same text again keeps its revision, as it does when the put between them was lost. */
  private static boolean repeatsTheTextInForce(Request<Put> put, List<Request<Put>> puts) {
    return put.revision() == revisionBefore(put, puts)
        && puts.stream()
            .filter(other -> other.revision() == put.revision())
            .allMatch(other -> other.operation().text().equals(put.operation().text()));
  }

  private static void checkListing(QueryHistory query, @Nullable Long listed, Offences offences) {
    long promised =
        query.puts.stream().mapToLong(Request::revision).max().orElse(ReceivedAnswer.NONE);
    if (listed == null) {
      if (promised != ReceivedAnswer.NONE && query.delete == null) {
        offences.add(Offence.DURABILITY, query.id, "acknowledged but not listed");
      }
    } else if (query.delete != null && query.delete.acked()) {
      offences.add(Offence.DURABILITY, query.id, "listed after its delete was acknowledged");
    } else if (listed < promised) {
      offences.add(
          Offence.DURABILITY, query.id, "listed at revision " + listed + ", not " + promised);
    }
  }
}
