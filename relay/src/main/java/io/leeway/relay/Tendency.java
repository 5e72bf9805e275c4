package io.leeway.relay;

/**
 * How the sums of one question in one zone tend to move. Their drift, which is their coming moves
 * added up with the later ones discounted, is taken to be a multiple of their last move plus a
 * multiple of their distance from their mean. The two multiples are fitted to all the sums together
 * by least-squares temporal differences. For a random walk both come out as zero.
 */
final class Tendency {
  /**
   * Each beat's move counts for this share of the one before, since the filter may be gone by then.
   */
  private static final double DISCOUNT = 0.75;

  /** The fit forgets in about so many samples. */
  private static final double MEMORY = 3_000;

  /** The fit starts as if so many samples had shown no tendency. */
  private static final double PRIOR = 10;

  // The equations of the fit: one for the last move, and one for the distance from the mean.
  private double moveByMove;
  private double moveByDistance;
  private double moveByNext;
  private double distanceByMove;
  private double distanceByDistance;
  private double distanceByNext;

  private double scale = 1;

  /** Returns the product of the scale factors that the question's centres have had. */
  double scale() {
    return scale;
  }

  void onScaled(double factor) {
    double product = scale * factor;
    scale = product > Float.MIN_NORMAL && product < Float.MAX_VALUE ? product : 1;
  }

  /** Takes in one sum's move and distance at two beats in a row, and the variance of its moves. */
  void learn(double move, double distance, double nextMove, double nextDistance, double variance) {
    double kept = 1 - 1 / MEMORY;
    double fallOfMove = (move - DISCOUNT * nextMove) / variance;
    double fallOfDistance = (distance - DISCOUNT * nextDistance) / variance;
    moveByMove = kept * moveByMove + move * fallOfMove;
    moveByDistance = kept * moveByDistance + move * fallOfDistance;
    moveByNext = kept * moveByNext + move * (nextMove / variance);
    distanceByMove = kept * distanceByMove + distance * fallOfMove;
    distanceByDistance = kept * distanceByDistance + distance * fallOfDistance;
    distanceByNext = kept * distanceByNext + distance * (nextMove / variance);
  }

  /** Returns the drift of a sum that has made a move, and is at a distance from its mean. */
  double driftAfter(double move, double distance) {
    double ofMoves = moveByMove + PRIOR;
    double ofDistances = distanceByDistance + PRIOR;
    double perMove = moveByNext * ofDistances - moveByDistance * distanceByNext;
    double perDistance = distanceByNext * ofMoves - distanceByMove * moveByNext;
    return (move * perMove + distance * perDistance)
        / (ofMoves * ofDistances - moveByDistance * distanceByMove);
  }
}
