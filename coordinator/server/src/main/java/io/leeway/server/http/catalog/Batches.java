package io.leeway.server.http.catalog;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.Command;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Splits a long list among commands, so that each fits an entry of the log. */
final class Batches {
  static final int SOURCES_PER_COMMAND = 100;

  static final int IDS_PER_COMMAND = 2_000;

  /** Leaves room for the rest of an entry. */
  private static final int MAX_BYTES = CatalogLog.MAX_ENTRY_BYTES / 2;

  private Batches() {}

  /** At least one command, though it be empty. */
  static <T> List<Command> of(List<T> items, int size, Function<List<T>, Command> command) {
    return IntStream.iterate(0, from -> from == 0 || from < items.size(), from -> from + size)
        .mapToObj(from -> items.subList(from, Math.min(items.size(), from + size)))
        .flatMap(some -> halvedToFit(some, command))
        .toList();
  }

  private static <T> Stream<Command> halvedToFit(
      List<T> items, Function<List<T>, Command> command) {
    Command whole = command.apply(items);
    WireWriter out = new WireWriter();
    whole.write(out);
    if (items.size() < 2 || out.toBytes().length <= MAX_BYTES) {
      return Stream.of(whole);
    }
    int half = items.size() / 2;
    return Stream.of(items.subList(0, half), items.subList(half, items.size()))
        .flatMap(some -> halvedToFit(some, command));
  }
}
