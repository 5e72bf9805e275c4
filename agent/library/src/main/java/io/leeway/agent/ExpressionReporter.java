package io.leeway.agent;

import io.leeway.agent.series.ClockSlips;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.Streaks;
import io.leeway.agent.series.graph.ExpressionReader;
import io.leeway.agent.series.graph.LimitMeter;
import io.leeway.agent.series.graph.Sheet;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.datagram.BudgetShare.Budget;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.ExpressionPiece;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.datagram.ListedSeries;
import io.leeway.protocol.datagram.ReplayPiece;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.datagram.Streak;
import io.leeway.protocol.datagram.StreakRequest;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.Readings;
import io.leeway.protocol.keyed.ReadingsEncoder;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MalformedMessageException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the server expressions that relays have ordered, and reads them for reports. */
final class ExpressionReporter {

  /** Agents that share a thread make one report at a time, and so need only one set of rows. */
  private static final ThreadLocal<Readings> READINGS = ThreadLocal.withInitial(Readings::new);

  /** Agents that share a process decode each expression once, and share the result. */
  private static final Map<EncodedExpression, WeakReference<Decoded>> IN_USE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** The expression is empty if this build cannot read it, and is then reported as unknown. */
  private record Decoded(EncodedExpression encoded, Optional<ServerExpression> expression) {}

  /** An expression that has been ordered, and the number of the token that it is charged to. */
  private record Ordered(Decoded decoded, int token) {
    boolean isQuestion() {
      return token == ExpressionOrder.TOKEN_OF_QUESTIONS;
    }
  }

  /** A condition on each series, and its row in the readings. */
  private record Condition(int row, Streaks streaks) {}

  /**
   * Readings that were encoded ahead of their instant. They hold between two times, unless the
   * store's results have come to have another edition.
   */
  private record Draft(EncodedReadings readings, long fromUs, long untilUs, long edition) {}

  /** An evaluation logs its results within about this long of its scrape. */
  private static final long EVALUATION_US = 2_000;

  private final SeriesStore store;
  private final GaugeSeries gauges;
  private final ReadingsEncoder encoder = new ReadingsEncoder();

  private final Map<Long, Ordered> byId = new LinkedHashMap<>();

  private final Map<Long, Condition> conditions = new LinkedHashMap<>();
  private final ExpressionPieces pieces = new ExpressionPieces();
  private int reportBytes;
  private Sheet sheet = new Sheet();
  private @Nullable Draft draft;
  private final List<Long> questionIds = new ArrayList<>(0);
  private int charges;

  private final DroppedWindows droppedWindows = new DroppedWindows();
  private final DroppedWindows droppedOfQuestions = new DroppedWindows();

  private final RecentReplies replies = new RecentReplies();

  /** What remains to be remembered of the last beat, which must not delay its report. */
  private final List<Runnable> afterReport = new ArrayList<>(0);

  ExpressionReporter(SeriesStore store, GaugeSeries gauges) {
    this.store = store;
    this.gauges = gauges;
  }

  void obey(ExpressionPiece piece) {
    pieces.take(piece).ifPresent(this::obey);
  }

  void obey(ExpressionOrder order) {
    boolean onlyAdds = true;
    for (long id : order.dropped()) {
      Ordered dropped = byId.remove(id);
      conditions.remove(id);
      if (dropped != null) {
        dropped
            .decoded()
            .expression()
            .ifPresent(dropped.isQuestion() ? droppedOfQuestions::add : droppedWindows::add);
        onlyAdds = false;
      }
    }
    List<Ordered> fresh = new ArrayList<>();
    for (ExpressionOrder.Addition added : order.added()) {
      Ordered known = byId.get(added.expression().id());
      if (known == null
          ? byId.size() < EncodedReadings.MAX_EXPRESSIONS
          : known.token() != added.token()) {
        Ordered ordered = new Ordered(decode(added.expression()), added.token());
        byId.put(added.expression().id(), ordered);
        fresh.add(ordered);
        onlyAdds &= known == null;
      }
    }
    if (!onlyAdds) {
      evaluateAll();
    } else if (!fresh.isEmpty()) {
      List<ServerExpression> expressions = expressionsOf(fresh);
      gauges.atInstant().addExpressions(expressions, questionsOf(fresh));
      store.addExpressions(expressions, questionsOf(fresh));
      fresh.forEach(this::addLine);
    }
  }

