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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The expressions that a layout's subjects ask for, and which of them each source is asked. Older
 * subjects come first, but those of {@linkplain Column#isCorrected corrected} queries have only the
 * room that is left, since they were admitted without these expressions.
 */
public final class Columns {
  /** A member of a gauge's subject is also in a filter, which follows it between beats. */
  private static final int BYTES_PER_MEMBER_OF_A_GAUGE = 16;

  private final List<Column> columns = new ArrayList<>();
  private final Map<Long, Integer> indexById = new HashMap<>();
  private final int[] columnBySubject;

  /** By an expression's id, the token of the oldest subject that needs it. */
  private final Map<Long, Integer> tokenById = new HashMap<>();

  /** By source, the columns that its agent is to evaluate. */
  private final BitSet[] orderedBySource;

  /** By source, how many those are. Every report asks, so they are kept in one array. */
  private final int[] orderedCounts;

  private long memberBytes;

  /**
   * Takes over the columns that an earlier version of the layout had too, since each is costly to
   * decode.
   */
  Columns(Layout layout, int sources, @Nullable Columns earlier) {
    this.columnBySubject = new int[layout.size()];
    this.orderedBySource = new BitSet[sources];
    this.orderedCounts = new int[sources];
    Arrays.setAll(orderedBySource, source -> new BitSet());
    Map<Integer, BitSet> correctedBySource = new TreeMap<>();
    for (int number : layout.numbers()) {
      Subject subject = requireNonNull(layout.subject(number));
      int index = indexOf(subject.question().expression(), earlier);
      columnBySubject[number] = index;
      Column column = columns.get(index);
      tokenById.putIfAbsent(column.encoded().id(), layout.token(number));
      memberBytes +=
          (long) subject.sources().size()
              * (column.isEvaluatedByAgents() ? Integer.BYTES : BYTES_PER_MEMBER_OF_A_GAUGE);
      for (int at = 0; column.isEvaluatedByAgents() && at < subject.sources().size(); at++) {
        int source = subject.sources().get(at);
        if (column.isCorrected()) {
          correctedBySource.computeIfAbsent(source, first -> new BitSet()).set(index);
        } else {
          order(source, index);
        }
      }
    }
    correctedBySource.forEach((source, corrected) -> orderCorrected(source, corrected, earlier));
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

  /** Returns the number of the token that an expression is charged to. */
  public int tokenOf(long expression) {
    return tokenById.getOrDefault(expression, 0);
  }

  /** Returns about how much of the heap the members of the layout's subjects take. */
  public long memberBytes() {
    return memberBytes;
  }

  List<Column> all() {
    return columns;
  }

  int columnOf(int subject) {
    return columnBySubject[subject];
  }

  /** Returns the column of another's {@linkplain Screens screen}, if any source is asked for it. */
  @Nullable Column screenOf(Column column) {
    EncodedExpression screen = column.screen();
    return screen == null ? null : find(screen);
  }

  /** A source that has no room for them all first gets the screens that several of them share. */
  private void orderCorrected(int source, BitSet corrected, @Nullable Columns earlier) {
    if (countOrderedOf(source) + corrected.cardinality() > EncodedReadings.MAX_EXPRESSIONS) {
      Set<EncodedExpression> seen = new HashSet<>();
      for (int index : corrected.stream().toArray()) {
        EncodedExpression screen = columns.get(index).screen();
        if (screen != null && !seen.add(screen)) {
          tokenById.putIfAbsent(screen.id(), tokenOf(columns.get(index).encoded().id()));
          order(source, indexOf(screen, earlier));
        }
      }
      // Those that no screen stands for can be answered in no other way.
      corrected.stream()
          .filter(index -> !isScreenedFor(source, columns.get(index)))
          .forEach(index -> order(source, index));
    }
    corrected.stream().forEach(index -> order(source, index));
  }

  private boolean isScreenedFor(int source, Column column) {
    EncodedExpression screen = column.screen();
    return screen != null && isOrderedOf(source, screen.id());
  }

  private void order(int source, int column) {
    if (countOrderedOf(source) < EncodedReadings.MAX_EXPRESSIONS
        && !orderedBySource[source].get(column)) {
      orderedBySource[source].set(column);
      orderedCounts[source]++;
    }
  }

  private int indexOf(EncodedExpression expression, @Nullable Columns earlier) {
    int column = indexById.computeIfAbsent(expression.id(), first -> columns.size());
    if (column == columns.size()) {
      Column known = earlier == null ? null : earlier.find(expression);
      columns.add(known == null ? new Column(expression) : known);
    }
    return column;
  }

  private @Nullable Column find(EncodedExpression expression) {
    Integer column = indexById.get(expression.id());
    return column == null ? null : columns.get(column);
  }
}
