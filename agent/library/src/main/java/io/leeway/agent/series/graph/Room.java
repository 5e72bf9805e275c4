package io.leeway.agent.series.graph;

import java.util.Collection;

/** The cells that some nodes leave for copies, which are made before anything can charge them. */
final class Room {
  private long cells;

  Room(Collection<Node> nodes, long mostCells) {
    cells = mostCells - Node.cellsOf(nodes);
  }

  boolean tryToTake(long wanted) {
    boolean fits = wanted <= cells;
    cells -= fits ? wanted : 0;
    return fits;
  }
}
