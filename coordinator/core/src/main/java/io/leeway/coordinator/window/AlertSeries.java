package io.leeway.coordinator.window;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.alert.Firings;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Vector;
import io.leeway.model.query.Selector;
import io.leeway.model.template.Template;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Makes Prometheus's {@code ALERTS} from the catalog's pages and the stored firings. It is a fact
 * about Leeway and not about the fleet, so an alert whose verdict is unknown does not make it
 * unknown. But while a page or a wait may have begun without its row, any other series is possible.
 */
public final class AlertSeries {
  private static final String NAME = "alertname";
  private static final String STATE = "alertstate";
  private static final Range ONE = Range.exactly(1);
  private static final int STEPS_PER_LABEL = 4;

  private final Firings firings;
  private final BooleanSupplier mayRowsBeLacking;

  public AlertSeries(Firings firings, BooleanSupplier mayRowsBeLacking) {
    this.firings = firings;
    this.mayRowsBeLacking = mayRowsBeLacking;
  }

  Vector of(Selector tests, Catalog catalog, long instantUs, WorkMeter meter) {
    boolean isInDoubt = mayRowsBeLacking.getAsBoolean();
    Map<Labels, Sample> series = new HashMap<>();
    Sample others = isInDoubt ? Sample.possible(ONE) : null;
    Set<String> ids = new TreeSet<>(firings.queries());
    for (String id : ids.isEmpty() ? catalog.pages().queries() : withRows(ids, catalog)) {
      StandingQuery alert = catalog.queries().get(id);
      meter.charge(1);
      if (alert == null || !tests.accepts(NAME, nameOf(alert))) {
        continue;
      }
      for (Page page : pagesOf(id, catalog)) {
        // A page that this very instant opens is in some coordinators' catalogs sooner than
        // others'.
        boolean hasBegun = page.sinceUs() < instantUs;
        if (page.group().equals(Page.OVERFLOW)) {
          others = page.isSent() ? Sample.possible(ONE) : others;
        } else if (hasBegun && page.phase() != Page.Phase.GONE) {
          Labels labels = labelsOf(alert, page, meter);
          if (tests.accepts(labels)) {
            // A wait whose row cannot be written may have failed, or have fired.
            series.put(
                labels, isInDoubt && !page.isActive() ? Sample.possible(ONE) : Sample.certain(ONE));
          }
        }
      }
    }
    return new Vector(series, others);
  }

  private static Set<String> withRows(Set<String> ids, Catalog catalog) {
    ids.addAll(catalog.pages().queries());
    return ids;
  }

  private Collection<Page> pagesOf(String alert, Catalog catalog) {
    SortedMap<Labels, Page> rows = catalog.pages().of(alert);
    List<Page> stored = firings.pagesOf(alert);
    if (stored.isEmpty()) {
      return rows.values();
    }
    SortedMap<Labels, Page> all = new TreeMap<>(rows);
    stored.forEach(page -> all.merge(page.labels(), page, (row, own) -> row.isSent() ? row : own));
    return all.values();
  }

  private static String nameOf(StandingQuery alert) {
    return alert.metadata().labels().getOrDefault(NAME, alert.id());
  }

  private static Labels labelsOf(StandingQuery alert, Page page, WorkMeter meter) {
    SortedMap<String, String> labels = new TreeMap<>(page.serverLabels());
    labels.putAll(page.group());
    labels.values().removeIf(String::isEmpty);
    Template.Data data = new Template.Data(Map.copyOf(labels), Double.NaN, "", Map.of(), "");
    boolean hasTemplates = alert.metadata().isOfRuleFile();
    alert
        .metadata()
        .labels()
        .forEach(
            (name, text) -> {
              meter.charge(Template.hasActions(text) ? text.length() : 0);
              labels.put(name, hasTemplates ? Template.expand(text, data) : text);
            });
    labels.put(NAME, nameOf(alert));
    labels.put(STATE, page.isActive() ? "firing" : "pending");
    meter.charge((long) STEPS_PER_LABEL * labels.size());
    return Labels.of(labels);
  }
}