  void onNewId() {
    store.onNewId();
  }

  void onOldId() {
    store.onOldId();
  }

  /** Takes what {@link ClockSlips#onTime} does, and returns whether the clock has slipped. */
  boolean onTime(TimeFix now, List<ClockStep> steps) {
    boolean hadNeverSlipped = store.slips().isEmpty();
    boolean hasSlipped = store.slips().onTime(now, steps);
    if (hasSlipped) {
      conditions.values().forEach(condition -> condition.streaks().interrupt());
      if (hadNeverSlipped) {
        evaluateAll();
      }
    }
    return hasSlipped;
  }

  void recover() {
    dropDraft();
    encoder.startAgain();
    evaluateAll();
  }

  void takeOver(ExpressionReporter predecessor) {
    byId.putAll(predecessor.byId);
    evaluateAll();
  }

  private void evaluateAll() {
    dropDraft();
    List<ServerExpression> all = expressionsOf(byId.values());
    gauges.atInstant().setExpressions(all, questionsOf(byId.values()));
    all.addAll(droppedWindows.windows());
    List<ServerExpression> questions = questionsOf(byId.values());
    for (ServerExpression window : droppedOfQuestions.windows()) {
      if (!all.contains(window)) {
        all.add(window);
        questions.add(window);
      }
    }
    store.setExpressions(all, questions);
    sheet = new Sheet();
    questionIds.clear();
    charges = 0;
    byId.values().forEach(this::addLine);
  }

  private void addLine(Ordered ordered) {
    dropDraft();
    Decoded decoded = ordered.decoded();
    ExpressionReader reader =
        decoded.expression().map(this::readerOf).orElse(ExpressionReader.NOT_EVALUATED);
    int row = sheet.add(decoded.encoded().id(), ordered.token(), reader);
    decoded
        .expression()
        .ifPresent(
            expression -> {
              store.charge(expression, ordered.token());
              gauges.atInstant().charge(expression, ordered.token());
            });
    if (conditions.containsKey(decoded.encoded().id())
        || decoded.expression().filter(Streak::isKeptOf).isPresent()) {
      conditions.compute(
          decoded.encoded().id(),
          (id, known) -> new Condition(row, known == null ? new Streaks() : known.streaks()));
    }
    charges = Report.chargesWith(charges, decoded.encoded().id(), ordered.token());
    if (ordered.isQuestion() && questionIds.size() < Report.MAX_QUESTIONS) {
      questionIds.add(decoded.encoded().id());
    }
  }

  int charges() {
    return charges;
  }

  List<Long> questionIds() {
    return List.copyOf(questionIds);
  }

  /**
   * The sheet reads a store's own reader fastest, so a clock that has never slipped costs nothing.
   */
  private ExpressionReader readerOf(ServerExpression expression) {
    ExpressionReader reader = gauges.readerOf(expression);
    return store.slips().isEmpty() ? reader : store.allowingForSlips(expression, reader);
  }

  private static List<ServerExpression> questionsOf(Collection<Ordered> some) {
    return expressionsOf(some.stream().filter(Ordered::isQuestion).toList());
  }

  private static List<ServerExpression> expressionsOf(Collection<Ordered> some) {
    List<ServerExpression> expressions = new ArrayList<>(some.size());
    some.forEach(it -> it.decoded().expression().ifPresent(expressions::add));
    return expressions;
  }

  Streak replyTo(StreakRequest request, long incarnation) {
    return streaksOf(request.expression()).replyTo(request, incarnation);
  }

