package io.leeway.workload.judge;

import io.leeway.workload.Operation.Put;
import java.util.stream.Stream;

/** How good an answer is, from the best down. An answer that has one has those after it too. */
enum Quality {
  BOUNDED,
  /** Its whole interval is no wider than the bound, with members missing or not. */
  IN_BOUND,
  /** Its interval over the members that reported is not, and the query tolerates the others. */
  USABLE;

  boolean isMetBy(QueryHistory query, ReceivedAnswer answer) {
    return switch (this) {
      case BOUNDED -> answer.bounded();
      case IN_BOUND -> answer.bounded() || putsOf(query, answer).anyMatch(put -> fits(answer, put));
      case USABLE ->
          IN_BOUND.isMetBy(query, answer)
              || putsOf(query, answer).anyMatch(put -> tolerates(put, answer));
    };
  }

  private static Stream<Request<Put>> putsOf(QueryHistory query, ReceivedAnswer answer) {
    return Widths.named(query.puts, answer.revision()).stream();
  }

  private static boolean tolerates(Request<Put> put, ReceivedAnswer answer) {
    return answer.row().reported() != null
        && answer.missing().size() <= put.operation().tolerate()
        && fits(answer.overReported(), put);
  }

  private static boolean fits(ReceivedAnswer answer, Request<Put> put) {
    return Double.isFinite(answer.hi() - answer.lo()) && Widths.meets(answer, put);
  }
}
