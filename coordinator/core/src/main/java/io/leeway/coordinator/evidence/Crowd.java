package io.leeway.coordinator.evidence;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that is kept of a zone's applicants for which neither the catalog nor a coordinator has room.
 *
 * @param values those that they have of some labels which they all have. Any other label may have
 *     any value
 */
public record Crowd(Map<String, List<String>> values) {
  /** A label with more values is no longer followed, unless the zone's pins limit them. */
  private static final int MOST_VALUES = 20;

  static Crowd of(Member member) {
    Map<String, List<String>> values = new TreeMap<>();
    member.labels().keySet().stream()
        .filter(label -> !member.label(label).isEmpty())
        .forEach(label -> values.put(label, List.of(member.label(label))));
    return new Crowd(values);
  }

  Crowd and(Crowd other, Set<String> pinned) {
    Map<String, List<String>> both = new TreeMap<>();
    values.forEach(
        (label, own) -> {
          List<String> others = other.values.get(label);
          if (others != null) {
            List<String> all = Stream.concat(own.stream(), others.stream()).distinct().toList();
            if (all.size() <= MOST_VALUES || pinned.contains(label)) {
              both.put(label, all);
            }
          }
        });
    return new Crowd(both);
  }

  boolean mayBeSelectedBy(Expression expression) {
    return expression.terms().stream()
        .anyMatch(term -> term.selector().matchers().stream().allMatch(this::mayPass));
  }

  void write(WireWriter out) {
    out.list(
        List.copyOf(values.entrySet()), (one, to) -> to.text(one.getKey()).texts(one.getValue()));
  }

  static Crowd read(WireReader in) {
    Map<String, List<String>> values = new HashMap<>();
    in.list(from -> Map.entry(from.text(), from.texts()))
        .forEach(one -> values.put(one.getKey(), one.getValue()));
    return new Crowd(values);
  }

  private boolean mayPass(Matcher matcher) {
    List<String> known = values.get(matcher.label());
    return known == null || known.stream().anyMatch(matcher::accepts);
  }
}
