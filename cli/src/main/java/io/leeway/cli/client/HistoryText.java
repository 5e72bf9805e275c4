package io.leeway.cli.client;

import static io.leeway.cli.client.AnswerText.words;

import io.leeway.cli.Table;
import io.leeway.client.Alert;
import io.leeway.client.Answer.Status;
import io.leeway.client.Basis;
import io.leeway.client.History;
import io.leeway.client.History.Point;
import io.leeway.client.History.Summary;
import io.leeway.client.Interval;
import io.leeway.client.Transitions;
import io.leeway.client.Transitions.GroupState;
import io.leeway.client.Transitions.Transition;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** History as a person reads it. */
final class HistoryText {
  private static final int GROUPS_SHOWN = 3;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.S").withZone(ZoneId.systemDefault());

  private record Line(long atUs, String... cells) {}

  private HistoryText() {}

  /** The history, if there is one, gives one query's state at the start, and its own gaps. */
  static String ofTransitions(Transitions found, @Nullable History history) {
    List<Line> lines = new ArrayList<>();
    Map<String, Long> revisions = new HashMap<>();
    for (Transition one : found.transitions()) {
      Long before = revisions.put(one.query(), one.revision());
      String state = state(one.status(), one.actOn(), one.alert());
      String edit = before == null || before == one.revision() ? "" : revision(one.revision());
      lines.add(new Line(one.timestampUs(), one.query(), state, words(edit, why(one))));
    }
    if (history != null) {
      long firstUs = lines.isEmpty() ? Long.MAX_VALUE : lines.get(0).atUs;
      if (!found.cut() && !history.answers().isEmpty()) {
        Point first = history.answers().get(0);
        if (first.timestampUs() < firstUs && !isMixed(first)) {
          String state = state(first.status(), first.actOn(), first.alert());
          String why = words(Objects.toString(first.reason(), ""), "(already)");
          lines.add(new Line(first.timestampUs(), history.query(), state, why));
        }
      }
      history.gaps().stream()
          .filter(gap -> !found.cut() || gap.untilUs() > firstUs)
          .forEach(
              gap -> lines.add(new Line(gap.fromUs(), history.query(), "no record", until(gap))));
    } else {
      found.gaps().forEach(gap -> lines.add(new Line(gap.fromUs(), "*", "no record", until(gap))));
    }
    return table(lines, "No change was recorded in that time.", "TIME", "QUERY", "STATE", "");
  }

  static String ofValues(History history) {
    List<Line> lines = new ArrayList<>();
    Point before = null;
    for (Point point : history.answers()) {
      boolean isEdited = before != null && before.revision() != point.revision();
      String value =
          point.lo() == null || point.hi() == null
              ? "-"
              : AnswerText.interval(point.lo(), point.hi());
      String state = state(point.status(), point.actOn(), point.alert());
      String remark = words(isEdited ? revision(point.revision()) : "", remark(point));
      lines.add(new Line(point.timestampUs(), state, value, remark));
      before = point;
    }
    history.gaps().forEach(gap -> lines.add(new Line(gap.fromUs(), "no record", "-", until(gap))));
    return table(lines, "The query had no such group in that time.", "TIME", "STATE", "VALUE", "");
  }

  /** An answer that has groups has a status, but no interval of its own. */
  static boolean isOfGroups(History history) {
    return history.answers().stream().allMatch(point -> point.lo() == null)
        && history.answers().stream().anyMatch(point -> point.status() != Status.UNAVAILABLE);
  }

  private static String table(List<Line> lines, String ifEmpty, String... headings) {
    Table table = new Table(headings);
    lines.stream()
        .sorted(Comparator.comparingLong(Line::atUs))
        .forEach(line -> table.row(time(line.atUs), line.cells[0], line.cells[1], line.cells[2]));
    return table.isEmpty() ? ifEmpty : table.toString();
  }

  private static String state(Status status, @Nullable Basis actOn, @Nullable Alert alert) {
    return (alert == null ? "" : alert + ", ")
        + status
        + (status == Status.WIDENED && actOn != null ? ", usable" : "");
  }

  private static String why(Transition one) {
    String groups =
        one.groups().stream()
            .limit(GROUPS_SHOWN)
            .map(HistoryText::group)
            .collect(Collectors.joining(", "));
    int unshown = one.groupCount() - Math.min(GROUPS_SHOWN, one.groups().size());
    return words(
        Objects.toString(one.reason(), ""),
        // A coordinator that has just started records this while the others answer well.
        "catalog_unconfirmed".equals(one.reason()) ? "at " + one.coordinator() : "",
        one.missing() == 0
            ? ""
            : "(missing %s)"
                .formatted(AnswerText.missing(one.missing(), one.members(), one.missingSources())),
        one.missingZones().isEmpty() ? "" : "in " + String.join(", ", one.missingZones()),
        groups,
        unshown > 0 ? "and %d more groups".formatted(unshown) : "",
        one.skipped() > 0 ? "(after %d changes that were not kept)".formatted(one.skipped()) : "");
  }

  private static String group(GroupState group) {
    boolean isOfAlert = group.alert() != null && group.alert() != Alert.CLEAR;
    return "{%s} %s"
        .formatted(AnswerText.labels(group.labels()), isOfAlert ? group.alert() : group.status());
  }

  private static String remark(Point point) {
    Summary summary = point.summary();
    Interval usable = summary != null && summary.mixed() ? summary.usable() : null;
    Interval reported = usable == null ? point.reported() : null;
    return words(
        summary == null || summary.answers() == 1 ? "" : "%d answers".formatted(summary.answers()),
        summary != null && summary.mixed()
            ? "of which %d usable".formatted(summary.usableAnswers())
            : "",
        usable == null ? "" : AnswerText.interval(usable),
        reported == null ? "" : "reported " + AnswerText.interval(reported),
        Objects.toString(point.reason(), ""),
        point.missing() == 0
            ? ""
            : "(missing %s%d of %d)"
                .formatted(summary == null ? "" : "up to ", point.missing(), point.members()));
  }

  private static boolean isMixed(Point point) {
    return point.summary() != null && point.summary().mixed();
  }

  private static String revision(long revision) {
    return "(now revision %d)".formatted(revision);
  }

  private static String until(History.Gap gap) {
    return "until " + time(gap.untilUs());
  }

  private static String time(long unixUs) {
    return TIME.format(AnswerText.instant(unixUs));
  }
}
