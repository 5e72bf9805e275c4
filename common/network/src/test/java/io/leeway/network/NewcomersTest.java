package io.leeway.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Strangers who keep a port full of unfinished handshakes keep nobody else out. */
class NewcomersTest {
  private static final int HONEST_HOST = 60_000;

  private final Newcomers newcomers = new Newcomers();
  private final EmbeddedChannel port = new EmbeddedChannel(newcomers);

  /** A load balancer, or a client with a pool, makes many connections at once. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100, Newcomers.MOST})
  void aHostThatDialsManyAtOnceOutlastsStrangersWhoLinger(int strangeHosts) {
    List<Channel> strangers =
        IntStream.range(0, Newcomers.MOST).mapToObj(n -> acceptFrom(n % strangeHosts)).toList();

    List<Channel> honest = IntStream.range(0, 900).mapToObj(n -> acceptFrom(HONEST_HOST)).toList();

    assertThat(honest).allMatch(Channel::isOpen);
    assertThat(strangers).filteredOn(Channel::isOpen).hasSize(Newcomers.MOST - honest.size());
  }

  @Test
  void aSlowHandshakeOutlastsAFloodFromOneHost() {
    Channel slow = acceptFrom(HONEST_HOST);

    List<Channel> flood =
        IntStream.range(0, 10 * Newcomers.MOST).mapToObj(n -> acceptFrom(1)).toList();

    assertThat(slow.isOpen()).isTrue();
    assertThat(flood).filteredOn(Channel::isOpen).hasSize(Newcomers.MOST - 1);
  }

  @Test
  void aKnownHostsSlowHandshakeOutlastsAFloodFromManyHosts() {
    Channel earlier = acceptFrom(HONEST_HOST);
    newcomers.forget(earlier);
    newcomers.vouchFor(earlier);
    Channel slow = acceptFrom(HONEST_HOST);

    IntStream.range(0, 3 * Newcomers.MOST).forEach(this::acceptFrom);

    assertThat(slow.isOpen()).isTrue();
  }

  @Test
  void aKnownHostThatFloodsIsNotSpared() {
    Channel slow = acceptFrom(HONEST_HOST);
    newcomers.vouchFor(acceptFrom(1));

    IntStream.range(0, 2 * Newcomers.MOST).forEach(n -> acceptFrom(1));

    assertThat(slow.isOpen()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1643: nothing tells a host's first handshake from a stranger's",
      withExceptions = AssertionError.class)
  void aHostsFirstHandshakeOutlastsAFloodFromManyHosts() {
    Channel slow = acceptFrom(HONEST_HOST);

    IntStream.range(0, 2 * Newcomers.MOST).forEach(this::acceptFrom);

    assertThat(slow.isOpen()).isTrue();
  }

  private Channel acceptFrom(int host) {
    InetSocketAddress address = new InetSocketAddress("10.0." + host / 256 + "." + host % 256, 1);
    Channel accepted =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return address;
          }
        };
    port.writeInbound(accepted);
    return accepted;
  }
}
