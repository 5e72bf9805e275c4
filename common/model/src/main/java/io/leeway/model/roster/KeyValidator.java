package io.leeway.model.roster;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Schema;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the keys of one server expression are such as their servers could have made. A relay
 * checks each agent's keys, and a coordinator each relay's, so neither speaks for other servers.
 *
 * <p>A server's own labels win over those of its series. So a key cannot give one of them another
 * value, unless the expression itself replaces that label.
 */
public final class KeyValidator {
  /** The labels whose values make up a key; null if a key has names and values in turn. */
  private final @Nullable List<String> by;

  private final Set<String> replaced = new HashSet<>();

  public KeyValidator(ServerExpression expression) {
    this.by = expression instanceof Aggregation root ? labelsOf(root.by()) : List.of();
    for (ServerExpression part : expression.parts()) {
      if (part instanceof LabelReplace replace) {
        replaced.add(replace.target());
      }
    }
  }

  /** Returns whether a server could have reported a key. */
  public boolean accepts(Key key, Member server) {
    return isKeyOf(server, key.values());
  }

  /** Equal validators accept the same keys. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyValidator that
        && Objects.equals(by, that.by)
        && replaced.equals(that.replaced);
  }

  @Override
  public int hashCode() {
    return Objects.hash(by, replaced);
  }

  /** Whether the values of these sources of a zone could have been combined into the summary. */
  public boolean accepts(
      KeyedSummary summary, Combination combination, Zone zone, Positions sources) {
    if (combination.keepsServersApart()) {
      return summary.listed().stream()
          .allMatch(value -> isKeyOfOne(zone, sources, value.key().values()));
    }
    // The keys of a distribution are its bins, which name nobody.
    return combination == Combination.DISTRIBUTION
        || (by != null && areGroupsOf(zone, sources, by, summary.listed()));
  }

  /** Checks a key that begins with its server's id. */
  private boolean isKeyOfOne(Zone zone, Positions sources, List<String> key) {
    int position = key.isEmpty() ? -1 : zone.positionOf(key.get(0));
    return sources.contains(position) && isKeyOf(zone.member(position), key.subList(1, key.size()));
  }

  /** A key that is listed only to say that no server has it may have any values. */
  private boolean areGroupsOf(
      Zone zone, Positions sources, List<String> labels, List<KeyedValue> values) {
    if (labels.isEmpty() && values.size() == 1) {
      return values.get(0).key().equals(Key.NONE);
    }
    List<Predicate<String>> allowed =
        labels.stream().map(label -> valuesOf(label, zone, sources)).toList();
    for (KeyedValue value : values) {
      List<String> key = value.key().values();
      if (key.size() != labels.size()) {
        return false;
      }
      for (int index = 0; index < key.size() && value.possibly() > 0; index++) {
        if (!allowed.get(index).test(key.get(index))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Tests for the values that a label can have on at least one of these sources. */
  private Predicate<String> valuesOf(String label, Zone zone, Positions sources) {
    Set<String> values = new HashSet<>(Set.of(""));
    for (int index = 0; index < sources.size(); index++) {
      String fixed = fixedValue(label, zone.member(sources.get(index)));
      if (fixed.isEmpty()) {
        return any -> true;
      }
      values.add(fixed);
    }
    return values::contains;
  }

  private boolean isKeyOf(Member server, List<String> key) {
    if (by == null) {
      return areLabelsOf(server, key);
    }
    boolean valid = key.size() == by.size();
    for (int index = 0; valid && index < key.size(); index++) {
      valid = mayHave(server, by.get(index), key.get(index));
    }
    return valid;
  }

  /** Names must rise and values must not be empty, or two keys could stand for one series. */
  private boolean areLabelsOf(Member server, List<String> pairs) {
    boolean valid = pairs.size() % 2 == 0;
    for (int index = 0; valid && index < pairs.size(); index += 2) {
      String name = pairs.get(index);
      String value = pairs.get(index + 1);
      boolean rises = index == 0 || pairs.get(index - 2).compareTo(name) < 0;
      valid = rises && !value.isEmpty() && mayHave(server, name, value);
    }
    return valid;
  }

  /** An aggregation within the server can have removed any label. */
  private boolean mayHave(Member server, String label, String value) {
    String fixed = fixedValue(label, server);
    return fixed.isEmpty() || value.isEmpty() || fixed.equals(value);
  }

  /** The value that the server gives to a label of all its series, or empty if it gives none. */
  private String fixedValue(String label, Member server) {
    if (replaced.contains(label)) {
      return "";
    }
    return label.equals(Schema.INSTANCE) ? server.id() : server.labels().getOrDefault(label, "");
  }

  private static @Nullable List<String> labelsOf(LabelChoice choice) {
    return choice.mode() == LabelChoice.Mode.ONLY ? choice.labels() : null;
  }
}
