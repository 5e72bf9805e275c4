package io.leeway.coordinator.allocation;

/**
 * The subjects of one zone that have the same sources. One report gives them all new centres, so
 * slack is worth less to each while the others are restless.
 */
final class ReportedGroup {
  /** Its place in the arrays of the last market that any of its buyers entered. */
  int place;

  int subjects;
  private double restlessness;

  /** Returns the total of its buyers, each as of its last plan. */
  double restlessness() {
    return restlessness;
  }

  /** Takes a buyer out of the total. */
  void withdraw(Buyer buyer) {
    restlessness = Math.max(0, restlessness - buyer.restlessness);
    buyer.restlessness = 0;
  }

  /** Adds to the total a buyer that has been withdrawn. */
  void deposit(Buyer buyer, float share) {
    buyer.restlessness = share;
    restlessness += share;
  }
}