  /** Answers a request of {@link ListedSeries}. It returns null until it has a beat's list. */
  @Nullable ReplayPiece replyOfSeries(ReplayRequest request, long incarnation) {
    return replies.pieceOf(
        request,
        incarnation,
        () -> {
          boolean isForAFormula =
              Optional.ofNullable(byId.get(request.expression()))
                  .flatMap(ordered -> ordered.decoded().expression())
                  .filter(Streak::isForAFormula)
                  .isPresent();
          ListedSeries part =
              streaksOf(request.expression()).listFrom(request.fromUs(), isForAFormula);
          return part == null ? null : part.toBytes();
        });
  }

  /** Answers a request of {@link ForgottenValues}. It returns null if it cannot at this moment. */
  @Nullable ReplayPiece replyOfSenders(ReplayRequest request, TimeFix now, long incarnation) {
    return replies.pieceOf(
        request,
        incarnation,
        () -> {
          ForgottenValues values = readForgotten(request, now);
          return values == null ? null : values.toBytes();
        });
  }

  /** Answers a request of a {@link SenderCensus}. It returns null if it cannot at this moment. */
  @Nullable ReplayPiece replyOfCensus(
      ReplayRequest request, SenderCensus.Scope scope, TimeFix now, long incarnation) {
    long atUs = now.monotonicBefore(request.fromUs());
    return replies.pieceOf(
        request,
        incarnation,
        () ->
            Optional.ofNullable(byId.get(request.expression()))
                .flatMap(ordered -> ordered.decoded().expression())
                .map(expression -> store.countSenders(expression, scope, atUs))
                .map(SenderCensus::toBytes)
                .orElse(null));
  }

  /** Only a question shows that a list which tests nothing is an alert's, and needs streaks. */
  private Streaks streaksOf(long expression) {
    Condition condition = conditions.get(expression);
    Ordered ordered = byId.get(expression);
    if (condition != null) {
      return condition.streaks();
    } else if (ordered != null
        && ordered.decoded().expression().filter(Streak::mayBeKeptOf).isPresent()) {
      conditions.put(expression, new Condition(0, new Streaks()));
      evaluateAll();
    }
    return new Streaks();
  }

  private @Nullable ForgottenValues readForgotten(ReplayRequest request, TimeFix now) {
    if (ForgottenValues.areDroppedBy(request)) {
      long askedAtUs = -request.untilUs();
      if (now.time().earliestUs() > askedAtUs + CatalogTimes.ORDER_TO_FORGET_US) {
        return null;
      }
      store.dropSilentSenders();
      return ForgottenValues.UNKNOWN;
    }
    Ordered ordered = byId.get(request.expression());
    ServerExpression asked = ordered == null ? null : ordered.decoded().expression().orElse(null);
    return asked == null
        ? ForgottenValues.NONE
        : store.readForgotten(asked, now.monotonicBefore(request.fromUs()));
  }

  /** The relay lacks names that earlier reports spelt out. */
  void onNewReader() {
    dropDraft();
    encoder.startAgain();
  }

  /**
   * Encodes the readings of an instant that lies between two later times, so that its report has
   * little left to do. Conditions need the readings themselves, and so get no draft.
   */
  void draft(long fromUs, long untilUs) {
    dropDraft();
    long edition = sheet.isSteady() && conditions.isEmpty() ? store.editionOfResults() : -1;
    if (edition >= 0 && !byId.isEmpty()) {
      Readings readings = readSheet(fromUs, untilUs);
      if (sheet.isSteady() && encoder.hasNamedAllOf(readings)) {
        draft = new Draft(encoder.encode(readings), fromUs, untilUs, edition);
      }
    }
  }

  private void dropDraft() {
    if (draft != null && draft.readings().hasNewNames()) {
      encoder.startAgain();
    }
    draft = null;
  }

  /**
   * Returns how long before an instant its readings should begin. That is the longest lag that a
   * clock can hide, unless a scrape within it would widen them.
   */
  long coverUs(long instantUs, long shortestUs) {
    long longestUs = ClockTimes.UNSEEN_LAG_US;
    return store.wasScrapedBetween(instantUs - longestUs - EVALUATION_US, instantUs - shortestUs)
        ? shortestUs
        : longestUs;
  }

