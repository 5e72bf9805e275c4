package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.LastValue;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportTellerTest {
  private static final long QUESTION = 7;
  private static final long SECOND_US = 1_000_000;
  private static final int SLOTS = 4_000;

  /** It takes about 10 kB. */
  private static final LastValue LARGE =
      new LastValue(
          5,
          1,
          IntStream.range(100, 200)
              .mapToObj(n -> KeyedValue.of(Key.of("k".repeat(94) + n), n, n))
              .toList());

  private final ReportTeller teller = new ReportTeller((position, question) -> LARGE);
  private LastReports atOwner = LastReports.NONE;

  @Test
  void aReportIsToldOnceAndWithdrawnWhenItsSourceAnswers() {
    lose(0);
    digest(0);
    assertThat(firstReport().valueOf(QUESTION)).isEqualTo(LARGE);

    lose(0);
    assertThat(teller.takeChanges(SLOTS, SECOND_US).isEmpty()).isTrue();

    teller.onValue(0, QUESTION);
    teller.onPresent(0);
    digest(2 * SECOND_US);
    assertThat(atOwner.all()).isEmpty();
  }

  @Test
  void theDeathOfASiteIsToldAtAPaceAndEachReportIsPendingUntilItsTurn() {
    IntStream.range(0, 300).forEach(this::lose);

    assertThat(digest(0)).isBetween(900_000, 1_100_000);
    assertThat(atOwner.all()).hasSize(300);
    assertThat(atOwner.all()).filteredOn(LastReport::isPending).hasSizeBetween(190, 210);
    for (int second = 1; second <= 25; second++) {
      assertThat(digest(second * SECOND_US)).isLessThan(120_000);
    }
    assertThat(atOwner.all()).hasSize(300).allMatch(report -> report.valueOf(QUESTION) != null);
  }

  @Test
  void anOutdatedValueIsTakenBackEvenIfItsSuccessorMustWait() {
    IntStream.range(0, 300).forEach(this::lose);
    digest(0);

    teller.onValue(0, QUESTION);
    teller.onLack(0, "s0", QUESTION + 1, ReportTeller.UNREAD);
    digest(0);

    assertThat(firstReport().isPending()).isTrue();
    assertThat(firstReport().valueOf(QUESTION)).isNull();
  }

  @Test
  void aNewFleetDoesNotDelayADeadServersReport() {
    for (int position = 1; position < SLOTS; position++) {
      for (int question = 0; question < 50; question++) {
        teller.onLack(position, "s" + position, question, LastValue.NOTHING);
      }
    }
    digest(0);

    lose(0);
    digest(0);

    assertThat(firstReport().valueOf(QUESTION)).isEqualTo(LARGE);
    assertThat(atOwner.all()).noneMatch(LastReport::isPending);
  }

  @Test
  void aServerBeyondTheZonesRoomIsKnownToHaveNoReport() {
    IntStream.range(0, 600).forEach(this::lose);
    IntStream.range(0, 100).forEach(second -> digest(second * SECOND_US));

    assertThat(atOwner.all()).hasSize(600).noneMatch(LastReport::isPending);
    assertThat(atOwner.all().stream().mapToLong(LastReport::weight).sum())
        .isBetween(LastReports.roomFor(SLOTS) * 9 / 10, LastReports.roomFor(SLOTS));
  }

  private LastReport firstReport() {
    return requireNonNull(atOwner.of("s0"));
  }

  private void lose(int position) {
    teller.onLack(position, "s" + position, QUESTION, ReportTeller.UNREAD);
    teller.onAbsent(position, "s" + position);
  }

  /** Returns how many bytes the changes took. */
  private int digest(long nowUs) {
    WireWriter out = new WireWriter();
    teller.takeChanges(SLOTS, nowUs).write(out);
    atOwner =
        atOwner.with(
            WireReader.decode(ByteBuffer.wrap(out.toBytes()), LastReports.Changes::read),
            LastReports.roomFor(SLOTS));
    return out.size();
  }
}
