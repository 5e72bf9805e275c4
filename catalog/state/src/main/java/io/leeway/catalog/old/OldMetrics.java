package io.leeway.catalog.old;

import io.leeway.model.metric.Metric;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The declared metrics of an old catalog, and its marks of sources outside their ranges. */
public final class OldMetrics {
  /** A source has one bit for each of these in each place of {@link #byIndex}. */
  private static final List<String> MARKS =
      List.of(
          "ABOVE",
          "BELOW",
          "WAS_ABOVE",
          "WAS_BELOW",
          "UNCHECKED_ABOVE",
          "UNCHECKED_BELOW",
          "UNHEARD_ABOVE",
          "UNHEARD_BELOW");

  private static final Metric DELETED = new Metric("__deleted", "", 0, 1, 1);
  private static final int MAX_METRICS = 256;

  private List<Metric> byIndex = new ArrayList<>();
  private final Map<String, BitSet> marksBySource = new HashMap<>();

  OldMetrics() {}

  public List<Metric> declared() {
    return byIndex.stream().filter(metric -> !metric.equals(DELETED)).toList();
  }

  /** Returns the names of a source's marks, by metric. */
  public Map<String, List<String>> marksOf(String source) {
    return marksBySource.getOrDefault(source, new BitSet()).stream()
        .boxed()
        .filter(bit -> bit / MARKS.size() < byIndex.size())
        .collect(
            Collectors.groupingBy(
                bit -> byIndex.get(bit / MARKS.size()).name(),
                Collectors.mapping(bit -> MARKS.get(bit % MARKS.size()), Collectors.toList())));
  }

  static Metric readMetric(WireReader in) {
    return new Metric(in.text(), in.text(), in.float64(), in.float64(), in.float64());
  }

  void readDeclarations(WireReader in) {
    byIndex = new ArrayList<>(in.list(OldMetrics::readMetric));
  }

  void readMarks(WireReader in) {
    marksBySource.putAll(Fields.readMap(in, WireReader::bits));
  }

  /** Reads the marks of a backup, which go by the names of their metrics. */
  BitSet readNamedMarks(WireReader in) {
    BitSet marks = new BitSet();
    Fields.readMap(in, each -> each.list(WireReader::octet))
        .forEach(
            (name, ordinals) -> {
              if (isDeclared(name)) {
                ordinals.forEach(ordinal -> marks.set(indexOf(name) * MARKS.size() + ordinal));
              }
            });
    return marks;
  }

  boolean isDeclared(String name) {
    return indexOf(name) >= 0 && !name.equals(DELETED.name());
  }

  /** Declares a metric, and marks the heard sources as unchecked on each side that is narrower. */
  boolean declare(Metric metric, List<String> heard) {
    int index = indexOf(metric.name());
    Metric old = index < 0 ? null : byIndex.get(index);
    if (metric.name().equals(DELETED.name()) || (old == null && declared().size() >= MAX_METRICS)) {
      return false;
    }
    int place = old == null ? freePlace() : index;
    byIndex.set(place, metric);
    if (old == null || metric.max() < old.max()) {
      mark(heard, place, "UNCHECKED_ABOVE", "UNHEARD_ABOVE");
    }
    if (old == null || metric.min() > old.min()) {
      mark(heard, place, "UNCHECKED_BELOW", "UNHEARD_BELOW");
    }
    return true;
  }

  private int freePlace() {
    if (!byIndex.contains(DELETED)) {
      byIndex.add(DELETED);
    }
    int place = byIndex.indexOf(DELETED);
    marksBySource
        .values()
        .forEach(marks -> marks.clear(place * MARKS.size(), (place + 1) * MARKS.size()));
    return place;
  }

  void delete(String name) {
    byIndex.replaceAll(metric -> metric.name().equals(name) ? DELETED : metric);
  }

  void changeMarks(String source, BitSet cleared, BitSet set) {
    BitSet marks = marksBySource.computeIfAbsent(source, first -> new BitSet());
    marks.andNot(cleared);
    marks.or(set);
  }

  void onEnrolment(String source, boolean wasOnRoster) {
    BitSet marks = marksBySource.remove(source);
    if (marks != null && wasOnRoster) {
      for (int place = 0; place < byIndex.size(); place++) {
        marks.andNot(bitsOf(place, "WAS_ABOVE", "WAS_BELOW"));
      }
      marksBySource.put(source, marks);
    }
  }

  private void mark(List<String> sources, int place, String... marks) {
    BitSet set = bitsOf(place, marks);
    sources.forEach(source -> changeMarks(source, new BitSet(), set));
  }

  private static BitSet bitsOf(int place, String... marks) {
    BitSet bits = new BitSet();
    Stream.of(marks).forEach(mark -> bits.set(place * MARKS.size() + MARKS.indexOf(mark)));
    return bits;
  }

  private int indexOf(String name) {
    return IntStream.range(0, byIndex.size())
        .filter(index -> byIndex.get(index).name().equals(name))
        .findFirst()
        .orElse(-1);
  }
}
