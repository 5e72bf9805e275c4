package io.leeway.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.client.HedgedRequest.Attempt;
import io.leeway.client.LeewayException.Kind;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request to one coordinator after another until one serves it or time is up.
 *
 * <p>A paused coordinator accepts a connection and says nothing, so the next is tried after a short
 * wait. It may also wake up and carry out the write long afterwards, which is why every attempt at
 * a write carries the same idempotency key. Each also says which writes the client knew of when it
 * was sent, and the catalog refuses it if that would undo another. So a write that was given up
 * cannot undo a later one.
 */
final class Requests {
  /** The wait grows by this much with each round, in case the coordinators are only slow. */
  private static final long ATTEMPT_US = 1_000_000;

  /** A new question is usually answered at the next beat or the one after. */
  private static final long QUESTION_ATTEMPT_US = 7_000_000;

  /** The wait is longer by these: one each for TCP, TLS and the request. */
  private static final int ROUND_TRIPS_PER_ATTEMPT = 3;

  /** A request that waits long for each coordinator still has time for so many attempts. */
  private static final int ATTEMPTS_AT_LEAST = 3;

  /** A server or a proxy refuses a body, a URL or headers with these, before the API sees them. */
  private static final Set<Integer> TOO_LARGE = Set.of(413, 414, 431);

  private static final long PAUSE_BETWEEN_ROUNDS_US = 100_000;
  static final String SERVER_TIME_HEADER = "Leeway-Now-Us";
  private static final String SEQUENCE_HEADER = "Leeway-Sequence";
  private static final String AFTER_SEQUENCE_HEADER = "Leeway-After-Sequence";
  private static final String KEY_HEADER = "Idempotency-Key";
  private static final String PLANNED_HEADER = "Leeway-Planned";
  static final String STALE_WRITE = "stale_write";

  /** A successful reply, who gave it, and what it tells of that coordinator's clock. */
  record Reply<T>(T body, URI coordinator, ServerTime time) {}

  record Refusal(@Nullable Detail error) {
    record Detail(String code, String message, int column, boolean pending) {}
  }

  private final Transport transport;
  private final Coordinators coordinators;
  private final LocalClock clock;
  private final long timeoutUs;
  private final AtomicBoolean used = new AtomicBoolean();

  /** As of the last reply. Any earlier value is safe too, and costs a retry at most. */
  private volatile long sequence;

  /** How long the attempt took that served the last put. */
  private volatile long lastPutTookUs;

  Requests(Transport transport, Coordinators coordinators, LocalClock clock, Duration timeout) {
    this.transport = transport;
    this.coordinators = coordinators;
    this.clock = clock;
    this.timeoutUs = MICROSECONDS.convert(timeout);
  }

  <T> Reply<T> get(String path, Class<T> type) {
    return send(transport.newRequest().GET(), path, type);
  }

  /** For a read that may wait for another coordinator, so that a second is not tried as soon. */
  <T> T getPatiently(String path, Class<T> type) {
    return send(transport.newRequest().GET(), path, type, patientAttemptUs()).body();
  }

  /** Reads an answer without waiting for one that other coordinators may already have given. */
  <T> Reply<T> getUnordered(String path, Class<T> type) {
    return send(transport.newRequest().header("Last-Event-ID", "0").GET(), path, type);
  }

  /**
   * Reads a thing and writes it back changed, and begins again if it was written in between.
   *
   * @param write sends the request that it is given, with a body that follows from what was read
   */
  <S, T> T update(Supplier<S> read, BiFunction<HttpRequest.Builder, S, T> write) {
    long deadlineUs = clock.nowUs() + timeoutUs;
    while (true) {
      long seen = sequence;
      S old = read.get();
      if (seen == 0 && sequence != 0) {
        // A write that followed nothing would be stale, and would cost another token its turn.
        continue;
      }
      try {
        return write.apply(write().header(AFTER_SEQUENCE_HEADER, Long.toString(seen)), old);
      } catch (LeewayException e) {
        if (!e.code().equals(STALE_WRITE) || clock.nowUs() >= deadlineUs) {
          throw e;
        }
      }
    }
  }

