package io.leeway.protocol.datagram;

import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * One part of the list of its metrics that an agent of version 11 sends in place of a profile.
 *
 * @param hashes four bytes for each name
 */
public record MetricList(String source, int index, int parts, Bytes hashes) implements Datagram {
  private static final int MAX_PARTS = 16;
  private static final int NAMES_PER_PART = 250;

  /** Returns the parts of a list. It leaves out the names for which there is no room. */
  public static List<MetricList> of(String source, Set<String> metrics) {
    int[] all =
        metrics.stream()
            .mapToInt(NameList::hashOf)
            .sorted()
            .limit((long) MAX_PARTS * NAMES_PER_PART)
            .toArray();
    int count = Math.max(1, (all.length + NAMES_PER_PART - 1) / NAMES_PER_PART);
    List<MetricList> parts = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int names = Math.min(NAMES_PER_PART, all.length - index * NAMES_PER_PART);
      byte[] hashes = new byte[Integer.BYTES * names];
      ByteBuffer.wrap(hashes).asIntBuffer().put(all, index * NAMES_PER_PART, names);
      parts.add(new MetricList(source, index, count, Bytes.of(hashes)));
    }
    return parts;
  }

  /** Reads the joined hashes of all the parts as one job, whose labels are not known. */
  public static Profile joined(ByteBuffer hashes) {
    boolean mayBeCut = hashes.remaining() >= Integer.BYTES * MAX_PARTS * NAMES_PER_PART;
    return mayBeCut
        ? Profile.UNLISTED
        : Profile.of(List.of(new Job(new TreeMap<>(), NameList.ofHashes(hashes), false)));
  }

  @Override
  public void write(WireWriter out) {
    hashes.write(out.text(source).unsigned(index).unsigned(parts));
  }

  static MetricList read(WireReader in) {
    MetricList part = new MetricList(in.text(), in.index(), in.index(), Bytes.read(in));
    WireReader.require(part.index < part.parts && part.parts <= MAX_PARTS, "no such part");
    return part;
  }
}
