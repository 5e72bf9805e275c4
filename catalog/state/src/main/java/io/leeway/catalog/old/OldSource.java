package io.leeway.catalog.old;

import io.leeway.protocol.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A member of an old roster, or an entry of its inventory.
 *
 * @param hasAnyMetric whether no agent had said which metrics the source has
 * @param gauges those of its latest agent
 * @param formerGauges those that only its earlier agents had
 */
public record OldSource(
    String id,
    SortedMap<String, String> labels,
    Map<String, Double> limits,
    boolean hasAnyMetric,
    List<String> gauges,
    List<String> formerGauges,
    long salt) {
  private static final int MAX_LABELS = 24;
  private static final String RELABELLED = "~relabelled";
  private static final List<String> OTHER_STAND_INS = List.of("~duplicate", "~refused", "~full");

  static OldSource listed(String id, SortedMap<String, String> labels) {
    return new OldSource(id, labels, Map.of(), true, List.of(), List.of(), 0);
  }

  static OldSource read(WireReader in, int version) {
    String id = in.text();
    SortedMap<String, String> labels = readLabels(in);
    if (version < 5) {
      return listed(id, labels);
    }
    Map<String, Double> limits = Map.copyOf(Fields.readMap(in, WireReader::float64));
    boolean hasAnyMetric = in.flag();
    List<String> gauges = in.list(name -> name.text().intern());
    List<String> formerGauges = List.copyOf(in.texts());
    long salt = 0;
    if (version >= 6) {
      // These are the declared metrics that it had as series.
      in.texts();
      salt = in.unsigned();
    }
    return new OldSource(id, labels, limits, hasAnyMetric, gauges, formerGauges, salt);
  }

  /** The texts are interned, since a large fleet repeats a few thousand a million times. */
  static SortedMap<String, String> readLabels(WireReader in) {
    SortedMap<String, String> labels = new TreeMap<>();
    in.labels().forEach((name, value) -> labels.put(name.intern(), value.intern()));
    return labels;
  }

  /** Returns whether the id is that of a stand-in for a server that was never let in. */
  public static boolean isOfRefusedServer(String id) {
    return OTHER_STAND_INS.stream().anyMatch(id::endsWith) && id.contains("@");
  }

  /**
   * Returns the id of the source that a stand-in for refused labels replaced, or else the id
   * itself.
   */
  public static String serverOf(String id) {
    int end = id.lastIndexOf('@');
    return end > 0 && id.endsWith(RELABELLED) ? id.substring(0, end) : id;
  }

  static String relabelledId(String server, String zone) {
    return standInPrefix(server, zone) + RELABELLED;
  }

  /** Returns what stood in for it while its zone was full, which is itself if it is a stand-in. */
  OldSource inAnnexOf(String zone) {
    return isOfRefusedServer(id) || !serverOf(id).equals(id)
        ? this
        : new OldSource(
            standInPrefix(id, zone) + "~full",
            labels,
            limits,
            hasAnyMetric,
            gauges,
            formerGauges,
            0);
  }

  /** Returns how the id of each stand-in of a server begins, up to its first tilde. */
  static String standInPrefix(String server, String zone) {
    return server + "@" + zone.replace("%", "%25").replace("@", "%40").replace("~", "%7E");
  }

  /** Before version 5, {@code instance} was a label like any other. */
  String label(String name, int version) {
    boolean isId = name.equals("id") || (name.equals("instance") && version >= 5);
    return isId ? serverOf(id) : labels.getOrDefault(name, "");
  }

  /** Returns the source with the inventory's labels, and as many of the others as fit. */
  OldSource withLabels(Map<String, String> listed, SortedMap<String, String> others) {
    SortedMap<String, String> both = new TreeMap<>(listed);
    others.forEach(
        (name, value) -> {
          if (both.size() < MAX_LABELS) {
            both.putIfAbsent(name, value);
          }
        });
    return new OldSource(id, both, limits, hasAnyMetric, gauges, formerGauges, salt);
  }

  List<String> allGauges() {
    return Stream.concat(gauges.stream(), formerGauges.stream()).toList();
  }

  /** Returns the source with the declared gauges that it has lost since an earlier entry. */
  OldSource succeeding(OldSource earlier, Predicate<String> isDeclared) {
    List<String> lost =
        earlier.allGauges().stream()
            .filter(name -> isDeclared.test(name) && !gauges.contains(name))
            .sorted()
            .toList();
    return new OldSource(id, labels, limits, hasAnyMetric, gauges, lost, salt);
  }
}
