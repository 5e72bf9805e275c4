package io.leeway.protocol.datagram;

import static net.jqwik.api.Combinators.combine;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Bytes;
import java.util.TreeMap;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ArbitrarySupplier;

/** Generates every kind of datagram. */
final class Datagrams implements ArbitrarySupplier<Datagram> {
  private final Arbitrary<String> id =
      Arbitraries.strings().alpha().withChars("-. é字").ofMinLength(1).ofMaxLength(30);
  private final Arbitrary<String> name =
      Arbitraries.strings().alpha().ofMinLength(1).ofMaxLength(20);
  private final Arbitrary<Long> signed = Arbitraries.longs();
  private final Arbitrary<Long> unsigned = Arbitraries.longs().greaterOrEqual(0);
  private final Arbitrary<Boolean> flag = Arbitraries.of(true, false);
  private final Arbitrary<Float> level =
      Arbitraries.oneOf(
          Arbitraries.floats(), Arbitraries.of(Float.NEGATIVE_INFINITY, Float.POSITIVE_INFINITY));

  @Override
  public Arbitrary<Datagram> get() {
    return Arbitraries.<Datagram>oneOf(
        combine(
                id,
                signed,
                signed,
                Arbitraries.of(true, false),
                Arbitraries.maps(name, id).ofMaxSize(6).map(TreeMap::new),
                name.list().ofMaxSize(6))
            .as(Hello::new),
        combine(
                id,
                signed,
                signed,
                signed,
                unsigned,
                flag,
                flag,
                readings().list().ofMaxSize(Datagram.MAX_GAUGES))
            .as(Report::new),
        combine(
                id,
                signed,
                Arbitraries.integers().between(0, Datagram.MAX_GAUGES),
                Arbitraries.doubles(),
                brackets(),
                flag)
            .as(Move::new),
        combine(id, signed, flag).as(ReportRequest::new),
        combine(
                id,
                signed,
                echoes(),
                timetables(),
                Arbitraries.longs().between(0, ReportTimes.SPREAD_US),
                flag,
                unsigned,
                rules().list().ofMaxSize(Datagram.MAX_GAUGES))
            .as(Order::new),
        id.map(StandbyReply::new),
        combine(
                id,
                signed,
                signed.list().ofMaxSize(9),
                name.map(SeriesSelector::of)
                    .map(EncodedExpression::of)
                    .map(expression -> new ExpressionOrder.Addition(expression, 0))
                    .list()
                    .ofMaxSize(9))
            .as(ExpressionOrder::new),
        combine(
                id,
                signed,
                unsigned,
                Arbitraries.integers().between(0, 2),
                Arbitraries.just(3),
                Arbitraries.bytes().array(byte[].class).map(Bytes::of))
            .as(Fragment::new),
        combine(id, name.list().ofMaxSize(9)).as(FailingInputs::new),
        combine(id, Arbitraries.of(BudgetShare.Budget.class), Arbitraries.integers().between(1, 99))
            .as((source, budget, limit) -> new BudgetShare(source, budget, limit / 2, limit)),
        combine(id, name.set().ofMaxSize(9))
            .as((source, names) -> MetricList.of(source, names).get(0)),
        combine(id, signed, unsigned, signed, Arbitraries.bytes().array(byte[].class).ofMaxSize(99))
            .as(
                (source, run, serial, key, bytes) ->
                    new ProfilePart(source, run, serial, key, 1, 2, Bytes.of(bytes))),
        combine(id, signed, Arbitraries.integers().between(0, 32)).as(ProfileRequest::new),
        streakRequests(),
        replayRequests(),
        combine(
                replayRequests(),
                signed,
                Arbitraries.integers().between(0, 99_999),
                Arbitraries.bytes().array(byte[].class).map(Bytes::of))
            .as(ReplayPiece::new),
        combine(streakRequests(), signed, signed, signed).as(Streak::new),
        id.map(MovePause::new));
  }

  private Arbitrary<ReplayRequest> replayRequests() {
    Arbitrary<Integer> small = Arbitraries.integers().between(0, 999);
    return combine(id, id, small, name, signed, signed, signed, small).as(ReplayRequest::new);
  }

  private Arbitrary<StreakRequest> streakRequests() {
    return combine(id, id, Arbitraries.integers().between(0, 999), signed, signed, signed)
        .as(StreakRequest::new);
  }

  private Arbitrary<MoveRule> rules() {
    Arbitrary<MoveRule.Tail> tail = combine(level, level, level).as(MoveRule.Tail::new);
    return combine(level, tail, tail).as(MoveRule::new);
  }

  private Arbitrary<Reading> readings() {
    Arbitrary<Double> value = Arbitraries.doubles().between(-1e6, 1e6);
    Arbitrary<Float> spike = Arbitraries.oneOf(Arbitraries.floats(), Arbitraries.just(Float.NaN));
    Arbitrary<Reading> known =
        combine(value, Arbitraries.of(0.0, 0.1), spike, spike)
            .as((lo, range, peak, trough) -> new Reading(lo, lo + range, peak, trough));
    return Arbitraries.oneOf(known, Arbitraries.just(Reading.UNKNOWN));
  }

  private Arbitrary<Echo> echoes() {
    return combine(signed, unsigned, brackets()).as(Echo::new);
  }

  private Arbitrary<Timetable> timetables() {
    return Arbitraries.longs().between(2_000_000, 60_000_000).map(Timetable::new);
  }

  private Arbitrary<TimeInterval> brackets() {
    return combine(signed, unsigned)
        .as((start, width) -> new TimeInterval(start / 2, start / 2 + width / 2));
  }
}
