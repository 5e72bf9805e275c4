package io.leeway.server.http.catalog;

import io.leeway.catalog.state.Command;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Splits a long list among commands, so that each fits an entry of the log. */
final class Batches {
  /** However long their labels are. */
  static final int SOURCES_PER_COMMAND = 100;

  static final int IDS_PER_COMMAND = 2_000;

  private Batches() {}

  /** At least one command, though it be empty. */
  static <T> List<Command> of(List<T> items, int size, Function<List<T>, Command> command) {
    return IntStream.iterate(0, from -> from == 0 || from < items.size(), from -> from + size)
        .mapToObj(from -> command.apply(items.subList(from, Math.min(items.size(), from + size))))
        .toList();
  }
}
