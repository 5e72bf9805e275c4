package io.leeway.simulation.invariant;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Alert;
import io.leeway.simulation.truth.Truth;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * While its query stays the same, a page ends only after it has been closing for the whole of its
 * {@code keep_firing_for}.
 */
public final class KeptPages {
  private final Truth truth;
  private IdentityHashMap<StandingQuery, List<Page>> active = new IdentityHashMap<>();

  public KeptPages(Truth truth) {
    this.truth = truth;
  }

  /** Compares the catalog's pages with those before the command that it has just applied. */
  public void onCommitted(Command command) {
    Catalog catalog = truth.catalogHistory().catalog();
    IdentityHashMap<StandingQuery, List<Page>> before = active;
    active = new IdentityHashMap<>();
    for (StandingQuery query : catalog.queries().values()) {
      Alert alert = query.query().alert();
      if (alert == null) {
        continue;
      }
      active.put(
          query, catalog.pages().of(query.id()).values().stream().filter(Page::isActive).toList());
      for (Page page : before.getOrDefault(query, List.of())) {
        boolean mayEnd =
            page.phase() == Page.Phase.CLOSING && page.atUs() + alert.keepUs() <= truth.nowUs();
        if (!mayEnd && !catalog.pages().rowOf(query.id(), page.group()).isActive()) {
          throw new Violation(this, command + " has ended " + page + " of " + query.query());
        }
      }
    }
  }
}
