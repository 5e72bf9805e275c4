package io.leeway.protocol.datagram;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.Versions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DatagramTest {
  private static final String LONGEST_ID = "x".repeat(Names.MAX_LENGTH);

  @Property
  void comesBackAsItWent(@ForAll(supplier = Datagrams.class) Datagram datagram) {
    assertThat(decode(Datagram.WIRE.encode(datagram))).isEqualTo(datagram);
  }

  @Property
  void cutShortItIsRefused(@ForAll(supplier = Datagrams.class) Datagram datagram, @ForAll int at) {
    byte[] whole = Datagram.WIRE.encode(datagram);
    byte[] part = Arrays.copyOf(whole, Math.floorMod(at, whole.length));

    assertThatExceptionOfType(MalformedMessageException.class).isThrownBy(() -> decode(part));
  }

  @Property
  void damagedItIsReadOrRefusedButCrashesNothing(
      @ForAll(supplier = Datagrams.class) Datagram datagram, @ForAll int at, @ForAll byte damage) {
    byte[] bytes = Datagram.WIRE.encode(datagram);
    bytes[Math.floorMod(at, bytes.length)] = damage;

    assertThat(catchThrowable(() -> decode(bytes)))
        .matches(thrown -> thrown == null || thrown instanceof MalformedMessageException);
  }

  @Example
  void theLargestReportFits() {
    Reading fullest = new Reading(1, 2, 9, -9);
    long far = Long.MIN_VALUE;
    Report report =
        new Report(
            LONGEST_ID,
            far,
            far,
            far,
            Long.MAX_VALUE,
            true,
            true,
            nCopies(Datagram.MAX_GAUGES, fullest));

    assertThat(Datagram.WIRE.encode(report).length).isLessThanOrEqualTo(Datagram.MAX_BYTES);
  }

  @Example
  void theLargestOrderFits() {
    Echo echo = new Echo(Long.MIN_VALUE, Long.MAX_VALUE, new TimeInterval(Long.MIN_VALUE, -1));
    List<MoveRule> rules = nCopies(Datagram.MAX_GAUGES, MoveRule.OPEN);
    Order order =
        new Order(
            LONGEST_ID,
            -1,
            echo,
            new Timetable(60_000_000),
            ReportTimes.SPREAD_US,
            true,
            Long.MAX_VALUE,
            rules);

    assertThat(Datagram.WIRE.encode(order).length).isLessThanOrEqualTo(Datagram.MAX_BYTES);
  }

  /** Agents and relays are not upgraded at once. If this must change, so must the version. */
  @Example
  void aReportsBytesDoNotChange() {
    Reading spiked = new Reading(2, 2, 3, 1);
    Report report = new Report("s1", 7, -1, 64, 3, true, false, List.of(spiked, Reading.UNKNOWN));
    String header = "05 07 02 027331 0000000000000007 01 8001 03 01 00";
    String readings = "02 0d 4000000000000000 40400000 3f800000 00";
    String noExpressionsDatingOrSeries = "00 00 00";

    assertThat(HexFormat.of().formatHex(Datagram.WIRE.encode(report)))
        .isEqualTo((header + readings + noExpressionsDatingOrSeries).replace(" ", ""));
  }

  @Example
  void anotherVersionIsRefused() {
    byte[] bytes = Datagram.WIRE.encode(new ReportRequest("s1", 0, false));
    bytes[0] = (byte) (Versions.CURRENT + 1);

    assertThatExceptionOfType(MalformedMessageException.class)
        .isThrownBy(() -> decode(bytes))
        .withMessageContaining("version");
  }

  @Example
  void aHelloRefusesBadNames() {
    assertRefused("", Map.of(), List.of());
    assertRefused(LONGEST_ID + "x", Map.of(), List.of());
    assertRefused("two\nlines", Map.of(), List.of());
    assertRefused("s1", Map.of("data-centre", "a"), List.of());
    assertRefused("s1", Map.of(), List.of("5xx"));
    assertRefused("s1", Map.of(), nCopies(Datagram.MAX_GAUGES + 1, "g"));
  }

  private static void assertRefused(String id, Map<String, String> labels, List<String> gauges) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Hello(id, 0, 0, false, new TreeMap<>(labels), gauges));
  }

  private static Datagram decode(byte[] bytes) {
    return Datagram.WIRE.decode(ByteBuffer.wrap(bytes));
  }
}
