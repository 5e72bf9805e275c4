package io.leeway.catalog.state;

import io.leeway.model.membership.RunId;
import io.leeway.protocol.wire.WireReader;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * The number of each source's recorded run. A snapshot shares its parts, and each is copied when it
 * is next changed, so no one step copies a whole fleet.
 */
final class RunNumbers {
  private static final int PARTS = 251;

  private final List<Object2LongLinkedOpenHashMap<String>> parts =
      new ArrayList<>(Collections.nCopies(PARTS, new Object2LongLinkedOpenHashMap<>(0)));

  /** The parts that nothing else refers to. */
  private final BitSet own = new BitSet();

  RunId of(String source) {
    return new RunId(source, parts.get(partOf(source)).getOrDefault(source, RunId.UNKNOWN));
  }

  /** A run whose number is unknown removes its source. */
  void put(RunId run) {
    int part = partOf(run.source());
    if (!own.get(part)) {
      parts.set(part, parts.get(part).clone());
      own.set(part);
    }
    if (run.number() == RunId.UNKNOWN) {
      parts.get(part).removeLong(run.source());
    } else {
      parts.get(part).put(run.source(), run.number());
    }
  }

  void write(SnapshotDraft draft) {
    List<Object2LongMap<String>> shared = List.copyOf(parts);
    own.clear();
    draft.later(
        out -> {
          out.unsigned(shared.stream().mapToInt(Object2LongMap::size).sum());
          shared.stream()
              .flatMap(part -> part.object2LongEntrySet().stream())
              .forEachOrdered(run -> new RunId(run.getKey(), run.getLongValue()).write(out));
        });
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      put(RunId.read(in));
    }
  }

  private static int partOf(String source) {
    return Math.floorMod(source.hashCode(), PARTS);
  }
}
