package io.leeway.simulation.invariant;

import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged put or delete is seen by every listing that begins after it, at any coordinator.
 * This goes by what clients sent and were told, and not by the log.
 */
public final class Durability {
  /** A put, or a delete if it has no query. Those of one id are made one at a time. */
  private static final class Write {
    final @Nullable Query query;
    @Nullable Outcome outcome;

    Write(@Nullable Query query) {
      this.query = query;
    }

    boolean isAcknowledged() {
      return outcome != null && outcome.kind() == Outcome.Kind.DONE;
    }

    boolean explains(@Nullable StandingQuery listed) {
      if (outcome != null && !isAcknowledged()) {
        return false;
      }
      return listed == null
          ? query == null
          : query != null
              && isListedAs(query, listed.query())
              && (outcome == null || outcome.revision() == listed.revision());
    }

    /** A query that the listed one's schema refuses is some other query. */
    private static boolean isListedAs(Query written, Query listed) {
      try {
        return listed.equals(written.withSchema(listed.expression().schema()));
      } catch (QuerySyntaxException e) {
        return false;
      }
    }
  }

  private final Map<String, List<Write>> writes = new HashMap<>();

  /** Notes that a put is sent, or a delete if there is no query. Returns what takes its outcome. */
  public Consumer<Outcome> onWrite(String id, @Nullable Query query) {
    Write write = new Write(query);
    writes.computeIfAbsent(id, unused -> new ArrayList<>()).add(write);
    return outcome -> write.outcome = outcome;
  }

  /** Notes that a listing is asked for. Returns what checks it. */
  public Consumer<Map<String, StandingQuery>> onListing() {
    Map<String, Integer> acknowledged = new HashMap<>();
    writes.forEach(
        (id, all) ->
            IntStream.range(0, all.size())
                .filter(i -> all.get(i).isAcknowledged())
                .forEach(i -> acknowledged.put(id, i)));
    return listing ->
        Stream.concat(writes.keySet().stream(), listing.keySet().stream())
            .forEach(id -> check(id, listing.get(id), acknowledged.get(id)));
  }

  private void check(String id, @Nullable StandingQuery listed, @Nullable Integer acknowledged) {
    if (listed == null && acknowledged == null) {
      return;
    }
    Stream<Write> possible =
        writes.getOrDefault(id, List.of()).stream().skip(acknowledged == null ? 0 : acknowledged);
    if (possible.noneMatch(write -> write.explains(listed))) {
      throw new Violation(
          this, id + " is listed as " + listed + ", which undoes an acknowledged write");
    }
  }
}
