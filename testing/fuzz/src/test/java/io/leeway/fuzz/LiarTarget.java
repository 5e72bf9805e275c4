package io.leeway.fuzz;

import io.leeway.link.RelayHello;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A zone's agents, or its relays, have been taken over. They keep to the protocol well enough to be
 * listened to, but the input has them drop, repeat and distort what they say. No other process may
 * throw or spin, and the answer about the other zone must be right and keep coming.
 */
record LiarTarget(List<String> queries) implements Target {
  private static final int BEATS_OF_LIES = 6;
  private static final int SEEDS = 32;
  private static final int SEED_BYTES = 600;

  @Override
  public void accept(byte[] input) {

    Choices choices = new Choices(input);
    SmallCluster cluster = new SmallCluster(queries);
    StandaloneDigests digests = new StandaloneDigests(cluster.restlessRelays());
    cluster.network().tap(digests);
    cluster.runBeats(choices.below(SmallCluster.BEATS_TO_SETTLE + 1));
    boolean relaysLie = choices.below(3) > 0;
    for (Host liar : relaysLie ? cluster.restlessRelays() : cluster.restlessAgents()) {
      List<Message> said = new ArrayList<>();
      cluster.network().corrupt(liar, message -> lie(digests.of(liar, message), said, choices));
    }
    cluster.runBeats(BEATS_OF_LIES);
    if (!cluster.honestZoneIsAnswered()) {
      throw new AssertionError("the honest zone has no bounded answer");
    }
  }

  @Override
  public List<byte[]> seeds() {
    return IntStream.range(0, SEEDS).mapToObj(LiarTarget::noise).toList();
  }

  private static List<Message> lie(Message truth, List<Message> said, Choices choices) {
    // Its certificate keeps a relay to its own zone, before the coordinator hears of it.
    if (truth instanceof RelayHello) {
      return List.of(truth);
    }
    said.add(truth);
    Distortion distortion = new Distortion(choices);
    return switch (choices.below(12)) {
      case 1 -> List.of();
      case 2 -> distortion.of(truth);
      case 3 -> distortion.of(truth).stream().flatMap(m -> distortion.of(m).stream()).toList();
      case 4 -> followedBy(truth, distortion.of(truth));
      case 5 -> followedBy(truth, List.of(earlier(truth, said, choices)));
      case 6 -> followedBy(truth, distortion.of(earlier(truth, said, choices)));
      default -> List.of(truth);
    };
  }

  /** Of the same family, since a frame cannot be sent as a datagram. */
  private static Message earlier(Message truth, List<Message> said, Choices choices) {
    Package family = truth.getClass().getPackage();
    return choices.oneOf(said.stream().filter(m -> m.getClass().getPackage() == family).toList());
  }

  private static List<Message> followedBy(Message first, List<Message> rest) {
    List<Message> all = new ArrayList<>(rest);
    all.add(0, first);
    return all;
  }

  private static byte[] noise(int seed) {
    byte[] bytes = new byte[SEED_BYTES];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}
