package io.leeway.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Flow;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one coordinator's {@code /v1/watch}. It is used, and calls its owner, only on
 * the watch's executor.
 *
 * <p>Until the first heartbeat neither the coordinator's time nor its health is known, so whatever
 * comes sooner is held back.
 */
final class EventStream {
  private static final int MAX_HELD_BACK = 500_000;
  private static final int HEARTBEATS_COMPARED = 6;

  interface Owner {
    void onHeartbeat(EventStream stream);

    void onEvent(EventStream stream, Event event);

    void onBroken(EventStream stream, LeewayException why);
  }

  private final URI coordinator;
  private final WatchedQueries selection;
  private final LocalClock clock;
  private final Executor executor;
  private final Owner owner;
  private final ConnectionLimiter limiter;
  private final Runnable turn;
  private final EventParser parser = new EventParser(this::handleEvent);
  private final ArrayList<Event> heldBack = new ArrayList<>();
  private final Deque<Long> uncertaintiesUs = new ArrayDeque<>();

  /** The queries that have been answered while the stream was catching up. */
  private final Set<String> answered = new HashSet<>();

  private int answeredByLastHeartbeat = -1;
  private boolean caughtUp;
  private @Nullable CompletableFuture<?> exchange;
  private Flow.@Nullable Subscription bytes;
  private @Nullable ServerTime time;
  private long openedUs;
  private long heardUs;

  private long lastHeartbeatUs;
  private boolean healthy;
  private boolean closed;

  EventStream(
      URI coordinator,
      WatchedQueries selection,
      Transport transport,
      LocalClock clock,
      Executor executor,
      Owner owner) {
    this.coordinator = coordinator;
    this.selection = selection;
    this.clock = clock;
    this.executor = executor;
    this.owner = owner;
    this.limiter = ConnectionLimiter.of(transport.http(), coordinator);
    this.turn = () -> executor.execute(() -> connect(transport));
    this.openedUs = clock.nowUs();
    this.heardUs = openedUs;
  }

  void open() {
    limiter.join(turn);
  }

  private void connect(Transport transport) {
    if (closed) {
      return;
    }
    heardUs = clock.nowUs();
    String queries = Json.write(Map.of("queries", selection.ids()));
    // No resume point is sent. It is one timestamp for the whole stream, and would hold back the
    // current answer of a query that lags the others; LatestAnswers drops what is really old.
    Supplier<HttpRequest> request =
        () ->
            transport
                .newRequest()
                .uri(coordinator.resolve("/v1/watch"))
                .header("Content-Type", "application/json")
                .header("Accept", "text/event-stream")
                .POST(new Body(HttpRequest.BodyPublishers.ofString(queries)))
                .build();
    CompletableFuture<HttpResponse<LeewayException>> sent =
        SpareThreads.send(transport.http(), request, this::readBody);
    exchange = sent;
    sent.whenCompleteAsync(
        (response, failure) ->
            breakOff(
                failure == null
                    ? response.body()
                    : LeewayException.unavailable(Transport.describe(failure))),
        executor);
  }

  void close() {
    closed = true;
    limiter.leave(turn);
    if (bytes != null) {
      bytes.cancel();
    }
    if (exchange != null) {
      exchange.cancel(true);
    }
  }

  URI coordinator() {
    return coordinator;
  }

  WatchedQueries selection() {
    return selection;
  }

  long openedUs() {
    return openedUs;
  }

  /**
   * While this stream is queued, a connection made by another counts as hearing from the
   * coordinator.
   */
  long heardUs() {
    return exchange == null ? Math.max(heardUs, clock.nowUs() - limiter.stalledUs()) : heardUs;
  }

  /** Whether this stream has delivered everything up to the other's first heartbeat. */
  boolean hasReached(EventStream other) {
    return lastHeartbeatUs >= other.time().serverUs();
  }

  /** Whether it has brought the answers that were current when it opened. */
  boolean hasCaughtUp() {
    return caughtUp || answered.size() >= selection.ids().size();
  }

  boolean healthy() {
    return healthy;
  }

  /**
   * How much later than its heartbeats say the coordinator's clock might be. It is the least of the
   * last few, because a lost packet delays some of them without making the stream any worse.
   */
  long clockUncertaintyUs() {
    return uncertaintiesUs.stream().mapToLong(Long::longValue).min().orElse(0);
  }

