package io.leeway.server.http.watch;

import static io.leeway.server.http.watch.Answers.bounded;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.server.http.gateway.AnswerFeed;
import io.leeway.server.http.request.ApiClock;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchStreamsTest {
  private static final Pattern ANSWER =
      Pattern.compile("query\":\"(\\w+)\".*timestamp_us\":(\\d+)");

  private final ManualClock time = new ManualClock();
  private final ApiClock clock = new ApiClock(time);
  private long sharedTurns = Long.MAX_VALUE;
  private final WatchStreams streams = new WatchStreams(Runnable::run);

  @Test
  void writesABatchOnceWithOnlyWhatIsWatched() {
    Client client = new Client(0, "a", "c");
    streams.onAnswers(List.of(bounded("a", 10), bounded("b", 11), bounded("c", 9)));

    assertThat(client.writes)
        .containsExactly(
            """
            id: 10
            event: answer
            data: {"query":"a","revision":7,"status":"bounded","timestamp_us":10,\
            "expires_us":3000010,"act_on":"all","lo":1.0,"hi":2.5,"allowed_width":2.0,"within_bound":true,"members":3,"missing":0}

            event: answer
            data: {"query":"c","revision":7,"status":"bounded","timestamp_us":9,\
            "expires_us":3000009,"act_on":"all","lo":1.0,"hi":2.5,"allowed_width":2.0,"within_bound":true,"members":3,"missing":0}

            """);
  }

  /** Bug 5401. */
  @Test
  void aStreamThatOpensSharesTheBytesOfTheLatestAnswer() {
    new Client(0);
    Answer answer = bounded("a", 10);
    streams.onAnswers(List.of(answer));

    assertThat(streams.eventOf(answer).bytes()).isSameAs(streams.eventOf(answer).bytes());
    assertThat(streams.eventOf(bounded("a", 11)).timestampUs()).isEqualTo(11);
  }

  @Test
  void aSlowClientGetsOnlyTheNewestAndDelaysNobody() {
    Client slow = new Client(0).stall();
    Client quick = new Client(0);
    for (int timestampUs = 1; timestampUs <= 4; timestampUs++) {
      streams.onAnswers(List.of(bounded("a", timestampUs)));
    }
    assertThat(quick.answers()).containsExactly("a@1", "a@2", "a@3", "a@4");

    slow.catchUp();
    assertThat(slow.answers()).containsExactly("a@1", "a@4");
  }

  @Test
  void aClientThatHadNoTurnGetsTheNewestAtTheNextHeartbeat() {
    Client client = new Client(0);
    client.hasTurn = false;
    streams.onAnswers(List.of(bounded("a", 1)));
    streams.onAnswers(List.of(bounded("a", 2)));
    assertThat(client.writes).isEmpty();

    client.hasTurn = true;
    streams.onHeartbeat(Event.heartbeat(0, true));
    assertThat(client.answers()).containsExactly("a@2");
  }

  @Test
  void dropsAnAnswerThatExpiredBehindASlowSocket() {
    Client slow = new Client(0).stall();
    streams.onHeartbeat(Event.heartbeat(0, true));
    streams.onAnswers(List.of(bounded("old", 10), bounded("new", 11)));
    time.pass(Answers.SHELF_LIFE_US + 10);
    slow.catchUp();

    assertThat(slow.answers()).containsExactly("new@11");
  }

  @Test
  void dropsAnExpiredAnswerWhicheverClockShowsIt() {
    Client client = new Client(0);
    time.monotonicUs = 2 * Answers.SHELF_LIFE_US;
    streams.onAnswers(List.of(bounded("a", 1)));
    time.trueUs = time.monotonicUs;
    time.monotonicUs = 0;
    streams.onAnswers(List.of(bounded("a", 2)));

    assertThat(client.writes).isEmpty();
  }

  @Test
  void resumesWithNothingOlder() {
    Client client = new Client(10);
    streams.onAnswers(List.of(bounded("a", 9), bounded("b", 10)));
    streams.onDeleted("a");

    assertThat(client.answers()).containsExactly("b@10");
    assertThat(client.writes).endsWith("event: deleted\ndata: {\"query\":\"a\"}\n\n");
  }

  @Test
  void aHeartbeatOvertakesALongBacklog() {
    Client slow = new Client(0).stall();
    streams.onAnswers(IntStream.range(0, 5_000).mapToObj(i -> bounded("q" + i, 1)).toList());
    streams.onHeartbeat(Event.heartbeat(5, true));
    assertThat(slow.writes).hasSize(1);

    slow.catchUp();
    assertThat(slow.writes.get(1)).startsWith("event: heartbeat");
    assertThat(slow.writes).allMatch(write -> write.length() < 2 * WatchStream.PIECE_BYTES);
    assertThat(slow.answers()).hasSize(5_000);
  }

  @Test
  void aSlowClientGetsOnlyTheNewestEstimateOfTheNewestAnswer() {
    Client slow = new Client(0).stall();
    streams.onHeartbeat(Event.heartbeat(0, true));

    streams.onEstimates(List.of(estimate("a", 1, 5), estimate("b", 1, 6), estimate("b", 1, 7)));
    streams.onAnswers(List.of(bounded("a", 2)));
    slow.catchUp();

    assertThat(slow.writes.get(1))
        .containsOnlyOnce("event: estimate")
        .endsWith("data: {\"query\":\"b\",\"at_us\":9,\"answer_us\":1,\"value\":7.0}\n\n");
  }

  private static Estimate estimate(String query, long answerUs, double value) {
    return new Estimate(query, new TreeMap<>(), 9, answerUs, Answers.SHELF_LIFE_US, value);
  }

  @Test
  void keepsOnlyTheLatestNoticesForASlowClient() {
    Client slow = new Client(0).stall();
    for (int i = 1; i <= 1_000; i++) {
      streams.onNotice(
          new Notice("a", 1, new TreeMap<>(), "s", new TimeInterval(1, 2), true, i, false));
    }
    slow.catchUp();

    assertThat(slow.writes.get(1).split("\n\n"))
        .hasSize(WatchStream.MAX_NOTICES)
        .endsWith(
            "event: notice\ndata: {\"query\":\"a\",\"revision\":1,\"source\":\"s\","
                + "\"from_us\":1,\"until_us\":2,\"lo\":1000.0}");
  }

  @Test
  void servesOnlyAsManyWatchesAsFit() {
    Client older = new Client(0);
    Client newer = new Client(0);
    streams.setQueryCount(WatchStreams.MAX_SUBSCRIPTIONS);
    assertThat(List.of(older.closed, newer.closed)).containsExactly(false, true);
    assertThatThrownBy(() -> new Client(0, "a")).hasMessageContaining("try another coordinator");

    older.stream.close();
    assertThat(new Client(0, "a").closed).isFalse();
  }

  @Test
  void aTokenThatTakesAllTheRoomGivesWayToAnother() {
    streams.setQueryCount(WatchStreams.MAX_SUBSCRIPTIONS / 2);
    Client older = new Client("greedy", 0);
    Client newer = new Client("greedy", 0);

    Client bystander = new Client("bystander", 0, "a");

    assertThat(List.of(older.closed, newer.closed, bystander.closed))
        .containsExactly(false, true, false);
    assertThatThrownBy(() -> new Client("greedy", 0)).hasMessageContaining("as many watches");
  }

  @Test
  void theCoordinatorIsToldOnlyOfWatchedQueriesThatExist() {
    Client client = new Client(0, "a", "made up");
    streams.onAnswers(List.of(bounded("a", 1), bounded("b", 1)));
    assertThat(streams.watchedQueries()).containsExactly("a");

    client.close();
    assertThat(streams.watchedQueries()).isEmpty();
  }

  @Test
  void aFeedThatFallsBehindEndsTheStreamsRatherThanGrow() {
    Client client = new Client(0, "a");
    List<Runnable> stuckLoop = new ArrayList<>();
    AnswerFeed feed = new AnswerFeed(stuckLoop::add, List.of(streams), streams::closeAll);
    List<Answer> batch = Collections.nCopies(AnswerFeed.MAX_BACKLOG, bounded("b", 1));
    for (int i = 0; i < 10; i++) {
      feed.onAnswers(batch);
    }
    assertThat(stuckLoop).hasSize(2);

    stuckLoop.forEach(Runnable::run);
    assertThat(client.closed).isTrue();
  }

  @Test
  void aNewQueryCostsTheTokenThatWatchesMostItsStream() {
    Client greedy =
        new Client(
            "greedy",
            0,
            IntStream.range(1, WatchStreams.MAX_SUBSCRIPTIONS / 1_000)
                .mapToObj(n -> "q" + n)
                .toArray(String[]::new));
    Client alsoGreedy = new Client("greedy", 0);
    Client modest = new Client("modest", 0);

    streams.setQueryCount(WatchStreams.MAX_SUBSCRIPTIONS / 2);

    assertThat(List.of(greedy.closed, alsoGreedy.closed, modest.closed))
        .containsExactly(false, true, false);
  }

  @Test
  void streamsThatShareTooFewTurnsAllGetSome() {
    List<Client> clients = IntStream.range(0, 5).mapToObj(n -> new Client(0, "a")).toList();

    for (int timestampUs = 1; timestampUs <= 10; timestampUs++) {
      sharedTurns = 1;
      time.pass(10);
      streams.onAnswers(List.of(bounded("a", timestampUs)));
    }

    assertThat(clients).allSatisfy(client -> assertThat(client.answers()).hasSize(2));
  }

  private final class Client implements WatchStream.Socket {
    boolean hasTurn = true;
    final List<String> writes = new ArrayList<>();
    final WatchStream stream;
    Promise<Void> room = Promise.promise();
    boolean closed;

    Client(long afterUs, String... queries) {
      this("", afterUs, queries);
    }

    Client(String owner, long afterUs, String... queries) {
      room.complete();
      stream = new WatchStream(this, clock, afterUs);
      streams.add(owner, stream, Set.of(queries));
    }

    Client stall() {
      room = Promise.promise();
      return this;
    }

    void catchUp() {
      room.complete();
    }

    List<String> answers() {
      return ANSWER
          .matcher(String.join("", writes))
          .results()
          .map(answer -> answer.group(1) + "@" + answer.group(2))
          .toList();
    }

    @Override
    public boolean hasTurn() {
      return hasTurn && sharedTurns-- > 0;
    }

    @Override
    public Future<Void> write(Buffer bytes) {
      writes.add(bytes.toString());
      return room.future();
    }

    @Override
    public void close() {
      closed = true;
      streams.remove(stream);
    }
  }
}