  /** Returns the sequence of the last reply. */
  long sequence() {
    return sequence;
  }

  /** Starts a write that is refused if its thing, or another plan, has come after a sequence. */
  HttpRequest.Builder plannedAfter(long seen) {
    return write()
        .header(AFTER_SEQUENCE_HEADER, Long.toString(seen))
        .header(PLANNED_HEADER, "true");
  }

  <T> T put(String path, Object body, Class<T> type) {
    return put(write(), path, body, type);
  }

  /** While puts are slow each waits longer, since a second attempt would only make them slower. */
  <T> T put(HttpRequest.Builder write, String path, Object body, Class<T> type) {
    long attemptUs =
        Math.max(ATTEMPT_US, Math.min(2 * lastPutTookUs, timeoutUs / ATTEMPTS_AT_LEAST));
    Reply<T> reply = send(withJson(write, "PUT", Json.write(body)), path, type, attemptUs);
    lastPutTookUs = clock.nowUs() - reply.time().sentUs();
    return reply.body();
  }

  /** For a read that has a body, so it needs no idempotency key. */
  <T> T post(String path, Object body, Class<T> type) {
    return send(withJson(transport.newRequest(), "POST", Json.write(body)), path, type).body();
  }

  /** For a read that waits for the fleet, so that another coordinator is not tried as soon. */
  <T> Reply<T> ask(String path, Object body, Class<T> type) {
    return send(
        withJson(transport.newRequest(), "POST", Json.write(body)), path, type, patientAttemptUs());
  }

  /** Like {@link #ask}, for a read with no body. */
  <T> T getOfFleet(String path, Class<T> type) {
    return send(transport.newRequest().GET(), path, type, patientAttemptUs()).body();
  }

  /** A coordinator that hangs must leave the others time to reply. */
  private long patientAttemptUs() {
    return Math.min(QUESTION_ATTEMPT_US, timeoutUs / ATTEMPTS_AT_LEAST);
  }

  /** Reads a document that grows with the cluster, so another coordinator is not tried soon. */
  byte[] download(String path, BodyHandler<byte[]> receiver) {
    findResponsiveCoordinator();
    long attemptUs = timeoutUs / ATTEMPTS_AT_LEAST;
    return send(transport.newRequest().GET(), path, byte[].class, attemptUs, receiver).body();
  }

  /** Each attempt may take all the time that is left, since two at once would race. */
  <T> T upload(String path, BodyPublisher json, Class<T> type) {
    findResponsiveCoordinator();
    return send(write().header("Content-Type", "application/json").PUT(json), path, type, timeoutUs)
        .body();
  }

  /**
   * A short request puts the coordinators that do not reply last, before a long one waits on them.
   * Behind a load balancer, it leaves open a connection to one that replies.
   */
  private void findResponsiveCoordinator() {
    get("/v1/settings", JsonNode.class);
  }

  <T> T delete(String path, Class<T> type) {
    return delete(write(), path, type);
  }

  <T> T delete(HttpRequest.Builder write, String path, Class<T> type) {
    return send(write.DELETE(), path, type).body();
  }

  private static HttpRequest.Builder withJson(
      HttpRequest.Builder request, String method, String json) {
    return request
        .header("Content-Type", "application/json")
        .method(method, BodyPublishers.ofString(json));
  }

  private HttpRequest.Builder write() {
    return transport.newRequest().header(KEY_HEADER, UUID.randomUUID().toString());
  }

  private <T> Reply<T> send(HttpRequest.Builder request, String path, Class<T> type) {
    return send(request, path, type, ATTEMPT_US);
  }

