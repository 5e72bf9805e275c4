package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Subject;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The expressions that a layout's subjects ask for, and which of them each source is asked. */
public final class Columns {
  private final List<Column> columns = new ArrayList<>();
  private final Map<Long, Integer> indexById = new HashMap<>();
  private final int[] columnBySubject;

  /** By source, the columns that its agent is to evaluate. */
  private final BitSet[] orderedBySource;

  /** By source, how many those are. Every report asks, so they are kept in one array. */
  private final int[] orderedCounts;

  /**
   * Takes over the columns that an earlier version of the layout had too, since each is costly to
   * decode.
   */
  Columns(Layout layout, int sources, @Nullable Columns earlier) {
    this.columnBySubject = new int[layout.size()];
    this.orderedBySource = new BitSet[sources];
    this.orderedCounts = new int[sources];
    Arrays.setAll(orderedBySource, source -> new BitSet());
    for (int number : layout.numbers()) {
      add(number, requireNonNull(layout.subject(number)), earlier);
    }
  }

  /** Returns the expressions that a source's agent is to evaluate, the oldest first. */
  public List<EncodedExpression> orderedOf(int source) {
    return orderedBySource[source].stream()
        .mapToObj(column -> columns.get(column).encoded())
        .toList();
  }

  public int countOrderedOf(int source) {
    return orderedCounts[source];
  }

  public boolean isOrderedOf(int source, long expression) {
    Integer column = indexById.get(expression);
    return column != null && orderedBySource[source].get(column);
  }

  List<Column> all() {
    return columns;
  }

  int columnOf(int subject) {
    return columnBySubject[subject];
  }

  private void add(int number, Subject subject, @Nullable Columns earlier) {
    EncodedExpression expression = subject.question().expression();
    int column = indexById.computeIfAbsent(expression.id(), first -> columns.size());
    if (column == columns.size()) {
      Column known = earlier == null ? null : earlier.find(expression);
      columns.add(known == null ? new Column(expression) : known);
    }
    columnBySubject[number] = column;
    if (!columns.get(column).isEvaluatedByAgents()) {
      return;
    }
    for (int member = 0; member < subject.sources().size(); member++) {
      int source = subject.sources().get(member);
      if (countOrderedOf(source) < EncodedReadings.MAX_EXPRESSIONS) {
        orderedBySource[source].set(column);
        orderedCounts[source] = orderedBySource[source].cardinality();
      }
    }
  }

  private @Nullable Column find(EncodedExpression expression) {
    Integer column = indexById.get(expression.id());
    return column == null ? null : columns.get(column);
  }
}
