package io.leeway.server.timeline;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.Reason;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.series.Point;
import io.leeway.server.series.Point.Ends;
import io.leeway.server.series.Point.Summary;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.Row;
import io.leeway.server.series.Row.Track;
import io.leeway.server.series.TrackName;
import io.leeway.server.store.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A row as the body of an entry. A track's length lets a read skip it.
 *
 * <pre>
 * row:     | history | revision | resolution | abridged | unlisted labels | count | tracks |
 * track:   | name | length | is a ranking | best rank | worst rank | count | points |
 * point:   | state and flags (1) | reason | members | missing | excluded | interval | reported |
 * summary: | point | start | length | answers | usable answers | mixed | usable | mean |
 * </pre>
 */
final class RowCodec {
  private static final int WITHIN_BOUND = 1 << 6;

  /** What comes before an interval. A usable one is mostly the certain one again. */
  private static final int ABSENT = 0;

  private static final int GIVEN = 1;
  private static final int REPEATED = 2;

  private RowCodec() {}

  static Entry encode(Row row, String owner) {
    WireWriter out = new WireWriter(16 + 64 * row.tracks().size());
    row.history().write(out);
    out.unsigned(row.revision()).choice(row.resolution()).flag(row.isAbridged());
    out.list(row.unlisted(), TrackName::write).unsigned(row.tracks().size());
    WireWriter rest = new WireWriter();
    for (Track track : row.tracks()) {
      rest.clear().flag(track.isRanking()).unsigned(track.bestRank()).unsigned(track.worstRank());
      rest.list(track.points(), (point, to) -> write(point, row.fromUs(), to));
      out.bytes(track.name().bytes()).unsigned(rest.size()).append(rest);
    }
    return new Entry(row.query(), owner, row.fromUs(), row.untilUs(), out.toBytes());
  }

  /** Reads the whole answer's track, and the others that are wanted. */
  static Row decode(Entry entry, Predicate<TrackName> isWanted) {
    return decode(entry, isWanted, HistoryId.UNKNOWN);
  }

  /** The same, but a row of another history than a known one is given the revision 0. */
  static Row decode(Entry entry, Predicate<TrackName> isWanted, HistoryId present) {
    WireReader in = WireReader.ofTrusted(entry.body());
    HistoryId history = HistoryId.read(in);
    long revision = revisionIn(present, history, in.unsigned());
    Resolution resolution = in.choice(Resolution.values());
    boolean isAbridged = in.flag();
    List<Map<String, String>> unlisted = in.list(TrackName::read);
    List<Track> tracks = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      TrackName name = TrackName.of(in.bytes());
      int length = in.length();
      if (name.isWhole() || isWanted.test(name)) {
        boolean isRanking = in.flag();
        int bestRank = in.index();
        int worstRank = in.index();
        List<Point> points = in.list(each -> read(each, entry, revision, resolution));
        tracks.add(new Track(name, points, isRanking, bestRank, worstRank));
      } else {
        in.moveTo(in.position() + length);
      }
    }
    return new Row(entry.key(), history, resolution, tracks, unlisted, isAbridged);
  }

  static boolean isBeat(Entry entry) {
    WireReader in = WireReader.ofTrusted(entry.body());
    HistoryId.read(in);
    in.unsigned();
    return in.choice(Resolution.values()) == Resolution.BEAT;
  }

  /** Another history of the catalog may have given the same revision to another expression. */
  static long revisionIn(HistoryId present, HistoryId history, long revision) {
    return !present.isKnown() || present.equals(history) ? revision : 0;
  }

  private static void write(Point point, long rowFromUs, WireWriter out) {
    int bits = States.bitsOf(point.status(), point.actOn(), point.alert());
    out.octet(point.withinBound() ? bits | WITHIN_BOUND : bits).text(States.nameOf(point.reason()));
    out.unsigned(point.members()).unsigned(point.missing()).unsigned(point.excluded());
    Ends certain =
        point.lo() == null || point.hi() == null ? null : new Ends(point.lo(), point.hi());
    write(certain, null, out);
    write(point.reported(), certain, out);
    Summary summary = point.summary();
    if (summary != null) {
      out.signed(point.timestampUs() - rowFromUs).signed(point.expiresUs() - point.timestampUs());
      out.unsigned(summary.answers()).unsigned(summary.usableAnswers()).flag(summary.mixed());
      write(summary.usable(), point.reported() == null ? certain : point.reported(), out);
      out.optional(summary.mean(), (mean, to) -> to.float64(mean));
    }
  }

  private static Point read(WireReader in, Entry row, long revision, Resolution resolution) {
    int bits = in.octet();
    Reason reason = States.reasonNamed(in.text());
    int members = in.index();
    int missing = in.index();
    int excluded = in.index();
    Ends certain = readEnds(in, null);
    Ends reported = readEnds(in, certain);
    long fromUs = row.fromUs();
    long untilUs = row.untilUs();
    Summary summary = null;
    if (resolution != Resolution.BEAT) {
      fromUs += in.signed();
      untilUs = fromUs + in.signed();
      int answers = in.index();
      int usableAnswers = in.index();
      boolean mixed = in.flag();
      Ends usable = readEnds(in, reported == null ? certain : reported);
      summary =
          new Summary(answers, usableAnswers, usable, in.optional(WireReader::float64), mixed);
    }
    return new Point(
        fromUs,
        untilUs,
        revision,
        States.statusIn(bits),
        certain == null ? null : certain.lo(),
        certain == null ? null : certain.hi(),
        reason,
        members,
        missing,
        excluded,
        reported,
        (bits & WITHIN_BOUND) != 0,
        States.actOnIn(bits),
        States.alertIn(bits),
        summary);
  }

  private static void write(@Nullable Ends ends, @Nullable Ends before, WireWriter out) {
    if (ends == null) {
      out.octet(ABSENT);
    } else if (ends.equals(before)) {
      out.octet(REPEATED);
    } else {
      out.octet(GIVEN).float64(ends.lo()).float64(ends.hi());
    }
  }

  private static @Nullable Ends readEnds(WireReader in, @Nullable Ends before) {
    return switch (in.octet()) {
      case ABSENT -> null;
      case REPEATED -> before;
      default -> new Ends(in.float64(), in.float64());
    };
  }
}
