package io.leeway.protocol.datagram;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

class DatagramTest {
  private static final String LONGEST_ID = "x".repeat(Names.MAX_LENGTH);

  @Property
  void comesBackAsItWent(@ForAll(supplier = Datagrams.class) Datagram datagram) {
    assertThat(decode(Datagram.WIRE.encode(datagram))).isEqualTo(datagram);
  }

  /** A datagram that ends where one of an older agent does is read as that. */
  @Property
  void cutShortWithinAFieldItIsRefused(
      @ForAll(supplier = Datagrams.class) Datagram datagram, @ForAll int at) {
    byte[] whole = Datagram.WIRE.encode(datagram);
    byte[] part = Arrays.copyOf(whole, Math.floorMod(at, whole.length));

    if (endsOfEarlierVersions(datagram, whole.length).contains(part.length)) {
      assertThat(Datagram.WIRE.encode(decode(part))).startsWith(part);
    } else {
      assertThatExceptionOfType(MalformedMessageException.class).isThrownBy(() -> decode(part));
    }
  }

  private static List<Integer> endsOfEarlierVersions(Datagram datagram, int length) {
    if (datagram instanceof Report report) {
      return List.of(length - sizeOf(report.dating()));
    } else if (datagram instanceof Fragment fragment) {
      return List.of(length - sizeOf(fragment.dating()));
    } else if (datagram instanceof Hello hello) {
      WireWriter first =
          new WireWriter().text(hello.source()).fixed64(0).signed(hello.sentAtUs()).flag(false);
      hello.limits().write(first.labels(hello.labels()).texts(hello.gauges()));
      int end = MessageCodec.HEADER_BYTES + first.size();
      return List.of(end + 2);
    }
    return datagram instanceof Order order && order.twinned() ? List.of(length - 1) : List.of();
  }

  private static int sizeOf(@Nullable Dating dating) {
    WireWriter out = new WireWriter();
    Dating.write(dating, out);
    return out.size();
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
    String header = "05 0f 02 027331 0000000000000007 01 8001 03 01 00";
    String readings = "02 0d 4000000000000000 40400000 3f800000 00";
    String noExpressionsOrDating = "00 00";

    assertThat(HexFormat.of().formatHex(Datagram.WIRE.encode(report)))
        .isEqualTo((header + readings + noExpressionsOrDating).replace(" ", ""));
  }

  @Example
  void onlyAgentsFromVersion11OnAreRead() {
    String report = "02 027331 0000000000000007 01 8001 03 01 00 0100 00 00";
    Report expected = new Report("s1", 7, -1, 64, 3, true, false, List.of(Reading.UNKNOWN));

    assertThat(decodeHex("05 0b" + report)).isEqualTo(expected);
    assertThatExceptionOfType(MalformedMessageException.class)
        .isThrownBy(() -> decodeHex("05 0a" + report))
        .withMessageContaining("speaks protocol version 10");
  }

  /** An old agent refuses a datagram of another version, or with bytes left over. */
  @Example
  void anOrdersBytesDoNotChange() {
    Order order =
        new Order(
            "s1",
            7,
            new Echo(1, 2, new TimeInterval(3, 4)),
            Timetable.DEFAULT,
            5,
            true,
            6,
            List.of());

    assertThat(HexFormat.of().formatHex(Datagram.WIRE.encode(order)))
        .isEqualTo("05 0f 05 027331 0000000000000007 02020601 80897a 05 01 06 00".replace(" ", ""));
  }

  @Example
  void aReportNamesItsQuestionsThoughItHasNoDating() {
    Report report =
        new Report("s1", 7, -1, 64, 3, true, false, List.of(), null, null, List.of(5L), 9);

    assertThat(decode(Datagram.WIRE.encode(report))).isEqualTo(report);
  }

  private static Datagram decodeHex(String hex) {
    return decode(HexFormat.of().parseHex(hex.replace(" ", "")));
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
