package io.leeway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leeway.cli.client.StubCoordinator.Reply;
import io.leeway.cli.client.StubCoordinator.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Keeps the queries of several commands, and refuses stale writes as docs/api.md describes. */
final class StubCatalog {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String PLAN = "/v1/plan";

  final Map<String, JsonNode> queries = new ConcurrentSkipListMap<>();

  private final Map<String, Long> lastWrites = new ConcurrentHashMap<>();
  private final AtomicLong sequence = new AtomicLong();
  private final List<String> exported;

  StubCatalog(String... exported) {
    this.exported = List.of(exported);
  }

  Run apply(List<String> arguments) {
    return apply(arguments, () -> {});
  }

  Run apply(List<String> arguments, Runnable beforeEachRequest) {
    try (StubCoordinator coordinator = new StubCoordinator()) {
      coordinator.sequence = sequence::get;
      coordinator.review(
          (request, prepared) -> {
            beforeEachRequest.run();
            return replyTo(request, coordinator);
          });
      return coordinator.leeway(
          Stream.concat(Stream.of("apply"), arguments.stream()).toArray(String[]::new));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Reply replyTo(String request, StubCoordinator coordinator) {
    if (request.equals("POST /v1/ask")) {
      return ok(Map.of("answer", Map.of("groups", List.of())));
    } else if (request.equals("GET /v1/pending")) {
      return ok(Map.of("writes", List.of()));
    } else if (request.endsWith("/answer")) {
      return ok(
          Map.of(
              "query",
              "any",
              "status",
              "unavailable",
              "reason",
              "no_members",
              "expires_us",
              Long.MAX_VALUE / 2));
    } else if (request.startsWith("GET") || request.endsWith("/check")) {
      return ok(Map.of("queries", queries.values(), "data", exported, "open", Map.of()));
    }
    String path = request.substring(request.indexOf('/'));
    String id = URLDecoder.decode(path.substring(path.lastIndexOf('/') + 1), UTF_8);
    String after = coordinator.headers.getFirst("Leeway-After-Sequence");
    long latest =
        Math.max(
            lastWrites.getOrDefault(path, 0L),
            coordinator.headers.containsKey("Leeway-Planned")
                ? lastWrites.getOrDefault(PLAN, 0L)
                : 0);
    if (after != null && latest > Long.parseLong(after)) {
      return new Reply(503, "{\"error\":{\"code\":\"stale_write\",\"message\":\"stale\"}}");
    } else if (request.startsWith("DELETE")) {
      queries.remove(id);
    } else if (!path.equals(PLAN)) {
      queries.put(id, parsed(coordinator.received.getOrDefault(request, "")).put("id", id));
    }
    lastWrites.put(path, sequence.incrementAndGet());
    return ok(Map.of("sequence", sequence.get()));
  }

  private static ObjectNode parsed(String body) {
    try {
      return (ObjectNode) JSON.readTree(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Reply ok(Object body) {
    return new Reply(200, JSON.valueToTree(body).toString());
  }
}
