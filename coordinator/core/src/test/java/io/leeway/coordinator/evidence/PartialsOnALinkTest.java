package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A partial leaves out the keys, the values and the zones that earlier ones have told. */
class PartialsOnALinkTest {
  private final ResolvedTerm term = Fixtures.resolve("topk(1, sum by (path) (requests))");
  private final SummaryWriter writer = new SummaryWriter();
  private KeyTable ofSender = new KeyTable();
  private final SummaryReader reader = new SummaryReader();

  @Test
  void aKeyIsSpeltOnce() {
    byte[] first = write("/basket", "/search");
    byte[] second = write("/login", "/basket");

    assertThat(read(first)).containsExactly("/basket", "/search");
    assertThat(read(second)).containsExactlyInAnyOrder("/login", "/basket");
    assertThat(new String(second, StandardCharsets.ISO_8859_1))
        .contains("login")
        .doesNotContain("basket");
  }

  @Test
  void aSendersNewTableIsSpeltAfresh() {
    read(write("/basket", "/search"));
    ofSender = new KeyTable();

    assertThat(read(write("/search"))).containsExactly("/search");
    assertThat(read(write("/basket", "/search"))).containsExactlyInAnyOrder("/basket", "/search");
  }

  @Test
  void aReaderThatHasMissedSomeKeysTakesNoMoreValues() {
    read(write("/basket"));
    write("/search");
    byte[] third = write("/login", "/search");

    assertThatThrownBy(() -> read(third)).isInstanceOf(MalformedMessageException.class);
    assertThatThrownBy(() -> new SummaryReader().read(decode(third)))
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void stepsFromAnotherWritersSummariesAreRefusedEvenInTheRightPlace() {
    SummaryWriter other = new SummaryWriter();
    read(write("/basket"));
    other.write(summaries("/search"), row -> true);
    Summaries stray = other.write(summaries("/search"), row -> true);

    assertThatThrownBy(() -> reader.read(stray)).isInstanceOf(MalformedMessageException.class);
    assertThatThrownBy(() -> read(write("/basket"))).isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void termsThatComeAndGoAreForgotten() {
    TermSummary summary = summaries("/basket").get(0);
    int speltAgain = 0;
    for (long passing = 0; passing < 3_000; passing++) {
      WireWriter out = new WireWriter();
      writer.write(new Summaries(ofSender, 0, 0).add(passing, summary), row -> true).write(out);

      assertThat(read(out.toBytes())).containsExactly("/basket");
      speltAgain +=
          new String(out.toBytes(), StandardCharsets.ISO_8859_1).contains("basket") ? 1 : 0;
    }
    assertThat(speltAgain).as("each time the stream starts afresh").isEqualTo(3);
  }

  @Test
  void anAmendmentCountsNothingUnlessAllItsZonesAreKnown() {
    Partial.Covered zone = new Partial.Covered(0, new BitSet(), List.of());
    Partial first = new Partial(0, 1, true, List.of(zone), new Summaries());
    Partial amendment = new Partial(0, 1, false, 1, List.of(), summaries("/basket"));

    assertThat(reportingAfter(first, amendment)).isOne();
    assertThat(reportingAfter(first.withdrawn(), amendment)).isZero();
  }

  private int reportingAfter(Partial first, Partial second) {
    PartialMerger merger = new PartialMerger(new Summariser());
    merger.add("a", first);
    merger.add("a", second);
    merger.choose(1, (sender, zone) -> true, "a");
    return merger.merge(term).reporting();
  }

  private Summaries summaries(String... paths) {
    KeyedSummary values =
        new KeyedSummary(
            Stream.of(paths).map(path -> KeyedValue.of(Key.of(path), 1, 1)).toList(), null);
    return new Summaries(ofSender, 0, 0)
        .add(term.key(), new TermSummary(1, Combination.SUM, values, Double.NaN, true, List.of()));
  }

  private byte[] write(String... paths) {
    WireWriter out = new WireWriter();
    writer.write(summaries(paths), row -> true).write(out);
    return out.toBytes();
  }

  private List<String> read(byte[] bytes) {
    Summaries read = reader.read(decode(bytes));
    return read.get(0).values().listed().stream().map(one -> one.key().values().get(0)).toList();
  }

  private static Summaries decode(byte[] bytes) {
    return WireReader.decode(ByteBuffer.wrap(bytes), Summaries::read);
  }
}
