package io.leeway.relay;

import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Limits the memory that a zone's reports of series keep, with their dictionaries, to a quarter of
 * the heap that the members of subjects leave. Three parts of that go to whoever comes first. The
 * fourth is shared equally, so no source can take the room of a small one. Pieces of reports that
 * wait for others have a fifth.
 */
final class ReportMemory {
  private static final int PARTS_OF_THE_HEAP = 16;
  private static final int PARTS_FOR_ANYONE = 3;

  /** What is kept is counted afresh so many times while one part arrives. */
  private static final int COUNTS_PER_PART = 4;

  private final long heapBytes;
  private final SourceTable sources;
  private final Function<SourceState, Stream<Readings>> collected;

  /** What was last counted, and all that has been admitted since. */
  private long keptBytes;

  private long arrivedBytes;
  private long partBytes;

  /** While room is short it is counted afresh about once a beat, however small the reports are. */
  private int arrivals;

  /** Takes a function that gives a source's readings at the instants that are being collected. */
  ReportMemory(
      long heapBytes, SourceTable sources, Function<SourceState, Stream<Readings>> collected) {
    this.heapBytes = heapBytes;
    this.partBytes = heapBytes / PARTS_OF_THE_HEAP;
    this.sources = sources;
    this.collected = collected;
  }

  /**
   * Takes note of what the members of the zone's subjects take. A fifth of the room always stays.
   */
  void onMembers(long memberBytes) {
    partBytes = Math.max(heapBytes / 5, heapBytes - memberBytes) / PARTS_OF_THE_HEAP;
  }

  /** Returns whether there is room for a report's readings, and if so counts them. */
  boolean admits(SourceState source, EncodedReadings readings, long nowUs) {
    int bytes = readings.footprint();
    onArrival(bytes, nowUs);
    boolean hasRoom =
        keptBytes + bytes <= PARTS_FOR_ANYONE * partBytes
            || keptBy(source) + bytes <= partBytes / sources.all().size();
    keptBytes += hasRoom ? bytes : 0;
    return hasRoom;
  }

  /** Returns whether so many more bytes would leave a whole part free for others. */
  boolean hasAmpleRoomFor(int bytes) {
    return keptBytes + bytes <= (PARTS_FOR_ANYONE - 1) * partBytes;
  }

  void onFragment(Fragment fragment, long nowUs) {
    onArrival(fragment.bytes().length(), nowUs);
  }

  private void onArrival(int bytes, long nowUs) {
    arrivedBytes += bytes;
    boolean isStale = ++arrivals > sources.all().size() && !hasAmpleRoomFor(bytes);
    if (arrivedBytes > partBytes / COUNTS_PER_PART || isStale) {
      arrivals = 0;
      arrivedBytes = 0;
      sources.all().forEach(source -> source.forgetIdleDictionaries(nowUs));
      keptBytes = sources.all().stream().mapToLong(this::keptBy).sum();
      if (sources.all().stream().mapToLong(one -> one.reassembler().footprint()).sum()
          > partBytes) {
        // Honest pieces wait for an instant, so few reports are lost, and those are asked for
        // again.
        sources.all().forEach(one -> one.reassembler().forget());
      }
    }
  }

  private long keptBy(SourceState source) {
    return Readings.footprintOf(
        Stream.concat(collected.apply(source), source.latestReadings()).toList());
  }
}
