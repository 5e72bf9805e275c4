package io.leeway.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class WireTest {
  @Property
  void numbersComeBackAsTheyWent(
      @ForAll long signed, @ForAll @LongRange(min = 0) long unsigned, @ForAll long bits) {
    double wide = Double.longBitsToDouble(bits);
    float narrow = Float.intBitsToFloat((int) bits);
    WireWriter out =
        new WireWriter()
            .signed(signed)
            .unsigned(unsigned)
            .fixed64(bits)
            .float64(wide)
            .float32(narrow);

    assertThat(
            read(
                out,
                in ->
                    List.of(in.signed(), in.unsigned(), in.fixed64(), in.float64(), in.float32())))
        .containsExactly(signed, unsigned, bits, wide, narrow);
  }

  @Test
  void aNumberTakesOneByteForEachSevenBits() {
    for (int bits = 1; bits < Long.SIZE; bits++) {
      long top = 1L << bits - 1;
      for (long value : new long[] {top, 2 * top - 1, top | top / 3}) {
        WireWriter out = new WireWriter().unsigned(value);
        assertThat(out.size()).isEqualTo((bits + 6) / 7);
        assertThat(WireReader.ofTrusted(out.toBytes()).unsigned()).isEqualTo(value);
      }
    }
  }

  @Property(tries = 200)
  void textAndBitsComeBackAsTheyWent(@ForAll String text, @ForAll byte[] bytes) {
    BitSet bits = BitSet.valueOf(bytes);
    WireWriter out =
        new WireWriter().text(text).bits(bits).optional(text, (item, to) -> to.text(item));

    assertThat(
            read(
                out,
                in -> List.of(in.text(), in.bits(), String.valueOf(in.optional(WireReader::text)))))
        .containsExactly(text, bits, text);
  }

  /** The stems make prefixes that are over the limit, or end inside a character. */
  @Property(tries = 200)
  void frontCodedTextsComeBackAsTheyWent(
      @ForAll @Size(max = 20) List<@Chars({'a', 'é', 'è', '€'}) @StringLength(max = 3) String> ends,
      @ForAll @IntRange(max = WireWriter.LONGEST_PREFIX) int stem) {
    List<String> texts = ends.stream().map(end -> "€".repeat(stem) + end).toList();
    WireWriter out = new WireWriter().list(texts, (text, to) -> to.frontCoded(text));

    assertThat(read(out, in -> in.list(WireReader::frontCoded))).isEqualTo(texts);
  }

  @Example
  void frontCodingLeavesOutWhatTheLastTextBeganWith() {
    WireWriter out = new WireWriter().frontCoded("abc").frontCoded("abd").frontCoded("ab");

    assertThat(HexFormat.of().formatHex(out.toBytes())).isEqualTo("0003616263" + "020164" + "0200");
  }

  @Example
  void frontCodingThatNoWriterWouldWriteIsRefused() {
    Function<WireReader, ?> two = in -> in.frontCoded() + in.frontCoded();

    assertRefused("0100", two, "a prefix is too long");
    assertRefused("000161" + "0200", two, "a prefix is too long");
    assertRefused("000161" + "ffffffff0700", two, "a prefix is too long");
    assertRefused("0041" + "61".repeat(0x41) + "4100", two, "a prefix is too long");
    assertRefused("000161" + "01ffffffff07", two, "a length exceeds the message");
    assertRefused("0002c3a9" + "0100", two, "a text is not UTF-8");
    assertRefused("0002c3a9" + "010161", two, "a text is not UTF-8");
  }

  @Example
  void whatNoWriterWouldWriteIsRefused() {
    assertRefused("ffffffff07", WireReader::bytes, "a length exceeds the message");
    assertRefused("ffffffff07", WireReader::texts, "a length exceeds the message");
    assertRefused("ffffffff08", WireReader::index, "an index is too large");
    assertRefused("ffffffffffffffffff01", WireReader::unsigned, "a number is too large");
    assertRefused("8080808080808080808000", WireReader::signed, "a number does not end");
    assertRefused("02ffffffffffffffff7f", WireReader::bracket, "a time overflows");
    assertRefused("06", in -> in.choice(Thread.State.values()), "an unknown choice");
    assertRefused("0261ff", WireReader::text, "a text is not UTF-8");
    assertRefused("03eda080", WireReader::text, "a text is not UTF-8");
    assertRefused("0000", WireReader::octet, "bytes are left over");
    assertRefused("000000", WireReader::float32, "the message is cut short");
  }

  @Example
  void appendingDoesNotCopyWhatWasWrittenBefore() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    WireWriter out = new WireWriter();
    WireWriter piece = new WireWriter().fixed64(1);
    long before = threads.getCurrentThreadAllocatedBytes();

    for (int count = 0; count < 10_000; count++) {
      out.append(piece);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(1_000_000);
  }

  private static List<Object> read(WireWriter out, Function<WireReader, List<Object>> read) {
    return WireReader.decode(ByteBuffer.wrap(out.toBytes()), read);
  }

  private static void assertRefused(String hex, Function<WireReader, ?> read, String problem) {
    assertThatExceptionOfType(MalformedMessageException.class)
        .isThrownBy(() -> WireReader.decode(ByteBuffer.wrap(HexFormat.of().parseHex(hex)), read))
        .withMessage(problem);
  }
}
