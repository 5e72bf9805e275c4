package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownRelaysTest {
  /** The relays that are connected at one time after another, and those known in the end. */
  @ParameterizedTest
  @CsvSource({
    "a, a",
    "a|b, b",
    "a|ab|a, ab",
    "ab|c, ab",
    "ab|a|ac, ac",
    "bc|abc, bc",
    "abc|bc, bc",
    "a|, a"
  })
  void aLossIsRememberedUntilAnotherRelayMakesUpForIt(String history, String expected) {
    KnownRelays known = new KnownRelays();
    for (String connected : history.split("\\|", -1)) {
      List<String> ids = connected.chars().mapToObj(Character::toString).toList();
      known.record(new Command.RecordRelays(Map.of("ams", ids)), 1);
    }
    WireWriter out = new WireWriter();
    known.write(out);
    Map<String, List<String>> stored =
        WireReader.decode(ByteBuffer.wrap(out.toBytes()), KnownRelays::readByZone);

    assertThat(String.join("", known.of("ams"))).isEqualTo(expected);
    assertThat(stored).isEqualTo(Map.of("ams", known.of("ams")));
  }
}
