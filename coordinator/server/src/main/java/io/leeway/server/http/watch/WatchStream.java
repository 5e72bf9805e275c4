package io.leeway.server.http.watch;

import io.leeway.server.http.request.ApiClock;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One client's stream of events.
 *
 * <p>Bytes that have been handed to a socket cannot be taken back, so only one piece at a time is.
 * All else waits here, where a newer answer replaces an older one and an expired one is dropped.
 */
final class WatchStream {
  static final int PIECE_BYTES = 64 << 10;

  /** Beyond this the oldest go. An answer's peak still tells of the worst spike. */
  static final int MAX_NOTICES = 256;

  /** A client that is this far behind is sent no more estimates until it catches up. */
  private static final int MAX_QUERIES_WITH_ESTIMATES = 8_192;

  /** More than the catalog holds, so only a long run of deletions can reach it. */
  private static final int MAX_QUERIES_WAITING = 250_000;

  /** Where a stream's bytes go. */
  interface Socket {
    /** If it has no turn, the stream tries again at the next heartbeat. */
    boolean hasTurn();

    /** Completes when the operating system has taken all of them. */
    Future<Void> write(Buffer bytes);

    void close();
  }

  private final Socket socket;
  private final ApiClock clock;
  private final long afterUs;
  private final Map<String, Event> newestByQuery = new LinkedHashMap<>();
  private final Deque<Event> notices = new ArrayDeque<>();

  /** By query, and by the labels of the group. */
  private final Map<String, Map<Map<String, String>, Event>> newestEstimates =
      new LinkedHashMap<>();

  private @Nullable Event heartbeat;
  private long greatestSentUs;
  private long writtenAtUs = Long.MIN_VALUE;
  private boolean writing;
  private boolean closed;

  /**
   * Nothing is written until it is flushed.
   *
   * @param afterUs no answer with an earlier timestamp is sent
   */
  WatchStream(Socket socket, ApiClock clock, long afterUs) {
    this.socket = socket;
    this.clock = clock;
    this.afterUs = afterUs;
    this.greatestSentUs = afterUs;
  }

  /** Offers a query's answer, or the news of its deletion. */
  void offerState(String query, Event event) {
    boolean tooOld = event.timestampUs() != Event.UNORDERED && event.timestampUs() < afterUs;
    if (!closed && !tooOld) {
      newestByQuery.put(query, event);
      newestEstimates.remove(query);
    }
    if (newestByQuery.size() > MAX_QUERIES_WAITING) {
      close();
    }
  }

  void offerNotice(Event notice) {
    if (notices.size() == MAX_NOTICES) {
      notices.remove();
    }
    notices.add(notice);
  }

  /** Estimates wait behind answers, so a slow client's answers are not held up by them. */
  void offerEstimate(String query, Map<String, String> labels, Event estimate) {
    if (!closed
        && (newestEstimates.size() < MAX_QUERIES_WITH_ESTIMATES
            || newestEstimates.containsKey(query))) {
      newestEstimates.computeIfAbsent(query, none -> new LinkedHashMap<>(2)).put(labels, estimate);
    }
  }

  void offerHeartbeat(Event newest) {
    heartbeat = newest;
  }

  /** Writes what was offered, as fast as the socket takes it. */
  void flush() {
    while (!writing && !closed && hasNews() && socket.hasTurn()) {
      Buffer piece = nextPiece();
      if (piece.length() == 0) {
        return;
      }
      writtenAtUs = clock.nowUs();
      Future<Void> written = socket.write(piece);
      if (!written.succeeded()) {
        writing = true;
        written.onComplete(done -> resume(), failure -> close());
      }
    }
  }

  long writtenAtUs() {
    return writtenAtUs;
  }

  void close() {
    if (!closed) {
      closed = true;
      newestByQuery.clear();
      socket.close();
    }
  }

  private void resume() {
    writing = false;
    flush();
  }

  private boolean hasNews() {
    return heartbeat != null
        || !notices.isEmpty()
        || !newestByQuery.isEmpty()
        || !newestEstimates.isEmpty();
  }

  private Buffer nextPiece() {
    Buffer piece = Buffer.buffer();
    if (heartbeat != null) {
      piece.appendBytes(heartbeat.bytes());
      heartbeat = null;
    }
    moveInto(piece, notices.iterator());
    moveInto(piece, newestByQuery.values().iterator());
    newestEstimates.values().forEach(byGroup -> moveInto(piece, byGroup.values().iterator()));
    newestEstimates.values().removeIf(Map::isEmpty);
    return piece;
  }

  private void moveInto(Buffer piece, Iterator<Event> waiting) {
    long nowUs = clock.nowUs();
    while (waiting.hasNext() && piece.length() < PIECE_BYTES) {
      Event event = waiting.next();
      waiting.remove();
      if (nowUs < event.expiresUs()) {
        if (event.timestampUs() > greatestSentUs) {
          greatestSentUs = event.timestampUs();
          piece.appendString("id: " + greatestSentUs + "\n");
        }
        piece.appendBytes(event.bytes());
      }
    }
  }
}
