package io.leeway.agent;

import static java.util.Objects.requireNonNullElse;

import io.leeway.protocol.datagram.BeatValues;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.ReplayPiece;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.keyed.Rows;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The reports of the latest beats, still encoded, whether or not they arrived. A coordinator asks
 * for them after a gap in the wait of a "for".
 */
final class PastReports {
  /** Sources that share a thread share these. */
  private static final int MAX_BYTES = 4 << 20;

  /** With less room than this, nothing is kept. */
  private static final int LEAST_BYTES = 16 << 10;

  private static final int BYTES_PER_BEAT = 150;
  private static final int BYTES_PER_GAUGE = 48;

  private record Beat(long atUs, List<Reading> gauges, Readings series) {}

  /** Picks one expression's values out of a report. */
  private static final class Finder implements ReadingsDecoder.Sink {
    final Rows rows = new Rows(new KeyTable());
    final long wanted;
    @Nullable List<KeyedValue> found;
    boolean isUnknown;

    Finder(long wanted) {
      this.wanted = wanted;
    }

    @Override
    public boolean begin(long expression) {
      return expression == wanted;
    }

    @Override
    public @Nullable Object testOfKeys() {
      return null;
    }

    @Override
    public boolean accepts(Key key) {
      return true;
    }

    @Override
    public void end(@Nullable Unknown reason, int offset, int size, boolean isPlain) {
      isUnknown = reason != null;
      if (reason == null) {
        found =
            IntStream.range(rows.nextCell() - size, rows.nextCell())
                .mapToObj(this::valueIn)
                .toList();
      }
    }

    private KeyedValue valueIn(int cell) {
      return new KeyedValue(
          rows.keyOf(cell), rows.lo(cell), rows.hi(cell), rows.surely(cell), rows.possibly(cell));
    }
  }

  private final List<String> gaugeNames;
  private final ReadingsDecoder decoder = new ReadingsDecoder();

  /** The latest first. */
  private final Deque<Beat> beats = new ArrayDeque<>(0);

  private int roomBytes = MAX_BYTES;

  /** The first beat that this run reported. */
  private long firstUs = Long.MAX_VALUE;

  PastReports(List<String> gaugeNames) {
    this.gaugeNames = gaugeNames;
  }

  void shareRoomAmong(int sources) {
    int share = MAX_BYTES / Math.max(1, sources);
    if (share < LEAST_BYTES && roomBytes >= LEAST_BYTES) {
      decoder.forget();
      clear();
    }
    roomBytes = share;
  }

  /** Must see every report, since any may spell out names that later ones use. */
  void note(Report report, boolean isNewBeat) {
    firstUs = Math.min(firstUs, report.instantUs());
    if (roomBytes < LEAST_BYTES) {
      return;
    }
    Readings series = report.expressions() == null ? null : decoder.accept(report.expressions());
    if (!isNewBeat) {
      return;
    } else if (!beats.isEmpty() && report.instantUs() <= beats.getFirst().atUs()) {
      // The clock was set back.
      clear();
    }
    beats.addFirst(
        new Beat(report.instantUs(), report.readings(), requireNonNullElse(series, Readings.NONE)));
    while (beats.size() > BeatValues.MAX_BEATS || isOverfull()) {
      beats.removeLast();
    }
  }

  void clear() {
    beats.clear();
  }

  ReplayPiece replyTo(ReplayRequest request, long incarnation) {
    BeatValues whole = new BeatValues();
    if (firstUs <= request.fromUs()
        && (beats.isEmpty() || request.fromUs() < beats.getLast().atUs())) {
      whole.addLoss();
    }
    for (Beat beat : beats) {
      boolean isAsked = request.fromUs() <= beat.atUs() && beat.atUs() <= request.untilUs();
      if (isAsked && !addTo(whole, beat, request)) {
        break;
      }
    }
    return ReplayPiece.of(request, incarnation, whole.toBytes());
  }

  /** The first sum is quick, and counts a dictionary again for each beat that shares it. */
  private boolean isOverfull() {
    long room =
        roomBytes - (long) beats.size() * (BYTES_PER_BEAT + BYTES_PER_GAUGE * gaugeNames.size());
    long atMost = 0;
    for (Beat beat : beats) {
      atMost += beat.series().footprint();
    }
    return atMost > room && Readings.footprintOf(beats.stream().map(Beat::series).toList()) > room;
  }

  /** Returns false if the reply has no more room. */
  private boolean addTo(BeatValues reply, Beat beat, ReplayRequest request) {
    if (request.gauge().isEmpty()) {
      Finder finder = new Finder(request.expression());
      if (!beat.series().read(finder.rows, finder)) {
        return true;
      }
      return finder.found != null
          ? reply.add(beat.atUs(), finder.found)
          : !finder.isUnknown || reply.addWithoutSample(beat.atUs());
    }
    int index = gaugeNames.indexOf(request.gauge());
    Reading gauge = index < 0 ? Reading.UNKNOWN : beat.gauges().get(index);
    return gauge.isKnown()
        ? reply.add(beat.atUs(), List.of(KeyedValue.of(Key.NONE, gauge.lo(), gauge.hi())))
        : reply.addWithoutSample(beat.atUs());
  }
}
