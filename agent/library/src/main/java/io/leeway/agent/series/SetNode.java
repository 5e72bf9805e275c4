package io.leeway.agent.series;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Operator;
import java.util.Arrays;
import java.util.List;

/** {@code and}, {@code unless} and {@code or}. The last has the left's series, then the right's. */
final class SetNode extends Node {
  private final Binary binary;
  private final Node left;
  private final Node right;
  private int[] leftGroups = {};
  private int[] rightGroups = {};
  private boolean[] occupied = {};

  SetNode(Binary binary, Node left, Node right) {
    super(List.of(left, right));
    this.binary = binary;
    this.left = left;
    this.right = right;
  }

  @Override
  void bind() {
    Groups groups = new Groups(binary.matching().on());
    leftGroups = groups.assign(left.series);
    rightGroups = groups.assign(right.series);
    occupied = new boolean[groups.count()];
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
      System.arraycopy(left.values, 0, values, 0, leftGroups.length);
      for (int i = 0; i < rightGroups.length; i++) {
        values[leftGroups.length + i] = occupied[rightGroups[i]] ? Values.ABSENT : right.values[i];
      }
    } else {
      markOccupied(right, rightGroups);
      for (int i = 0; i < leftGroups.length; i++) {
        boolean kept = occupied[leftGroups[i]] == (binary.operator() == Operator.AND);
        values[i] = kept ? left.values[i] : Values.ABSENT;
      }
    }
  }

  private void markOccupied(Node side, int[] groups) {
    Arrays.fill(occupied, false);
    for (int i = 0; i < groups.length; i++) {
      occupied[groups[i]] |= Values.isPresent(side.values[i]);
    }
  }
}
