package io.leeway.link.evidence;

import io.leeway.model.reduction.Extreme;

/** The max or the min of one metric over some sources in one zone. */
public record GroupExtreme(SourceSet group, Extreme extreme) implements Comparable<GroupExtreme> {
  @Override
  public int compareTo(GroupExtreme other) {
    int order = group.compareTo(other.group);
    return order == 0 ? extreme.direction() - other.extreme.direction() : order;
  }
}
