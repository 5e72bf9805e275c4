package io.leeway.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Rows of text in aligned columns. A column of numbers is aligned to the right. */
public final class Table {
  private final List<List<?>> rows = new ArrayList<>();
  private boolean empty = true;

  /** With no headings, the table has no heading row. */
  public Table(String... headings) {
    if (headings.length > 0) {
      rows.add(List.of(headings));
    }
  }

  public Table row(Object... cells) {
    rows.add(List.of(cells));
    empty = false;
    return this;
  }

  /** Whether it has nothing but its headings. */
  public boolean isEmpty() {
    return empty;
  }

  @Override
  public String toString() {
    List<String> formats = new ArrayList<>();
    for (int column = 0; column < rows.get(0).size(); column++) {
      formats.add(formatOf(column));
    }
    String format = String.join("  ", formats);
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing())
        .collect(Collectors.joining(System.lineSeparator()));
  }

  private String formatOf(int column) {
    int width = 1;
    boolean numbers = false;
    for (List<?> row : rows) {
      Object cell = row.get(column);
      width = Math.max(width, cell.toString().length());
      numbers |= cell instanceof Number;
    }
    return (numbers ? "%" : "%-") + width + "s";
  }
}
