package io.leeway.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Network;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Runs the targets without the fuzzer. */
class ReplayTest {
  private static final Path FINDINGS = Path.of("src/test/resources/findings");

  @TestFactory
  Stream<DynamicTest> everySeedPasses() {
    return Targets.BY_NAME.entrySet().stream()
        .map(
            named ->
                dynamicTest(
                    named.getKey(),
                    () -> named.getValue().seeds().forEach(named.getValue()::accept)));
  }

  @TestFactory
  Stream<DynamicTest> everyFindingStaysFixed() throws IOException {
    return Files.walk(FINDINGS)
        .filter(Files::isRegularFile)
        .sorted()
        .map(FINDINGS::relativize)
        .map(finding -> dynamicTest(finding.toString(), () -> replay(finding)));
  }

  @Test
  void theSeedsHaveEveryFrameOfTheCells() {
    assertThat(Targets.named("frame").seeds())
        .extracting(
            seed -> CoordinatorFrames.WIRE.decode(ByteBuffer.wrap(seed)).getClass().getSimpleName())
        .contains("Plan", "Digest", "Poll", "Probe", "Partial", "Moves");
  }

  /** Otherwise its distortions would reach no real update, and every input would still pass. */
  @Test
  void aLiarCanReadTheUpdatesOfEachOfItsDigests() {
    SmallCluster cluster = new SmallCluster(SmallCluster.QUERIES_OF_SERIES);
    StandaloneDigests digests = new StandaloneDigests(cluster.restlessRelays());
    cluster.network().tap(digests);
    cluster.runBeats(SmallCluster.BEATS_TO_SETTLE);
    List<Update> read = new ArrayList<>();
    for (Host relay : cluster.restlessRelays()) {
      Network.Lie sameInOtherWords =
          message -> {
            Message said = digests.of(relay, message);
            if (said instanceof Digest digest) {
              read.addAll(Update.decode(digest.changes().updates()));
            }
            return List.of(said);
          };
      cluster.network().corrupt(relay, sameInOtherWords);
    }
    cluster.runBeats(2 * SmallCluster.BEATS_TO_SETTLE);

    assertThat(read).extracting(Update::kind).contains(Updates.Kind.values());
  }

  private static void replay(Path finding) throws IOException {
    Target target = Targets.named(finding.getName(0).toString());
    target.accept(Files.readAllBytes(FINDINGS.resolve(finding)));
  }
}
