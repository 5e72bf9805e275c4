package io.leeway.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventParserTest {
  private final List<String> events = new ArrayList<>();
  private final EventParser parser =
      new EventParser((name, data) -> events.add(name + "=" + new String(data, UTF_8).strip()));

  @Test
  void findsTheSameEventsWhereverABufferEnds() throws IOException {
    byte[] stream =
        ": hi\n\nid: 4\nevent: a\ndata: [\"é\",\ndata:2]\n\nevent:b\r\ndata:{}\r\n\r\n"
            .getBytes(UTF_8);

    for (int cut = 0; cut <= stream.length; cut++) {
      events.clear();
      parser.feed(ByteBuffer.wrap(stream, 0, cut));
      parser.feed(ByteBuffer.wrap(stream, cut, stream.length - cut));
      assertThat(events).containsExactly("a=[\"é\",2]", "b={}");
    }
  }

  /** A topk(100) with 1,000 groups, whose sources have the longest ids. */
  @Test
  void readsTheLargestAnswerThatAQueryCanHave() throws IOException {
    String ranked =
        "{\"source\":\"%s\",\"lo\":1234.5625,\"hi\":1240.125,\"best_rank\":10,\"worst_rank\":12},"
            .formatted("s".repeat(100));
    String stream = "event: answer\ndata: " + ranked.repeat(100 * 1_000) + "\n\n";

    parser.feed(ByteBuffer.wrap(stream.getBytes(UTF_8)));

    assertThat(events.size()).isOne();
  }

  @Test
  void refusesAnEndlessLine() {
    assertThatIOException().isThrownBy(() -> parser.feed(ByteBuffer.allocate(70_000_000)));
  }
}
