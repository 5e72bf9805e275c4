package io.leeway.model.roster;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Question;
import io.leeway.model.query.Schema;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.PackedLabels;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Ceilings;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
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

  private final Set<String> replaced;

  public KeyValidator(ServerExpression expression) {
    this.by = expression instanceof Aggregation root ? labelsOf(root.by()) : List.of();
    Set<String> targets = new HashSet<>();
    for (ServerExpression part : expression.parts()) {
      if (part instanceof LabelReplace replace) {
        targets.add(replace.target());
      } else if (part instanceof LabelJoin join) {
        targets.add(join.target());
      }
    }
    this.replaced = Set.copyOf(targets);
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

  /**
   * Returns whether the keys of a question can be judged by their {@linkplain #haveRightSize sizes}
   * alone, whichever of a zone's sources it is asked of.
   */
  public boolean goesBySizeAlone(Question question, Zone zone) {
    boolean does = by != null && !question.combination().keepsServersApart();
    for (int index = 0; by != null && does && index < by.size(); index++) {
      does = !by.get(index).equals(PackedLabels.NAME) && !mayBeFixed(by.get(index), zone);
    }
    return does;
  }

  /** Returns whether a row's keys, and those of its ceilings, have the sizes of groups' keys. */
  public boolean haveRightSize(Rows rows, Ceilings ceilings, int row, Question question) {
    boolean mayHaveEdges = question.histogramQuantile() != null;
    return by != null
        && rows.areKeysOfSize(row, by.size(), mayHaveEdges)
        && ceilings.areKeysOfSize(rows.keys(), row, by.size(), mayHaveEdges);
  }

  private static boolean mayBeFixed(String label, Zone zone) {
    return zone.labelNames().contains(label) || label.equals(Schema.INSTANCE);
  }

  /** Whether the values of these sources of a zone could have been combined into a row. */
  public boolean accepts(Rows rows, int row, Question question, Zone zone, Positions sources) {
    // The keys of a distribution are its bins, which name nobody.
    if (question.combination() == Combination.DISTRIBUTION) {
      return true;
    }
    boolean mayHaveEdges = question.histogramQuantile() != null;
    if (!question.combination().keepsServersApart()) {
      return by != null
          && rows.areKeysOfSize(row, by.size(), mayHaveEdges)
          && areGroupsOf(zone, sources, by, rows, row);
    }
    for (int cell = rows.start(row); cell < rows.end(row); cell++) {
      Key key = rows.keyOf(cell);
      if (!isKeyOfOne(zone, sources, key.values()) || (key.edges() > 0 && !mayHaveEdges)) {
        return false;
      }
    }
    return true;
  }

  /** Checks a key that begins with its server's id. */
  private boolean isKeyOfOne(Zone zone, Positions sources, List<String> key) {
    int position = key.isEmpty() ? -1 : zone.positionOf(key.get(0));
    return sources.contains(position) && isKeyOf(zone.member(position), key.subList(1, key.size()));
  }

  /** A key that is listed only to say that no server has it may have any values. */
  private boolean areGroupsOf(
      Zone zone, Positions sources, List<String> labels, Rows rows, int row) {
    for (int index = 0; index < labels.size(); index++) {
      Predicate<String> allowed = testOf(labels.get(index), zone, sources);
      for (int cell = rows.start(row); allowed != null && cell < rows.end(row); cell++) {
        if (rows.possibly(cell) > 0 && !allowed.test(rows.keyOf(cell).values().get(index))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns a test of the values that a label can have on these sources, or null if any will do.
   */
  private @Nullable Predicate<String> testOf(String label, Zone zone, Positions sources) {
    if (!label.equals(PackedLabels.NAME)) {
      Set<String> values = valuesOf(label, zone, sources);
      return values == null ? null : values::contains;
    }
    Map<String, Optional<Set<String>>> allowed = new HashMap<>();
    BiPredicate<String, String> mayHave =
        (name, value) ->
            allowed
                .computeIfAbsent(name, first -> Optional.ofNullable(valuesOf(name, zone, sources)))
                .map(values -> values.contains(value))
                .orElse(true);
    return packed -> areLabels(PackedLabels.unpack(packed), mayHave);
  }

  /** Returns the values that a label can have on these sources, or null if it can have any. */
  private @Nullable Set<String> valuesOf(String label, Zone zone, Positions sources) {
    if (!mayBeFixed(label, zone)) {
      return null;
    }
    Set<String> values = new HashSet<>(Set.of(""));
    for (int index = 0; index < sources.size(); index++) {
      String fixed = fixedValue(label, zone.member(sources.get(index)));
      if (fixed.isEmpty()) {
        return null;
      }
      values.add(fixed);
    }
    return values;
  }

  private boolean isKeyOf(Member server, List<String> key) {
    if (by == null) {
      return areLabelsOf(server, key);
    }
    boolean valid = key.size() == by.size();
    for (int index = 0; valid && index < key.size(); index++) {
      valid =
          by.get(index).equals(PackedLabels.NAME)
              ? areLabelsOf(server, PackedLabels.unpack(key.get(index)))
              : mayHave(server, by.get(index), key.get(index));
    }
    return valid;
  }

  private boolean areLabelsOf(Member server, @Nullable List<String> pairs) {
    return areLabels(pairs, (name, value) -> mayHave(server, name, value));
  }

  /** Names must rise and values must not be empty, or two keys could stand for one series. */
  private static boolean areLabels(
      @Nullable List<String> pairs, BiPredicate<String, String> mayHave) {
    if (pairs == null) {
      return false;
    }
    boolean valid = pairs.size() % 2 == 0;
    for (int index = 0; valid && index < pairs.size(); index += 2) {
      String name = pairs.get(index);
      String value = pairs.get(index + 1);
      boolean rises = index == 0 || pairs.get(index - 2).compareTo(name) < 0;
      valid = rises && !value.isEmpty() && mayHave.test(name, value);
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
