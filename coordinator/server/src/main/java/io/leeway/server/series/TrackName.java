package io.leeway.server.series;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.leeway.coordinator.answer.Ranked;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * Names a part of an answer: the whole, a group, or a leader of a ranking. It holds the labels as
 * they are stored, one byte to a character, since only a read needs them spelt out. It has an
 * order, so that names chosen to collide in a hash table are still found quickly.
 */
public record TrackName(String encoded) implements Comparable<TrackName> {
  public static final TrackName WHOLE = new TrackName("");

  private record Parts(Map<String, String> group, Map<String, String> own, String source) {}

  static TrackName ofGroup(Map<String, String> labels) {
    return of(write(labels, new WireWriter().flag(false)).toBytes());
  }

  static TrackName ofLeader(Map<String, String> group, Ranked leader) {
    WireWriter out = write(group, new WireWriter().flag(true));
    return of(write(new TreeMap<>(leader.labels()), out).text(leader.source()).toBytes());
  }

  public static TrackName of(byte[] bytes) {
    return new TrackName(new String(bytes, ISO_8859_1));
  }

  public byte[] bytes() {
    return encoded.getBytes(ISO_8859_1);
  }

  public boolean isWhole() {
    return encoded.isEmpty();
  }

  boolean isLeader() {
    return !isWhole() && encoded.charAt(0) != 0;
  }

  /** Returns false for a server in a ranking of one gauge, which has only the series of ranks. */
  boolean hasSeries() {
    return !isLeader() || Series.hasTrack(parts().own, parts().source);
  }

  /** Returns the labels of its series, with the query's id among them. */
  public Map<String, String> labelsIn(String query) {
    if (isWhole()) {
      return Series.trackOf(query);
    }
    Parts parts = parts();
    return isLeader()
        ? RankSeries.trackOf(query, parts.group, parts.own, parts.source)
        : Series.trackOfGroup(query, parts.group);
  }

  /** Returns the labels that its series would have in Prometheus. */
  Map<String, String> plainLabels() {
    Map<String, String> labels = new TreeMap<>();
    if (!isWhole()) {
      Parts parts = parts();
      labels.putAll(parts.group);
      labels.putAll(hasSeries() ? parts.own : Map.of("instance", parts.source));
      labels.values().removeIf(String::isEmpty);
    }
    return labels;
  }

  @Override
  public int compareTo(TrackName other) {
    return encoded.compareTo(other.encoded);
  }

  private Parts parts() {
    WireReader in = WireReader.ofTrusted(bytes());
    return in.flag() ? new Parts(read(in), read(in), in.text()) : new Parts(read(in), Map.of(), "");
  }

  public static WireWriter write(Map<String, String> labels, WireWriter out) {
    out.unsigned(labels.size());
    labels.forEach((name, value) -> out.text(name).text(value));
    return out;
  }

  public static Map<String, String> read(WireReader in) {
    Map<String, String> labels = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      labels.put(in.text(), in.text());
    }
    return labels;
  }
}