  /** Known by the time that the owner is handed anything. */
  ServerTime time() {
    return Objects.requireNonNull(time);
  }

  /** The body's value is the reason why the stream ended. */
  private BodySubscriber<LeewayException> readBody(HttpResponse.ResponseInfo response) {
    int status = response.statusCode();
    if (status != 200) {
      return BodySubscribers.mapping(
          BodySubscribers.ofByteArray(), body -> Requests.refusal(status, body));
    }
    return BodySubscribers.fromSubscriber(
        new Reader(), reader -> LeewayException.unavailable("the stream ended"));
  }

  private void handleBytes(List<ByteBuffer> buffers) {
    try {
      for (ByteBuffer buffer : buffers) {
        parser.feed(buffer);
      }
    } catch (IOException e) {
      breakOff(LeewayException.unavailable("unreadable stream: " + e.getMessage()));
    }
    // Taken afterwards, so that a slow listener is not mistaken for a silent coordinator.
    heardUs = clock.nowUs();
    if (!closed) {
      Objects.requireNonNull(bytes).request(1);
    }
  }

  private void handleEvent(String name, byte[] data) throws IOException {
    Event event = closed ? null : Event.read(name, data);
    if (event == null) {
      return;
    }
    if (event instanceof Event.Answered news && !hasCaughtUp()) {
      answered.add(news.answer().query());
    }
    if (event instanceof Event.Heartbeat heartbeat) {
      handleHeartbeat(heartbeat);
    } else if (time != null) {
      owner.onEvent(this, event);
    } else if (heldBack.size() < MAX_HELD_BACK) {
      heldBack.add(event);
    } else {
      throw new IOException("no heartbeat among the first " + MAX_HELD_BACK + " events");
    }
  }

  private void handleHeartbeat(Event.Heartbeat heartbeat) {
    heardUs = clock.nowUs();
    time =
        time == null
            ? new ServerTime(openedUs, heartbeat.nowUs())
            : time.having(heartbeat.nowUs(), heardUs);
    if (uncertaintiesUs.size() == HEARTBEATS_COMPARED) {
      uncertaintiesUs.removeFirst();
    }
    uncertaintiesUs.addLast(time.latestAt(heardUs) - heartbeat.nowUs());
    caughtUp |= answered.size() == answeredByLastHeartbeat;
    answeredByLastHeartbeat = answered.size();
    lastHeartbeatUs = heartbeat.nowUs();
    healthy = heartbeat.healthy();
    limiter.onHeartbeat(healthy);
    owner.onHeartbeat(this);
    if (!closed) {
      heldBack.forEach(event -> owner.onEvent(this, event));
    }
    heldBack.clear();
    heldBack.trimToSize();
  }

  private void breakOff(LeewayException why) {
    if (!closed) {
      close();
      owner.onBroken(this, why);
    }
  }

  /**
   * The body is asked for once the connection is made, and the coordinator reads its clock only
   * after it has come. So a slow handshake adds nothing to the uncertainty about that clock.
   */
  private final class Body implements HttpRequest.BodyPublisher {
    private final HttpRequest.BodyPublisher content;

    Body(HttpRequest.BodyPublisher content) {
      this.content = content;
    }

    @Override
    public long contentLength() {
      return content.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
      long nowUs = clock.nowUs();
      limiter.pass(turn);
      executor.execute(
          () -> {
            openedUs = nowUs;
            heardUs = nowUs;
          });
      content.subscribe(subscriber);
    }
  }

  /** Carries bytes from the socket's thread to the executor, one batch at a time. */
  private final class Reader implements Flow.Subscriber<List<ByteBuffer>> {
    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      executor.execute(
          () -> {
            bytes = subscription;
            if (closed) {
              subscription.cancel();
            } else {
              subscription.request(1);
            }
          });
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
      executor.execute(() -> handleBytes(buffers));
    }

    @Override
    public void onError(Throwable failure) {
      executor.execute(() -> breakOff(LeewayException.unavailable(Transport.describe(failure))));
    }

    @Override
    public void onComplete() {
      // The exchange completes too, and that is where the end is noticed.
    }
  }
}
