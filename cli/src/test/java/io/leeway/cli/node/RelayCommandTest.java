package io.leeway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayCommandTest {
  private final RelayCommand relay = new RelayCommand();

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0", "::"})
  @EnabledOnOs(OS.LINUX)
  void aRelayThatListensEverywhereIsNamedAfterItsHost(String everywhere) throws IOException {
    relay.listen = new InetSocketAddress(everywhere, 7420);

    String host = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    assertThat(relay.id()).isEqualTo(host + ":7420");
  }

  @Test
  void anyOtherIsNamedAfterItsAddressUnlessItIsGivenAName() {
    relay.listen = new InetSocketAddress("10.1.2.3", 7420);
    assertThat(relay.id()).isEqualTo("10.1.2.3:7420");

    relay.id = "a";
    assertThat(relay.id()).isEqualTo("a");
  }
}
