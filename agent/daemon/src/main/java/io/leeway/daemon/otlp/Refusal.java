package io.leeway.daemon.otlp;

import io.leeway.protocol.expression.Unknown;

/** Why data is refused. The advice goes to the sender and to the agent's log. */
enum Refusal {
  DELTAS(
      Unknown.MALFORMED,
      "it is not cumulative: set OTEL_EXPORTER_OTLP_METRICS_TEMPORALITY_PREFERENCE=cumulative"),
  OVERFLOW(
      Unknown.TOO_MANY_SERIES,
      "the SDK has merged some series into otel.metric.overflow: raise its cardinality limit, or drop attributes with a view"),
  TOO_MANY_SERIES(
      Unknown.TOO_MANY_SERIES,
      "it has too many series, or too long labels: drop attributes with a view"),
  MALFORMED(Unknown.MALFORMED, "a data point lacks a time or a value, or its buckets are wrong"),
  MISCOUNTED(
      Unknown.MALFORMED,
      "its buckets do not add up to its count: give each bucket only its own observations"),
  MOVING_START(
      Unknown.MALFORMED,
      "its start time moves at each export though its total goes on: keep the start time until the total is reset, or leave it out"),
  MOVING_BUCKETS(
      Unknown.MALFORMED,
      "its buckets fall at each export though its count does not: send cumulative buckets"),
  NOT_A_NUMBER(Unknown.INPUT_FAILED, "a value is NaN: leave out a data point that has no value"),
  NOT_CURRENT(
      Unknown.INPUT_FAILED, "it is dated over five minutes from now: check its sender's clock"),
  OUT_OF_ORDER(
      Unknown.INPUT_FAILED,
      "it is dated before the last collection: check its sender's clock, and give a Collector sending_queue.num_consumers: 1"),
  IN_PARTS(
      Unknown.INPUT_FAILED,
      "its resource's metrics come in parts: give the exporter no batch size and a Collector no send_batch_max_size, and give each pipeline its own resource"),
  HAS_SPLIT(
      Unknown.INPUT_FAILED,
      IN_PARTS.advice
          + "; then restart it, give it a new service.instance.id, or restart the agent"),
  SHARED_RESOURCE(
      Unknown.AMBIGUOUS,
      "several processes may share its resource: give each its own service.instance.id, and set unique_resources = true in [otlp] unless each keeps one connection"),
  INTERMEDIARY(
      Unknown.AMBIGUOUS,
      "it came through a Collector, a proxy or a connection that senders share: give each start of a process its own service.instance.id, and set unique_resources = true in [otlp]"),
  TOO_LARGE(
      Unknown.TOO_MANY_SERIES,
      "it is over 2 MiB or has too many data points: drop metrics or attributes with a view"),
  TOO_MANY_SENDERS(
      Unknown.TOO_MANY_SERIES, "there are too many senders or metrics: send fewer to this agent"),
  UNREADABLE(Unknown.MALFORMED, "it is not OTLP: send protobuf or JSON, plain or gzipped");

  private final Unknown reason;
  private final String advice;

  Refusal(Unknown reason, String advice) {
    this.reason = reason;
    this.advice = advice;
  }

  Unknown reason() {
    return reason;
  }

  String about(String subject) {
    return subject + " is refused, because " + advice;
  }
}
