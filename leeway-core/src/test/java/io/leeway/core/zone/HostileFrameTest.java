package io.leeway.core.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.leeway.core.link.Directory;
import io.leeway.core.link.RelayHello;
import io.leeway.protocol.time.Rhythm;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a coordinator keeps or passes on of a relay's frames is limited. */
class HostileFrameTest {
  @Test
  void aZoneCanPassOnOnlySoManySpikes() {
    Post post = new Post(0, Rhythm.SPREAD_US, () -> 1, 0);

    long atOnce = IntStream.range(0, 20_000).filter(spike -> post.mayPassOnSpike(0)).count();

    assertThat(atOnce).isEqualTo(2_000);
    assertThat(post.mayPassOnSpike(1_000_000)).isTrue();
  }

  @Test
  void namesThatWouldBeKeptMustBeShort() {
    String tooLong = "x".repeat(10_000);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Directory.Listing(tooLong, new InetSocketAddress(1)));
    assertThatIllegalArgumentException().isThrownBy(() -> new RelayHello("z", tooLong, true, ""));
    assertThatIllegalArgumentException().isThrownBy(() -> new RelayHello("z", "r", true, tooLong));
  }
}
