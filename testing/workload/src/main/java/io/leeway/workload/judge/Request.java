package io.leeway.workload.judge;

import io.leeway.workload.Operation;
import io.leeway.workload.record.OperationRow;

/** One of the workload's operations, with what became of it. */
record Request<T extends Operation>(T operation, OperationRow row) {

  long sentUs() {
    return row.sentUs();
  }

  boolean acked() {
    return row.ackedUs() != null;
  }

  long ackedUs() {
    return row.ackedUs() == null ? Span.NEVER : row.ackedUs();
  }

  long revision() {
    return row.revision() == null ? ReceivedAnswer.NONE : row.revision();
  }
}