  /** For an instant between two readings of the monotonic clock. Null if there are none. */
  @Nullable EncodedReadings read(long fromUs, long untilUs) {
    boolean hasExpired = droppedWindows.expire(untilUs);
    if (droppedOfQuestions.expire(untilUs) || hasExpired) {
      evaluateAll();
    }
    if (byId.isEmpty()) {
      return null;
    }
    Draft made = draft;
    EncodedReadings encoded;
    if (made != null
        && made.fromUs() <= fromUs
        && untilUs <= made.untilUs()
        && made.edition() == store.editionOfResults()) {
      encoded = made.readings();
      draft = null;
    } else {
      dropDraft();
      gauges.atInstant().evaluate(fromUs, untilUs);
      encoded = encoder.encode(readSheet(fromUs, untilUs));
    }
    reportBytes = encoded.size();
    return encoded;
  }

  private Readings readSheet(long fromUs, long untilUs) {
    store.beginReport();
    Readings readings = READINGS.get();
    readings.clear(encoder.keys());
    sheet.read(fromUs, untilUs, readings);
    return readings;
  }

  /** Shows the use of each budget, through the meter that is given for it. */
  void measure(Function<Budget, LimitMeter> meters) {
    if (!byId.isEmpty()) {
      meters.apply(Budget.EXPRESSIONS).accept(byId.size(), EncodedReadings.MAX_EXPRESSIONS);
      meters.apply(Budget.REPORT_BYTES).accept(reportBytes, EncodedReadings.MAX_BYTES);
      store.measure(meters.apply(Budget.WINDOW_NUMBERS), meters.apply(Budget.INPUT_SERIES));
    }
  }

  /** Reads the first report of a beat, and remembers of which series each condition held. */
  @Nullable EncodedReadings readBeat(long fromUs, long untilUs, long beatUs, Timetable timetable) {
    EncodedReadings encoded = read(fromUs, untilUs);
    Readings readings = READINGS.get();
    conditions.forEach(
        (id, condition) -> {
          Unknown reason = readings.reason(condition.row());
          if (reason == null) {
            condition.streaks().note(readings.values(), condition.row(), beatUs, timetable);
          } else if (reason == Unknown.LIST_OVERFLOWS) {
            afterReport.add(
                () -> noteOverflow(id, condition.streaks(), fromUs, untilUs, beatUs, timetable));
          }
        });
    return encoded;
  }

  /** Remembers the series of the conditions that the report which was just sent had no room for. */
  void onReportSent() {
    afterReport.forEach(Runnable::run);
    afterReport.clear();
  }

  private void noteOverflow(
      long id, Streaks streaks, long fromUs, long untilUs, long beatUs, Timetable timetable) {
    int taken = conditions.values().stream().mapToInt(it -> it.streaks().size()).sum();
    int room = SeriesLimits.SERIES_AT_FAULT - taken + streaks.size();
    Optional.ofNullable(byId.get(id))
        .flatMap(ordered -> ordered.decoded().expression())
        .map(expression -> store.readOverflow(expression, fromUs, untilUs, room))
        .ifPresent(all -> streaks.note(all, 0, beatUs, timetable));
  }

  private static Decoded decode(EncodedExpression encoded) {
    WeakReference<Decoded> shared = IN_USE.get(encoded);
    Decoded decoded = shared == null ? null : shared.get();
    if (decoded == null) {
      decoded = new Decoded(encoded, tryToDecode(encoded));
      // The map would otherwise keep its earlier key, which nothing holds.
      IN_USE.remove(encoded);
      IN_USE.put(encoded, new WeakReference<>(decoded));
    }
    return decoded;
  }

  private static Optional<ServerExpression> tryToDecode(EncodedExpression encoded) {
    try {
      return Optional.of(encoded.decode());
    } catch (MalformedMessageException e) {
      return Optional.empty();
    }
  }
}
