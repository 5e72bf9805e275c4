package io.leeway.model.roster;

import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the members of one message. Neighbours are much alike, so a member shares each part whose
 * bytes are those of the member before it.
 */
final class MemberReader {
  private static final class Part<T> {
    private final Function<WireReader, T> decode;
    private @Nullable T last;
    private int from;
    private int until;

    Part(Function<WireReader, T> decode) {
      this.decode = decode;
    }

    T read(WireReader in) {
      if (last == null || !in.skipRepetition(from, until)) {
        from = in.position();
        last = decode.apply(in);
        until = in.position();
      }
      return last;
    }
  }

  /**
   * These texts have lately been interned, which takes ten times as long as finding them here.
   * Threads that race only repeat the work.
   */
  private static final @Nullable String[] INTERNED = new String[1 << 14];

  private final List<Part<String>> labelTexts = new ArrayList<>();
  private final Part<Limits> limits = new Part<>(Limits::read);
  private final Part<MemberMetrics> metrics = new Part<>(MemberMetrics::read);

  Member read(WireReader in) {
    return new Member(in.text(), readLabels(in), limits.read(in), metrics.read(in), in.unsigned());
  }

  static String intern(String text) {
    int slot = HashCommon.mix(text.hashCode()) & (INTERNED.length - 1);
    String known = INTERNED[slot];
    if (known == null || !known.equals(text)) {
      known = text.intern();
      INTERNED[slot] = known;
    }
    return known;
  }

  private MemberLabels readLabels(WireReader in) {
    int count = in.length();
    WireReader.require(count <= Names.MAX_LABELS, "a source has too many labels");
    String[] texts = new String[2 * count];
    while (labelTexts.size() < texts.length) {
      labelTexts.add(new Part<>(next -> intern(next.text())));
    }
    for (int at = 0; at < texts.length; at += 2) {
      texts[at] = labelTexts.get(at).read(in);
      texts[at + 1] = labelTexts.get(at + 1).read(in);
      WireReader.require(
          at == 0 || texts[at - 2].compareTo(texts[at]) < 0, "labels are out of order");
    }
    return new MemberLabels(texts);
  }
}
