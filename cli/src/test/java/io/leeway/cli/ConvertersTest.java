package io.leeway.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class ConvertersTest {
  @ParameterizedTest
  @CsvSource({
    "0, PT0S",
    "0.1ms, PT0.0001S",
    "250us, PT0.00025S",
    "2s, PT2S",
    "1.5m, PT90S",
    "2d, P2D"
  })
  void readsDurationsExactly(String text, Duration expected) {
    assertThat(new DurationConverter().convert(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2", "-1s", "2 s", "2weeks", "999999999d"})
  void refusesWhatIsNotADuration(String text) {
    assertThatThrownBy(() -> new DurationConverter().convert(text))
        .isInstanceOf(TypeConversionException.class);
  }

  @Test
  void readsAddressesOfBothFamilies() {
    assertThat(new AddressConverter().convert("127.0.0.1:7400"))
        .isEqualTo(new InetSocketAddress("127.0.0.1", 7400));
    assertThat(new AddressConverter().convert("[::1]:80"))
        .isEqualTo(new InetSocketAddress("::1", 80));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7400", "localhost", "localhost:65536", "http://localhost:80", "::1:80"})
  void refusesWhatIsNotAnAddress(String text) {
    assertThatThrownBy(() -> new AddressConverter().convert(text))
        .hasMessageContaining("host:port");
  }
}
