package io.leeway.workload.series;

/** The metrics that every server has. */
public enum MetricName {
  REQUESTS("http_requests_total"),
  /** A classic histogram: each bucket counts all observations up to its {@code le}. */
  REQUEST_DURATION("request_duration_seconds_bucket"),
  /** An exponential histogram: each bucket counts those between its two edges. */
  ORIGIN_DURATION("origin_duration_seconds"),
  BYTES_SENT("bytes_sent_total"),
  ORIGIN_BYTES("origin_bytes_total"),
  TRANSMITTED("node_network_transmit_bytes_total"),
  RECEIVED("node_network_receive_bytes_total"),
  CPU("node_cpu_seconds_total"),
  MEMORY_TOTAL("node_memory_MemTotal_bytes"),
  MEMORY_AVAILABLE("node_memory_MemAvailable_bytes"),
  FILESYSTEM_SIZE("node_filesystem_size_bytes"),
  FILESYSTEM_AVAILABLE("node_filesystem_avail_bytes");

  private final String text;

  MetricName(String text) {
    this.text = text;
  }

  public String text() {
    return text;
  }
}