  private <T> Reply<T> send(
      HttpRequest.Builder request, String path, Class<T> type, long attemptUs) {
    return send(request, path, type, attemptUs, BodyHandlers.ofByteArray());
  }

  private <T> Reply<T> send(
      HttpRequest.Builder request,
      String path,
      Class<T> type,
      long attemptUs,
      BodyHandler<byte[]> receiver) {
    // A client that makes one request, as a command does, has no use for measurements.
    if (used.getAndSet(true)) {
      coordinators.probeIfDue();
    }
    long deadlineUs = clock.nowUs() + timeoutUs;
    try {
      Duration waited = null;
      while (true) {
        try {
          return tryCoordinators(request, path, type, attemptUs, deadlineUs, receiver, waited);
        } catch (LeewayException refusal) {
          waited = awaitRetry(refusal, deadlineUs);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw LeewayException.unavailable("interrupted while waiting for a coordinator");
    }
  }

  /** Waits for as long as a busy cluster has asked and returns that, or throws a final refusal. */
  private Duration awaitRetry(LeewayException refusal, long deadlineUs)
      throws InterruptedException {
    Duration wait = refusal.retryAfter().orElseThrow(() -> refusal);
    long waitUs = MICROSECONDS.convert(wait);
    if (waitUs >= deadlineUs - clock.nowUs()) {
      throw refusal;
    }
    MICROSECONDS.sleep(waitUs);
    return wait;
  }

  private <T> Reply<T> tryCoordinators(
      HttpRequest.Builder request,
      String path,
      Class<T> type,
      long attemptUs,
      long deadlineUs,
      BodyHandler<byte[]> receiver,
      @Nullable Duration waited)
      throws InterruptedException {
    Map<URI, String> failures = new LinkedHashMap<>();
    LeewayException pending = null;
    int round = 0;
    try (HedgedRequest attempts = new HedgedRequest(transport.http(), clock, receiver)) {
      while (clock.nowUs() < deadlineUs) {
        round++;
        for (URI coordinator : coordinators.inOrder()) {
          if (clock.nowUs() >= deadlineUs) {
            break;
          }
          attempts.start(coordinator, addressed(request, coordinator, path));
          long pathUs = ROUND_TRIPS_PER_ATTEMPT * coordinators.roundTripUs(coordinator).orElse(0);
          long untilUs = Math.min(clock.nowUs() + round * attemptUs + pathUs, deadlineUs);
          for (Attempt ended = attempts.awaitEnd(untilUs);
              ended != null;
              ended = attempts.awaitEnd(untilUs)) {
            try {
              HttpResponse<byte[]> response = ended.exchange().get();
              response
                  .headers()
                  .firstValueAsLong(SEQUENCE_HEADER)
                  .ifPresent(told -> sequence = told);
              LeewayException unserved =
                  response.statusCode() == 503 ? refusal(503, response.body()) : null;
              if (unserved != null && unserved.isPending()) {
                // A plan has other writes to make, which a long cut must not hold up.
                if (request.build().headers().firstValue(PLANNED_HEADER).isPresent()) {
                  throw unserved;
                }
                pending = unserved;
                continue;
              }
              if (unserved == null || !unserved.code().equals(STALE_WRITE)) {
                Reply<T> reply = conclude(ended, response, type);
                attempts.onServed();
                return reply;
              }
              if (!followsLatest(request.build())) {
                throw refusal(response.statusCode(), response.body());
              }
              failures.put(ended.coordinator(), "others kept writing the same thing");
              if (ended.coordinator().equals(coordinator) && clock.nowUs() < untilUs) {
                attempts.start(coordinator, addressed(request, coordinator, path));
              }
            } catch (IOException e) {
              failures.put(ended.coordinator(), String.valueOf(e.getMessage()));
            } catch (ExecutionException e) {
              failures.put(ended.coordinator(), Transport.describe(e));
            }
          }
          // The last attempt is cut short, and that must not hide what an earlier one was told.
          failures.putIfAbsent(coordinator, "no reply in time");
          if (pending == null) {
            coordinators.failed(coordinator);
          }
        }
        MICROSECONDS.sleep(PAUSE_BETWEEN_ROUNDS_US);
      }
    }
    if (pending != null) {
      throw pending;
    }
    StringBuilder message = new StringBuilder("no coordinator could serve the request");
    failures.forEach((coordinator, why) -> message.append("\n  " + coordinator + ": " + why));
    LeewayException failure = LeewayException.unavailable(message.toString());
    // If the time ran out in the first round after a wait, the cluster's last word still stands.
    throw waited != null && round <= 1 ? failure.withRetryAfter(waited) : failure;
  }

  private HttpRequest addressed(HttpRequest.Builder request, URI coordinator, String path) {
    HttpRequest built = request.uri(coordinator.resolve(path)).build();
    return followsLatest(built)
        ? request.copy().header(AFTER_SEQUENCE_HEADER, Long.toString(sequence)).build()
        : built;
  }

  /** Whether it is a write that does not depend on what it replaces. */
  private static boolean followsLatest(HttpRequest request) {
    return request.headers().firstValue(KEY_HEADER).isPresent()
        && request.headers().firstValue(AFTER_SEQUENCE_HEADER).isEmpty();
  }

  private static <T> Reply<T> conclude(Attempt ended, HttpResponse<byte[]> response, Class<T> type)
      throws IOException {
    if (response.statusCode() / 100 == 2) {
      long serverUs =
          response
              .headers()
              .firstValueAsLong(SERVER_TIME_HEADER)
              .orElseThrow(() -> new IOException("the reply is not from a Leeway coordinator"));
      return new Reply<>(
          type == byte[].class ? type.cast(response.body()) : Json.read(response.body(), type),
          ended.coordinator(),
          new ServerTime(ended.sentUs(), serverUs));
    }
    LeewayException refusal = refusal(response.statusCode(), response.body());
    // A proxy's Retry-After is about one coordinator, and a coordinator's about the whole cluster.
    String retryAfter = response.headers().firstValue("Retry-After").orElse("");
    if (retryAfter.matches("[1-9][0-9]{0,5}")
        && response.headers().firstValue(SERVER_TIME_HEADER).isPresent()) {
      throw refusal.withRetryAfter(Duration.ofSeconds(Long.parseLong(retryAfter)));
    }
    // A 409 is final, even if it leaves open whether the write was made.
    if (refusal.kind() == Kind.UNAVAILABLE && response.statusCode() != 409) {
      throw new IOException(refusal.getMessage());
    }
    throw refusal;
  }

  /**
   * Reads an error reply. One that is not in the API's form came from something else on the way.
   */
  static LeewayException refusal(int httpStatus, byte[] body) {
    Refusal.Detail error;
    try {
      error = Json.read(body, Refusal.class).error();
    } catch (IOException e) {
      error = null;
    }
    if (error == null && TOO_LARGE.contains(httpStatus)) {
      return new LeewayException(
          Kind.BAD_REQUEST, "too_large", "HTTP " + httpStatus + ": the request is too large", 0);
    } else if (error == null) {
      return LeewayException.unavailable(
          "HTTP " + httpStatus + ", and not from a Leeway coordinator");
    }
    Kind kind =
        switch (httpStatus) {
          case 401, 403 -> Kind.DENIED;
          case 404 -> Kind.NOT_FOUND;
          case 409 -> "uncertain".equals(error.code()) ? Kind.UNAVAILABLE : Kind.CONFLICT;
          default -> httpStatus / 100 == 4 ? Kind.BAD_REQUEST : Kind.UNAVAILABLE;
        };
    LeewayException refusal =
        new LeewayException(kind, error.code(), error.message(), error.column());
    return error.pending() ? refusal.asPending() : refusal;
  }
}
