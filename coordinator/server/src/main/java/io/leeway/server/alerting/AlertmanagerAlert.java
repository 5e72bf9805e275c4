package io.leeway.server.alerting;

import static java.net.URLDecoder.decode;
import static java.net.URLEncoder.encode;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.catalog.state.Page;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * An alert as Alertmanager holds it. Its labels identify it, and it is active until it ends.
 *
 * @param written fills in the query's own annotations, which is put off until they are posted
 * @param link the address at which the console shows it
 */
record AlertmanagerAlert(
    Map<String, String> labels,
    PageFacts.Facts facts,
    Supplier<Map<String, String>> written,
    String link,
    Instant startsAt,
    Instant endsAt) {
  static final String NAME_LABEL = "alertname";
  static final String QUERY_LABEL = "query";

  /** This annotation has the version of the row by which a page was posted. */
  private static final String ROW = "leeway_row";

  private static final String NO_ROW = "none";

  /** This one has the labels of its group, which its own labels may have renamed. */
  private static final String GROUP = "leeway_group";

  /** Returns the same page, with the annotations that say which row it is of. */
  AlertmanagerAlert of(Page row) {
    Map<String, String> annotations = new HashMap<>(facts.annotations());
    annotations.put(ROW, row.version() == Page.UNRECORDED ? NO_ROW : Long.toString(row.version()));
    if (!row.group().isEmpty()) {
      StringJoiner group = new StringJoiner("&");
      row.group()
          .forEach((name, value) -> group.add(encode(name, UTF_8) + "=" + encode(value, UTF_8)));
      annotations.put(GROUP, group.toString());
    }
    return new AlertmanagerAlert(
        labels, new PageFacts.Facts(annotations, facts.value()), written, link, startsAt, endsAt);
  }

  /** Returns whether it was posted by a later row than an end's, or by a firing that had none. */
  boolean isLaterThan(Page end) {
    String row = facts.annotations().getOrDefault(ROW, "0");
    return !row.matches("[0-9]{1,18}") || Long.parseLong(row) > end.version();
  }

  /** Returns the labels of its group, unless an earlier release posted it. */
  Optional<SortedMap<String, String>> group() {
    SortedMap<String, String> group = new TreeMap<>();
    String text = facts.annotations().get(GROUP);
    try {
      for (String label : text == null ? new String[0] : text.split("&", -1)) {
        String[] parts = label.split("=", -1);
        group.put(decode(parts[0], UTF_8), decode(parts[1], UTF_8));
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException notOurs) {
      return Optional.empty();
    }
    return facts.annotations().containsKey(ROW) ? Optional.of(group) : Optional.empty();
  }

  Map<String, String> annotations() {
    Map<String, String> annotations = new HashMap<>(facts.annotations());
    annotations.putAll(written.get());
    return annotations;
  }

  /** Returns the same alert with its templates filled in once and for all. */
  AlertmanagerAlert filledIn() {
    Map<String, String> filled = written.get();
    return new AlertmanagerAlert(labels, facts, () -> filled, link, startsAt, endsAt);
  }

  /** Returns the id of its query, or the empty text for one of Leeway's own alerts. */
  String query() {
    return labels.getOrDefault(QUERY_LABEL, "");
  }

  AlertmanagerAlert under(Map<String, String> others) {
    return new AlertmanagerAlert(others, facts, written, link, startsAt, endsAt);
  }

  /** Alertmanager refuses an alert that ends before it starts. */
  AlertmanagerAlert endingAt(Instant end) {
    return new AlertmanagerAlert(
        labels, facts, written, link, end.isBefore(startsAt) ? end : startsAt, end);
  }
}
