package io.leeway.protocol.profile;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * The values that one label has among the series of each of some metrics.
 *
 * @param label its name, or {@link #EVERY_LABEL}
 * @param values in order, with the empty text if some series lack the label. There are none if the
 *     values are not listed, and so may be any
 */
public record LabelValues(String label, List<String> values, NameList metrics) {
  /** Stands for all the labels of metrics whose series the agent has not kept. */
  public static final String EVERY_LABEL = "";

  /** A label with more values than this would change its server's profile too often. */
  public static final int MAX_VALUES = 16;

  /** Servers whose profiles differ still share most of these, so a process keeps one of each. */
  private static final Map<LabelValues, WeakReference<LabelValues>> COPIES = new WeakHashMap<>();

  public static LabelValues of(String label, Collection<String> values, NameList metrics) {
    LabelValues made = new LabelValues(label, values.stream().sorted().toList(), metrics);
    synchronized (COPIES) {
      WeakReference<LabelValues> reference = COPIES.get(made);
      LabelValues copy = reference == null ? null : reference.get();
      if (copy == null) {
        COPIES.put(made, new WeakReference<>(made));
      }
      return copy == null ? made : copy;
    }
  }

  /** Joins the values of each label that the same metrics have in both lists. */
  static List<LabelValues> union(List<LabelValues> some, List<LabelValues> others) {
    Map<Map.Entry<String, NameList>, LabelValues> joined = new LinkedHashMap<>();
    Stream.concat(some.stream(), others.stream())
        .forEach(one -> joined.merge(Map.entry(one.label, one.metrics), one, LabelValues::union));
    return List.copyOf(joined.values());
  }

  boolean lacksValuesOf(LabelValues other) {
    return label.equals(other.label)
        && !values.containsAll(other.values)
        && metrics.sharesAnyWith(other.metrics);
  }

  /** Returns whether some lists allow each of its metrics all its values. */
  boolean isAllowedBy(List<LabelValues> lists) {
    return lists.stream()
        .filter(other -> other.label.equals(label) || other.label.equals(EVERY_LABEL))
        .filter(
            other ->
                other.values.isEmpty() || (!values.isEmpty() && other.values.containsAll(values)))
        .map(LabelValues::metrics)
        .reduce(metrics, NameList::without)
        .isEmpty();
  }

  /** Returns that those of its metrics which a job has without its label have the empty value. */
  LabelValues whereAbsentFrom(NameList names, List<LabelValues> lists) {
    NameList lacking =
        lists.stream()
            .filter(other -> other.label.equals(label))
            .map(LabelValues::metrics)
            .reduce(metrics.without(metrics.without(names)), NameList::without);
    return new LabelValues(label, List.of(""), lacking);
  }

  private LabelValues union(LabelValues other) {
    List<String> all = Stream.concat(values.stream(), other.values.stream()).distinct().toList();
    boolean areListed = !values.isEmpty() && !other.values.isEmpty() && all.size() <= MAX_VALUES;
    return of(label, areListed ? all : List.of(), metrics);
  }

  /** Returns about how many bytes it takes when it is written. */
  public int bytes() {
    return label.length() + values.stream().mapToInt(String::length).sum() + metrics.bytes();
  }

  void write(WireWriter out) {
    out.text(label).texts(values).shared(metrics, NameList::write);
  }

  static LabelValues read(WireReader in) {
    return of(
        in.text(),
        in.list(MAX_VALUES, WireReader::text),
        in.shared(NameList.class, NameList::read));
  }
}
