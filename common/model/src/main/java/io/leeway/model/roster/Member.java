package io.leeway.model.roster;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** An enrolled source. */
public record Member(String id, SortedMap<String, String> labels, Limits limits) {

  /** Selectors can use this as a label whose value is the source's id. */
  static final String ID_LABEL = "id";

  public Member {
    Names.checkSource(id, labels);
    SortedMap<String, String> shared = new TreeMap<>();
    // A large fleet repeats a few thousand strings a million times.
    labels.forEach((name, value) -> shared.put(name.intern(), value.intern()));
    labels = Collections.unmodifiableSortedMap(shared);
  }

  public Member(String id, SortedMap<String, String> labels) {
    this(id, labels, Limits.NONE);
  }

  /** What is assumed of its value while it is missing: the metric's range, up to its own limit. */
  public Interval assumedRange(Metric metric) {
    double max = limits.byMetric().getOrDefault(metric.name(), metric.max());
    return metric.ticks(Math.min(metric.min(), max), max);
  }

  public String label(String name) {
    return name.equals(ID_LABEL) ? id : labels.getOrDefault(name, "");
  }

  /** Lets a relay notice that an agent is not as it was enrolled, without holding the roster. */
  public long fingerprint() {
    WireWriter out = new WireWriter();
    write(out);
    CRC32C checksum = new CRC32C();
    checksum.update(out.toBytes());
    return checksum.getValue();
  }

  public void write(WireWriter out) {
    limits.write(out.text(id).labels(labels));
  }

  public static Member read(WireReader in) {
    return new Member(
        in.text(), in.labels(), in.version() >= Versions.BASELINE ? Limits.read(in) : Limits.NONE);
  }
}
