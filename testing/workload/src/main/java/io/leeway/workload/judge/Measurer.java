package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerRow.Status;
import io.leeway.workload.record.TrafficRow;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out a run's {@link Figures}. */
final class Measurer {

  /** The warm lag counts from this long before the measured part: longer than any window. */
  private static final long RUN_UP_US = 40_000_000;

  /** A region that is cut off must answer its own queries from this long after the cut. */
  private static final long REGION_SETTLES_US = 5_000_000;

  private final History history;
  private final TrafficCurve traffic;
  private final Collection<QueryHistory> queries;
  private final Span measured;

  Measurer(History history, TrafficCurve traffic) {
    this.history = history;
    this.traffic = traffic;
    this.queries = history.queries.values();
    this.measured = history.measured();
  }

  Figures figures(int notices, Figures.@Nullable Tracked tracked, long[] worstLagsUs) {
    List<RecordedFault> foreground =
        history.incidents.stream()
            .filter(incident -> !history.workload.faults().get(incident.line()).background())
            .toList();
    List<Span> troubled = history.incidents.stream().map(RecordedFault::withAftermath).toList();
    return new Figures(
        count(Status.BOUNDED),
        count(Status.WIDENED),
        count(Status.UNAVAILABLE),
        notices,
        HeldAnswers.boundedShare(queries, List.of(measured)),
        HeldAnswers.boundedShare(queries, measured.without(troubled)),
        AbsenceFigures.of(history, measured.without(troubled)),
        tracked,
        seconds(
            answers()
                .filter(answer -> answer.bounded() && measured.holds(answer.receivedUs()))
                .mapToLong(answer -> answer.receivedUs() - answer.timestampUs())),
        seconds(
            history.requests.stream()
                .filter(this::isMeasured)
                .mapToLong(request -> request.ackedUs() - request.sentUs())),
        seconds(queries.stream().flatMapToLong(this::waitsForBoundedUs)),
        history.requests.stream().filter(request -> !request.acked()).count(),
        new Figures.Traffic(
            meanPercent(TrafficRow::sourceMessages),
            meanPercent(TrafficRow::coordinatorMessages),
            meanPercent(TrafficRow::coordinatorReports),
            meanPercent(TrafficRow::allMessages),
            traffic.meanPerSecond(TrafficRow::coordinatorBytes, measured),
            traffic.meanPerSecond(TrafficRow::sourceBytes, measured),
            peak(measured)),
        worstLagS(worstLagsUs, 0),
        worstLagS(worstLagsUs, history.workload.outline().warmupUs() - RUN_UP_US),
        history.run.clockSlackUs() / 1e6,
        foreground.parallelStream().map(this::figures).toList());
  }

  private Figures.OfFault figures(RecordedFault incident) {
    Span span = incident.span();
    boolean silences = incident.kind().silences();
    List<QueryHistory> standing =
        incident.dependent().stream().filter(q -> q.firstAckUs() <= span.fromUs()).toList();
    List<QueryHistory> independent =
        queries.stream().filter(query -> !incident.dependent().contains(query)).toList();
    Span toFlag =
        new Span(span.fromUs(), Math.max(span.untilUs(), span.fromUs() + Leases.FLAG_WITHIN_US));
    Span toRecover = new Span(silences ? span.untilUs() : span.fromUs(), history.run.endUs());
    List<Span> troubled = List.of(incident.withAftermath().within(measured));
    return new Figures.OfFault(
        incident.line(),
        incident.kind(),
        (span.fromUs() - history.run.startUs()) / 1e6,
        span.lengthUs() / 1e6,
        incident.sources().cardinality(),
        incident.dependent().size(),
        silences ? HeldAnswers.secondsUntilFlagged(standing, toFlag) : null,
        HeldAnswers.secondsUntil(Quality.BOUNDED, standing, toRecover, span.fromUs()),
        HeldAnswers.secondsUntil(Quality.USABLE, standing, toRecover, span.fromUs()),
        HeldAnswers.boundedShare(incident.dependent(), troubled),
        HeldAnswers.boundedShare(independent, troubled),
        usableShareInside(incident),
        peak(span));
  }

  private @Nullable Double usableShareInside(RecordedFault cut) {
    List<QueryHistory> own =
        history.insides.stream()
            .filter(side -> side.line() == cut.line())
            .flatMap(side -> queries.stream().filter(query -> isOwn(query, side)))
            .toList();
    Span owed = new Span(cut.span().fromUs() + REGION_SETTLES_US, cut.span().untilUs());
    return owed.lengthUs() == 0 ? null : AbsenceFigures.usableShare(own, List.of(owed));
  }

  private boolean isOwn(QueryHistory query, RecordedFault side) {
    return history.isWatchedBy(query, side.clients())
        && query.members.sources(run -> true).findAny().isPresent()
        && query.members.sources(run -> true).noneMatch(side.sources()::get);
  }

  private double worstLagS(long[] byStepUs, long sinceUs) {
    return Arrays.stream(byStepUs)
            .skip(Math.max(0, sinceUs / history.workload.outline().stepUs()))
            .max()
            .orElse(0)
        / 1e6;
  }

  private Stream<ReceivedAnswer> answers() {
    return queries.stream().flatMap(QueryHistory::answers);
  }

  private long count(Status status) {
    return answers().filter(answer -> answer.row().status() == status).count();
  }

  private boolean isMeasured(Request<?> request) {
    int firstStep = Math.max(1, history.workload.outline().warmupSteps());
    return request.acked() && request.operation().step() >= firstStep;
  }

  /**
   * For each put, the time from its ack to the first bounded answer at its revision, if any, less
   * the window.
   */
  private LongStream waitsForBoundedUs(QueryHistory query) {
    return query.puts.stream()
        .filter(this::isMeasured)
        .flatMapToLong(
            put ->
                query
                    .answers()
                    .filter(answer -> answer.bounded() && answer.revision() == put.revision())
                    .mapToLong(
                        answer -> answer.receivedUs() - put.ackedUs() - query.question.windowUs())
                    .map(waitUs -> Math.max(0, waitUs))
                    .min()
                    .stream());
  }

  private double meanPercent(ToLongFunction<TrafficRow> counter) {
    return percent(traffic.meanPerSecond(counter, measured));
  }

  private Figures.Peak peak(Span span) {
    return new Figures.Peak(
        percent(traffic.peakPerSecond(TrafficRow::sourceMessages, span)),
        percent(traffic.peakPerSecond(TrafficRow::coordinatorMessages, span)));
  }

  private double percent(double messagesPerSecond) {
    return 100 * messagesPerSecond / history.workload.streamingMessagesPerSecond();
  }

  private static Figures.@Nullable Seconds seconds(LongStream delaysUs) {
    long[] sorted = delaysUs.sorted().toArray();
    return sorted.length == 0
        ? null
        : new Figures.Seconds(
            percentile(sorted, 50), percentile(sorted, 99), percentile(sorted, 100));
  }

  private static double percentile(long[] sortedUs, long percent) {
    return sortedUs[(int) ((percent * sortedUs.length + 99) / 100) - 1] / 1e6;
  }
}
