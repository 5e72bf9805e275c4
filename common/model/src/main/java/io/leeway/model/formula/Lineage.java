package io.leeway.model.formula;

import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.PackedLabels;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The groups of a formula's result into which one group of a term may go: those that have these
 * values of some labels.
 */
public record Lineage(List<String> names, Labels values) {
  /** Returns the one, among those with some sorted names, that includes a group of the result. */
  public static Lineage including(Labels group, List<String> names) {
    return new Lineage(names, group.only(names));
  }

  /**
   * Returns one for each use of a term that keeps any of the labels of a group of that term. With a
   * meter that has already overrun, the labels that {@code label_replace} makes are not followed.
   */
  public static Set<Lineage> of(Formula formula, int term, Labels group, WorkMeter meter) {
    Set<Lineage> all = new HashSet<>();
    if (formula instanceof Formula.Leaf leaf && leaf.term() == term) {
      all.add(including(group, leaf.labels()));
    }
    List<Formula> operands = formula.operands();
    for (int side = 0; side < operands.size(); side++) {
      for (Lineage inner : of(operands.get(side), term, group, meter)) {
        all.add(inner.through(formula, side, meter));
      }
    }
    all.removeIf(one -> one.names.isEmpty());
    return all;
  }

  private Lineage through(Formula formula, int side, WorkMeter meter) {
    if (formula instanceof Formula.Relabel relabel && decides(relabel) && !meter.hasOverrun()) {
      Labels renamed = relabel.rename(values, relabel.compile(meter), meter);
      if (renamed != null) {
        Stream<String> known = Stream.concat(names.stream(), Stream.of(relabel.target()));
        return including(renamed, known.distinct().sorted().toList());
      }
    }
    if (!(formula instanceof Formula.Unpack)) {
      return including(values, names.stream().filter(keptBy(formula, side)::keeps).toList());
    }
    SortedMap<String, String> known = new TreeMap<>(values.unpacked().toMap());
    names.forEach(name -> known.putIfAbsent(name, ""));
    known.remove(PackedLabels.NAME);
    return new Lineage(List.copyOf(known.keySet()), Labels.of(known));
  }

  /** Returns whether its labels decide the new one, whether or not the pattern matches. */
  private boolean decides(Formula.Relabel relabel) {
    List<String> given = relabel.operand().labels();
    return names.contains(relabel.source())
        && (names.contains(relabel.target())
            || !(Labels.areOpen(given) || given.contains(relabel.target())));
  }

  /** Returns the labels in which a result agrees with the group of one operand that it is of. */
  private static LabelChoice keptBy(Formula formula, int side) {
    if (formula instanceof GroupAggregate aggregate) {
      return aggregate.by();
    } else if (formula instanceof Formula.Relabel relabel) {
      return LabelChoice.allBut(List.of(relabel.target()));
    } else if (formula instanceof Join join) {
      Cardinality ofMany = side == 0 ? Cardinality.GROUP_LEFT : Cardinality.GROUP_RIGHT;
      return join.matching().cardinality() == ofMany ? LabelChoice.ALL : join.matching().on();
    } else if (formula instanceof SetOperation set && set.operator() != Operator.OR && side > 0) {
      return set.matched();
    }
    List<String> labels = formula.labels();
    return Labels.areOpen(labels) ? LabelChoice.ALL : LabelChoice.only(labels);
  }
}
