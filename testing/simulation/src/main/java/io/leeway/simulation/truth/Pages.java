package io.leeway.simulation.truth;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every page that each server has had, and what the queries of series ask of them. */
public final class Pages {
  /** A page with more lines has more groups than an agent reports. */
  private static final int MOST_LINES = 400;

  /** A simulated exporter is read at least this often, unless its host sleeps. */
  private static final long TURN_US = 1_500_000;

  private final Map<String, List<NavigableMap<Long, Page>>> bySource = new HashMap<>();
  private final Map<String, SeriesQuestion> questions = new HashMap<>();
  private final Set<String> unrecorded = new HashSet<>();
  private final Set<String> labelled = new HashSet<>();

  /** For one server's pages, by the time from which each stands. Twins have one each. */
  public NavigableMap<Long, Page> open(String source) {
    NavigableMap<Long, Page> pages = new TreeMap<>();
    bySource.computeIfAbsent(source, id -> new ArrayList<>()).add(pages);
    return pages;
  }

  /** Notes that some server has series of a metric, on a page that is not recorded here. */
  public void noteSeriesOf(String metric) {
    unrecorded.add(metric);
  }

  /** Returns whether any server has had such series of any of some metrics. */
  public boolean hasUnrecordedSeriesOf(List<String> metrics) {
    return !Collections.disjoint(unrecorded, metrics);
  }

  /** Notes that some such series have labels. The truth has the values only of those without. */
  public void noteLabelledSeriesOf(String metric) {
    labelled.add(metric);
  }

  public boolean hasLabelledSeriesOf(List<String> metrics) {
    return !Collections.disjoint(labelled, metrics);
  }

  public void register(String expression, SeriesQuestion question) {
    questions.put(expression, question);
  }

  /**
   * Null for a query of a gauge that no agent had when it was put. That is read as series too, but
   * not from pages.
   */
  public @Nullable SeriesQuestion questionOf(String expression) {
    return questions.get(expression);
  }

  /** One page for each of these sources. There are several such accounts if some have twins. */
  List<List<Page>> accountsAt(List<String> sources, long instantUs) {
    List<List<Page>> accounts = List.of(List.of());
    for (String source : sources) {
      List<List<Page>> longer = new ArrayList<>();
      for (Page page : pagesAt(source, instantUs)) {
        for (List<Page> account : accounts) {
          List<Page> next = new ArrayList<>(account);
          next.add(page);
          longer.add(next);
        }
      }
      accounts = longer;
    }
    return accounts;
  }

  /** Returns the pages of each server that has had this id, by the time from which each stands. */
  public List<NavigableMap<Long, Page>> of(String source) {
    return bySource.getOrDefault(source, List.of());
  }

  /** Returns whether a server's input gave a page within the limits at every turn of some span. */
  boolean wereAllRead(String source, long fromUs, long untilUs) {
    for (NavigableMap<Long, Page> pages : of(source)) {
      long readUs = fromUs;
      for (Map.Entry<Long, Page> next : pages.subMap(fromUs, true, untilUs, true).entrySet()) {
        Page page = next.getValue();
        if (!page.readable()
            || page.lines().size() > MOST_LINES
            || next.getKey() - readUs > TURN_US) {
          return false;
        }
        readUs = next.getKey();
      }
      if (untilUs - readUs > TURN_US) {
        return false;
      }
    }
    return true;
  }

  /** Returns the page that stands at an instant, or one for each twin. */
  public List<Page> pagesAt(String source, long instantUs) {
    List<Page> standing = new ArrayList<>();
    for (NavigableMap<Long, Page> pages : of(source)) {
      Map.Entry<Long, Page> latest = pages.floorEntry(instantUs);
      if (latest != null && !latest.getValue().isEmptyAndUnreadable()) {
        standing.add(latest.getValue());
      }
    }
    return standing.isEmpty() ? List.of(new Page(source, Map.of(), List.of(), false)) : standing;
  }
}
