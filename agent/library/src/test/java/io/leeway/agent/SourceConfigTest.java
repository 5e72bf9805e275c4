package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Names;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class SourceConfigTest {
  @Test
  void anAgentWithNoKeyRefusesARelayBeyondLoopback() {
    SourceConfig.Builder remote =
        SourceConfig.builder("s1").relay(new InetSocketAddress("192.0.2.1", 7420));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Agent.start(remote.build()))
        .withMessageContaining("no key");
  }

  @Test
  void theLargestHelloThatIsAcceptedFitsADatagram() {
    SourceConfig.Builder builder = SourceConfig.builder("s1").relay(SourceFixture.RELAY);
    for (int i = 0; i < 13; i++) {
      builder.label("label" + i, "x".repeat(Names.MAX_LENGTH - 7));
    }
    SourceConfig largest = builder.build();
    for (int length = 1; catchThrowable(builder::build) == null; length++) {
      largest = builder.build();
      builder.label("last", "x".repeat(length));
    }

    Hello hello = new Hello("s1", -1, Long.MAX_VALUE, false, largest.labels(), largest.gauges());
    assertThat(Datagram.WIRE.encode(hello)).hasSize(Datagram.MAX_BYTES);
    assertThatIllegalArgumentException()
        .isThrownBy(builder::build)
        .withMessageContaining("shorten");
  }

  @Test
  void aDistantRelayNeedsAKeyOrConsent() {
    SourceConfig.Builder builder = SourceConfig.builder("s1").relay(SourceFixture.RELAY);

    assertThatIllegalArgumentException()
        .isThrownBy(builder.build()::checkSecurity)
        .withMessageContaining("no key");
    builder.allowInsecureNetwork().build().checkSecurity();
  }

  @Test
  void mistakesAreNamed() {
    assertThatIllegalArgumentException()
        .isThrownBy(SourceConfig.builder("s1")::build)
        .withMessageContaining("relay");
    assertThatIllegalArgumentException()
        .isThrownBy(SourceConfig.builder("s1").relay(SourceFixture.RELAY).gauges("a", "a")::build)
        .withMessageContaining("twice");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SourceFixture().source.gauge("lode"))
        .withMessageContaining("[load, errors]");
  }
}
