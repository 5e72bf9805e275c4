package io.leeway.link.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.link.Frame;
import io.leeway.link.Moves;
import io.leeway.link.PeerHello;
import io.leeway.protocol.time.TransportTimes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkEndpointTest {
  private static final long ONE_WAY_US = 150_000;
  private static final long SECOND_US = 1_000_000;
  private static final Frame SMALL = new PeerHello("small");

  private final TwoEnds far = new TwoEnds(2 * ONE_WAY_US);

  @Test
  void insideASiteOnlyPlainFramesAreSent() {
    TwoEnds near = new TwoEnds(200);

    near.dialling.endpoint.send(SMALL);
    near.accepting.endpoint.send(SMALL);
    near.run(SECOND_US);

    for (TwoEnds.End end : List.of(near.dialling, near.accepting)) {
      assertThat(end.sentOnStream).containsExactly(SMALL);
      assertThat(end.sentInDatagrams).isEmpty();
      assertThat(end.delivered).containsExactly(SMALL);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 2_000, 400_000})
  void aLostPacketDelaysNothing(int bytes) {
    Frame frame = frameOf(bytes, new Random(1));
    far.dropsDatagram = sent -> sent instanceof Shard shard && shard.row() == 0;

    far.dialling.endpoint.send(frame);
    far.run(ONE_WAY_US);

    assertThat(far.accepting.delivered).containsExactly(frame);
    far.run(SECOND_US);
    assertThat(far.dialling.sentOnStream).isEmpty();
  }

  @Test
  void aHeartbeatIsNotHeldUpByAStalledStream() {
    far.streamDelayUs = 5 * SECOND_US;

    far.accepting.endpoint.send(SMALL);
    far.run(ONE_WAY_US);

    assertThat(far.dialling.delivered).containsExactly(SMALL);
  }

  @Test
  void aFrameThatLosesEveryPacketIsResentAndKeepsItsPlace() {
    Frame later = new PeerHello("later");
    far.dropsDatagram = sent -> true;
    far.dialling.endpoint.send(SMALL);
    far.dropsDatagram = sent -> false;
    far.dialling.endpoint.send(later);

    far.run(ONE_WAY_US + TransportTimes.LONGEST_ACK_WAIT_US);

    assertThat(far.accepting.delivered).containsExactly(SMALL, later);
    assertThat(far.dialling.sentOnStream).hasSize(1);
  }

  @Test
  void aTimerThatFiresEarlyIsSetAgain() {
    far.dropsDatagram = sent -> true;
    far.timersEarlyByUs = 1_000;
    far.dialling.endpoint.send(SMALL);

    far.run(ONE_WAY_US + TransportTimes.LONGEST_ACK_WAIT_US);

    assertThat(far.accepting.delivered).containsExactly(SMALL);
  }

  @Test
  void blockedDatagramsAreGivenUpAndTriedAgainLater() {
    far.dropsDatagram = sent -> true;
    sendEverySecond(6);
    assertThat(far.accepting.delivered).hasSize(6);

    far.dialling.forget();
    far.accepting.endpoint.send(SMALL);
    sendEverySecond(10);
    assertThat(far.dialling.sentOnStream).containsOnly(SMALL);
    assertThat(far.dialling.sentInDatagrams).isEmpty();
    assertThat(far.accepting.sentInDatagrams).isEmpty();

    far.dropsDatagram = sent -> false;
    sendEverySecond(30);
    far.dialling.forget();
    sendEverySecond(1);
    assertThat(far.dialling.sentOnStream).isEmpty();
  }

  @Test
  void aFlushPutsUnacknowledgedFramesOnTheStream() {
    far.dropsDatagram = sent -> true;
    far.dialling.endpoint.send(SMALL);

    far.dialling.endpoint.flush();
    far.run(ONE_WAY_US);

    assertThat(far.accepting.delivered).containsExactly(SMALL);
  }

  @Test
  void parityFollowsTheLossThatIsSeen() {
    assertThat(datagramsPerFrameAfterLosing(0)).isEqualTo(1);
    assertThat(datagramsPerFrameAfterLosing(0.005)).isEqualTo(2);
    assertThat(datagramsPerFrameAfterLosing(0.03)).isEqualTo(3);
  }

  @Test
  void aSmallFrameOnAGoodPathHasNoParity() {
    assertThat(datagramsPerFrameAfterLosing(0.001)).isEqualTo(1);
  }

  @Test
  void aLateAcknowledgementCostsOneCopy() {
    far.dropsDatagram = sent -> sent instanceof Ack;
    far.dialling.endpoint.send(SMALL);
    int datagrams = far.dialling.sentInDatagrams.size();

    far.run(SECOND_US);

    assertThat(far.dialling.sentOnStream).hasSize(1);
    assertThat(far.dialling.sentInDatagrams).hasSize(datagrams);
  }

  @Test
  void everyCopyCountsItsReports() {
    List<Moves.OfSource> moves =
        IntStream.range(0, 5).mapToObj(i -> new Moves.OfSource(i, 0, 1, 0, null)).toList();

    far.dialling.endpoint.send(new Moves(1, 0, 5, 0, moves, List.of()));
    far.run(SECOND_US);

    assertThat(far.dialling.sentInDatagrams).hasSize(2);
    assertThat(far.accepting.reportsCounted).isEqualTo(10);
  }

  @Test
  void aFloodOfFramesOverflowsOntoTheStream() {
    Frame large = frameOf(500_000, new Random(1));
    for (int i = 0; i < 10; i++) {
      far.dialling.endpoint.send(large);
    }
    far.run(ONE_WAY_US);

    assertThat(far.dialling.sentInDatagrams).hasSizeLessThanOrEqualTo(1_000);
    assertThat(far.accepting.delivered).hasSize(10);
  }

  @Test
  void framesArriveOnceAndInOrderWhateverHappensToDatagrams() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      TwoEnds link = new TwoEnds(2 * ONE_WAY_US);
      double loss = Math.pow(random.nextDouble(), 3);
      link.dropsDatagram = sent -> random.nextDouble() < loss;
      link.datagramJitterUs = () -> random.nextLong(SECOND_US / 4);
      link.datagramCopies = 1 + random.nextInt(2);
      List<Frame> sent = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        sent.add(frameOf(1 << random.nextInt(15), random));
        link.dialling.endpoint.send(sent.get(i));
        link.accepting.endpoint.send(sent.get(i));
        link.run(random.nextLong(SECOND_US) >> random.nextInt(4));
      }
      link.run(SECOND_US);

      assertThat(link.accepting.delivered).as("seed " + seed).isEqualTo(sent);
      assertThat(link.dialling.delivered).as("seed " + seed).isEqualTo(sent);
    }
  }

  @Test
  void aPeerCannotMakeItKeepEndlessFramesOutOfOrder() {
    byte[] megabyte = new byte[1 << 20];

    assertThatThrownBy(
            () -> {
              for (int number = 10; number < 30; number++) {
                byte[] bytes = TwoEnds.CODEC.encode(new NumberedFrame(number, 0, megabyte));
                far.accepting.endpoint.onStream(ByteBuffer.wrap(bytes));
              }
            })
        .isInstanceOf(MalformedMessageException.class);
  }

  private void sendEverySecond(int frames) {
    for (int i = 0; i < frames; i++) {
      far.dialling.endpoint.send(SMALL);
      far.run(SECOND_US);
    }
  }

  private int datagramsPerFrameAfterLosing(double share) {
    Random random = new Random(1);
    far.dropsDatagram = sent -> random.nextDouble() < share;
    for (int i = 0; i < 6_000; i++) {
      far.dialling.endpoint.send(SMALL);
      far.run(SECOND_US / 10);
    }
    far.dropsDatagram = sent -> false;
    sendEverySecond(2);
    far.dialling.forget();
    sendEverySecond(1);
    return far.dialling.sentInDatagrams.size();
  }

  private static Frame frameOf(int bytes, Random random) {
    StringBuilder text = new StringBuilder();
    random.ints(bytes, 1, 128).forEach(text::appendCodePoint);
    return new PeerHello(text.toString());
  }
}
