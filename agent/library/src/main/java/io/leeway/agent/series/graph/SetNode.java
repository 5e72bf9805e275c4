package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Operator;
import java.util.Arrays;
import java.util.List;

/** {@code and}, {@code unless} and {@code or}. The last has the left's series, then the right's. */
final class SetNode extends Node {
  /** Whether one side has a series in a group. An unknown series may or may not exist. */
  private enum Occupied {
    NO,
    PERHAPS,
    YES
  }

  private final Binary binary;
  private final Node left;
  private final Node right;
  private int[] leftGroups = {};
  private int[] rightGroups = {};
  private Occupied[] occupied = {};

  SetNode(Binary binary, Node left, Node right) {
    super(List.of(left, right));
    this.binary = binary;
    this.left = left;
    this.right = right;
    keepSpans();
  }

  @Override
  void bind() {
    Groups groups = new Groups(binary.matching().on());
    leftGroups = groups.assign(left.series);
    rightGroups = groups.assign(right.series);
    occupied = new Occupied[groups.count()];
    if (binary.operator() == Operator.OR) {
      Labels[] both = Arrays.copyOf(left.series, leftGroups.length + rightGroups.length);
      System.arraycopy(right.series, 0, both, leftGroups.length, rightGroups.length);
      setSeries(both);
    } else {
      setSeries(left.series);
    }
  }

  @Override
  void compute() {
    if (binary.operator() == Operator.OR) {
      markOccupied(left, leftGroups);
      values.copy(0, left.values, 0, leftGroups.length);
      values.copy(leftGroups.length, right.values, 0, rightGroups.length);
      for (int i = 0; i < rightGroups.length; i++) {
        keepIf(Occupied.NO, rightGroups[i], leftGroups.length + i);
      }
    } else {
      markOccupied(right, rightGroups);
      values.copy(0, left.values, 0, leftGroups.length);
      Occupied wanted = binary.operator() == Operator.AND ? Occupied.YES : Occupied.NO;
      for (int i = 0; i < leftGroups.length; i++) {
        keepIf(wanted, leftGroups[i], i);
      }
    }
  }

  @Override
  int[] trace(Trace trace) {
    int[] symbols = Arrays.copyOf(trace.of(left), series.length);
    int ofRight = series.length - leftGroups.length;
    System.arraycopy(trace.of(right), 0, symbols, leftGroups.length, ofRight);
    Arrays.setAll(symbols, i -> values.isPresent(i) ? symbols[i] : Trace.ABSENT);
    return symbols;
  }

  private void keepIf(Occupied wanted, int group, int index) {
    if (values.isPresent(index) && occupied[group] != wanted) {
      values.set(index, occupied[group] == Occupied.PERHAPS ? Arithmetic.UNKNOWN : null);
    }
  }

  private void markOccupied(Node side, int[] groups) {
    Arrays.fill(occupied, Occupied.NO);
    for (int i = 0; i < groups.length; i++) {
      if (side.values.isPresent(i) && occupied[groups[i]] != Occupied.YES) {
        boolean isUnknown = Arithmetic.isUnknown(side.values.get(i));
        occupied[groups[i]] = isUnknown ? Occupied.PERHAPS : Occupied.YES;
      }
    }
  }
}
