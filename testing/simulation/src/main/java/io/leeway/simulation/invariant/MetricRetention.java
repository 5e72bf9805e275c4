package io.leeway.simulation.invariant;

import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.simulation.truth.CatalogHistory;
import java.util.List;
import java.util.Map;

/** A source that has a metric goes on having it for as long as it stays enrolled. */
public final class MetricRetention {
  public void follow(CatalogHistory history) {
    RosterChange.follow(history, this::check);
  }

  private void check(RosterChange change) {
    Map<String, Member> after = RosterChange.enrolledIn(change.after());
    for (Member old : RosterChange.enrolledIn(change.before()).values()) {
      List<String> kept = after.getOrDefault(old.id(), old).metrics().names();
      for (Metric metric : change.before().metrics()) {
        if (old.metrics().names().contains(metric.name()) && !kept.contains(metric.name())) {
          throw new Violation(this, old.id() + " no longer counts for " + metric.name());
        }
      }
    }
  }
}
