package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerAssembler.Part;
import io.leeway.coordinator.answer.Assessment;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.roster.GroupOwners;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Decides one alert, and keeps the past of each group of its members. */
final class AlertVerdicts {
  private final Query asked;
  private final Map<SortedMap<String, String>, AlertDeciders> byMembers = new HashMap<>(2);
  private long latestUs = Long.MIN_VALUE;

  AlertVerdicts(Query asked) {
    this.asked = asked;
  }

  /** Returns whether the past that it keeps is also that of another revision of the alert. */
  boolean servesFor(Query revision) {
    return asked.asksTheSameAs(revision);
  }

  /** Takes the catalog's rows of the alert, by their labels. */
  Answer decide(Assessment assessment, SortedMap<Labels, Page> rows, Timetable timetable) {
    Query query = assessment.standing().query();
    List<Part> parts = assessment.parts();
    followOwners(query.expression(), parts);
    Function<Part, Map<Labels, Page>> rowsOf = shareOut(query.expression(), rows, parts);
    boolean hasOverflowed = !rows.isEmpty() && rows.containsKey(Labels.of(Page.OVERFLOW));
    Answer answer =
        assessment.answer(
            part ->
                decidersOf(part)
                    .decide(
                        query,
                        part.evaluation(),
                        rowsOf.apply(part),
                        hasOverflowed,
                        assessment.instantUs(),
                        timetable));
    latestUs = Math.max(latestUs, assessment.instantUs());
    if (latestUs == assessment.instantUs() && byMembers.size() > parts.size()) {
      byMembers.keySet().retainAll(new HashSet<>(labelsOf(parts)));
    }
    return answer;
  }

  private AlertDeciders decidersOf(Part part) {
    return byMembers.computeIfAbsent(part.labels(), first -> new AlertDeciders());
  }

  /** Only members that lack a label can have series for which other members answer. */
  private void followOwners(Expression expression, List<Part> parts) {
    GroupOwners owners = null;
    for (Part part : parts) {
      if (part.labels().size() != expression.by().size()) {
        owners = owners == null ? new GroupOwners(labelsOf(parts)) : owners;
        decidersOf(part).follow(owners, part.labels());
      }
    }
  }

  /**
   * Returns each part's rows, by the labels of their series. Members with an empty label are
   * another group than those that lack it.
   */
  private static Function<Part, Map<Labels, Page>> shareOut(
      Expression expression, SortedMap<Labels, Page> rows, List<Part> parts) {
    if (rows.isEmpty()) {
      return part -> Map.of();
    } else if (hasOneGroupForEach(expression, parts)) {
      return part -> {
        Page row = rows.get(Labels.of(part.labels()));
        return row != null && row.group().equals(part.labels())
            ? Map.of(Labels.NONE, row)
            : Map.of();
      };
    }
    Map<Map<String, String>, Map<Labels, Page>> shares = new HashMap<>();
    GroupOwners owners = new GroupOwners(labelsOf(parts));
    for (Page row : rows.values()) {
      SortedMap<String, String> ofServers = owners.ownerOf(row.group());
      if (ofServers != null && !row.group().equals(Page.OVERFLOW) && row.isAGroupOf(expression)) {
        SortedMap<String, String> ofSeries = new TreeMap<>(row.group());
        ofSeries.keySet().removeAll(ofServers.keySet());
        shares.computeIfAbsent(ofServers, unused -> new TreeMap<>()).put(Labels.of(ofSeries), row);
      }
    }
    return part -> shares.getOrDefault(part.labels(), Map.of());
  }

  /** Returns whether the answer's groups are just those of the members. */
  private static boolean hasOneGroupForEach(Expression expression, List<Part> parts) {
    for (Part part : parts) {
      if (part.labels().size() != expression.by().size()) {
        return false;
      }
    }
    return expression.labelsOfSeries().isEmpty();
  }

  private static List<SortedMap<String, String>> labelsOf(List<Part> parts) {
    return parts.stream().map(Part::labels).toList();
  }
}
