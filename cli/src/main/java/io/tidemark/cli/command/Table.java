package io.tidemark.cli.command;

import io.tidemark.api.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Rows of text whose columns are aligned. */
public final class Table {
  private static final String EMPTY_CELL = "-";

  private final List<List<String>> rows = new ArrayList<>();

  /** Creates a table with a header row, or without one if there are no {@code headers}. */
  public Table(String... headers) {
    if (headers.length > 0) {
      rows.add(List.of(headers));
    }
  }

  /** Adds a row. A null or empty cell is printed as a hyphen. */
  public Table addRow(@Nullable Object... cells) {
    List<String> row = new ArrayList<>();
    for (Object cell : cells) {
      String text = cell instanceof Enum<?> constant ? JsonObject.formatEnum(constant) : Objects.toString(cell, "");
      row.add(text.isEmpty() ? EMPTY_CELL : text);
    }
    rows.add(row);
    return this;
  }

  /** Returns the lines of the table, without a final line feed. */
  public String formatRows() {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    return rows.stream().map(row -> formatRow(row, widths)).collect(Collectors.joining("\n"));
  }

  private static String formatRow(List<String> row, int[] widths) {
    var line = new StringBuilder();
    for (int column = 0; column < row.size(); column++) {
      line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
    }
    return line.toString().stripTrailing();
  }
}
