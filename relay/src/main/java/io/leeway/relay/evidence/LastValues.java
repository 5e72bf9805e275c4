package io.leeway.relay.evidence;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.LastValue;
import io.leeway.link.evidence.Layout;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Question;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The value that each source last gave to each question, for as long as no other relay has been
 * active. A source is its id here, so its values outlast its restart. Once it is missing from a
 * question, the {@link ReportTeller} passes its value on.
 *
 * <p>Few values are ever needed, so series are not copied. Their report is held instead, and they
 * are decoded only when it must make way for another.
 */
final class LastValues {
  private static final int SOURCES_PER_PAGE = 32;
  private static final long NEVER = Long.MIN_VALUE;

  /** A coordinator that has just started may take so long to ask all its questions again. */
  private static final int BEATS_TO_PLAN = 30;

  /** The questions that a new source brings to its zone are asked within so many beats. */
  private static final int BEATS_TO_ASK = 5;

  /* These are the fields of an entry. A gauge has its two ends where series have the last two. */
  private static final int INSTANT = 0;
  private static final int KIND = 1;
  private static final int COUNT = 2;
  private static final int FIELDS = 3;

  /** This kind of series is the bits of a NaN, which no gauge's lower end has. */
  private static final long DECODED = -2;

  /*
   * Series that are in a held report have a place, and no entry. From its lowest bit on, a place has
   * the side of the report's shelf, a bit that is always set, the offset plus one, and the count.
   * Each of those is at most 20,000, and has 15 bits.
   */
  private static final int NO_PLACE = 0;
  private static final int IS_PLACE = 2;
  private static final int OFFSET_SHIFT = 2;
  private static final int COUNT_SHIFT = 17;
  private static final int PLACES_PER_PAGE = 256;

  /**
   * The instant of an entry which records that its source was asked, and has never given a value.
   */
  private static final long NOTHING_YET = NEVER + 1;

  private static final class OfSource {
    final String id;

    /** By question. An entry's values are not here if there was no room for them. */
    final Map<OfQuestion, KeyedSummary> decoded = new HashMap<>();

    int decodedValues;

    /** Whether the source joined during the session. */
    boolean isNew;

    /** How many beats had been tallied when it joined. */
    final long joinedAtBeat;

    /** The first instant for which it gave any question a value. */
    long firstValueUs = Long.MAX_VALUE;

    /** Its latest report, if that was between beats, when only some questions took their values. */
    @Nullable SourceReport betweenBeats;

    OfSource(String id, boolean isNew, long joinedAtBeat) {
      this.joinedAtBeat = joinedAtBeat;
      this.id = id;
      this.isNew = isNew;
    }
  }

  /** One question's entries, by the positions of their sources. */
  final class OfQuestion {
    private final long key;
    private final Combination combination;
    private final long askedAtBeat = beats;
    private long[][] pages = {};
    private int[][] places = {};

    private OfQuestion(Question question) {
      this.key = question.key();
      this.combination = question.combination();
    }

    void keepGauge(int position, long instantUs, double lo, double hi) {
      if (instantOf(position) < instantUs) {
        onValue(position);
        forget(position);
        set(position, instantUs, Double.doubleToRawLongBits(lo), Double.doubleToRawLongBits(hi));
      }
    }

    /**
     * Keeps the series at an offset of a source's report.
     *
     * @param inPlaceOfGauge for how many values of a gauge they count, if they stand for one
     */
    void keepSeries(int position, InstantReports reports, int offset, int inPlaceOfGauge) {
      long instantUs = reports.instantUs();
      Readings readings = reports.readingsOf(position);
      int place = inPlaceOfGauge << COUNT_SHIFT | (offset + 1) << OFFSET_SHIFT | IS_PLACE;
      int before = placeOf(position);
      if (before != NO_PLACE && held.moveAcross(shelfOf(position, before), instantUs, readings)) {
        places[position / PLACES_PER_PAGE][position % PLACES_PER_PAGE] = place | (~before & 1);
        onValue(position);
      } else if (instantOf(position, before) < instantUs) {
        replace(position, before, instantUs, readings, place);
      }
    }

    private void replace(int position, int before, long instantUs, Readings readings, int place) {
      onValue(position);
      // Making way for this report must not decode the values that it replaces.
      if (before == NO_PLACE) {
        clear(position);
        sources[position].firstValueUs = Math.min(sources[position].firstValueUs, instantUs);
      } else {
        leave(position, before);
      }
      int shelf = hold(position, instantUs, readings);
      if (shelf >= 0) {
        setPlace(position, place | HeldReports.sideOf(shelf));
      } else {
        decode(position, instantUs, readings, place);
      }
    }

    /** Notes that a source has given values which are not kept. */
    void keepUnknown(int position, long instantUs) {
      if (instantOf(position) < instantUs) {
        onValue(position);
        forget(position);
        set(position, instantUs, DECODED, 0);
      }
    }

    /**
     * Notes that a source was asked, and gave no value. It has given nothing only if it has been
     * asked ever since it joined, or has no such series. Otherwise the question may have replaced
     * one for which it was at fault.
     */
    void keepNothing(int position, long instantUs, boolean hasNoSeries) {
      OfSource source = sources[position];
      if (source.isNew
          && (hasNoSeries
              || (instantUs <= source.firstValueUs
                  && askedAtBeat <= source.joinedAtBeat + BEATS_TO_ASK))
          && instantOf(position) == NEVER) {
        set(position, NOTHING_YET, NEVER, NEVER);
      }
      long lastUs = instantOf(position);
      if (!hasNoSeries && lastUs != NEVER && lastUs < instantUs) {
        LastValue last = lastUs == NOTHING_YET ? LastValue.NOTHING : ReportTeller.UNREAD;
        teller.onLack(position, source.id, key, last);
      }
    }

    /** Notes that a source was asked, and sent no report. */
    void keepAbsence(int position, long instantUs) {
      keepNothing(position, instantUs, /* hasNoSeries= */ false);
      teller.onAbsent(position, sources[position].id);
    }

    /**
     * A source is still asked for an instant or two after its relay has heard of its maintenance.
     */
    private void onValue(int position) {
      teller.onValue(position, key);
      if (resting.get(position)) {
        teller.onLack(position, sources[position].id, key, ReportTeller.UNREAD);
      }
    }

    /**
     * A question ends when its last members enter maintenance, and their reports must outlast it.
     */
    private void end() {
      for (int position : resting.stream().filter(this::hasValue).toArray()) {
        LastValue last = read(position);
        if (last != null) {
          teller.keep(position, sources[position].id, key, last);
        }
      }
      IntStream.range(0, sources.length).forEach(this::clear);
    }

    private boolean hasValue(int position) {
      return instantOf(position) > NOTHING_YET;
    }

    private long instantOf(int position) {
      return instantOf(position, placeOf(position));
    }

    private long instantOf(int position, int place) {
      return place == NO_PLACE ? get(position, INSTANT) : held.instantUs(shelfOf(position, place));
    }

    private int placeOf(int position) {
      int index = position / PLACES_PER_PAGE;
      int[] page = index < places.length ? places[index] : null;
      return page == null ? NO_PLACE : page[position % PLACES_PER_PAGE];
    }

    private void setPlace(int position, int place) {
      int index = position / PLACES_PER_PAGE;
      if (index >= places.length || places[index] == null) {
        places = Arrays.copyOf(places, Math.max(places.length, index + 1));
        places[index] = new int[PLACES_PER_PAGE];
      }
      places[index][position % PLACES_PER_PAGE] = place;
    }

    private void leave(int position, int place) {
      held.removeEntry(shelfOf(position, place));
      setPlace(position, NO_PLACE);
    }

    private long get(int position, int field) {
      int index = position / SOURCES_PER_PAGE;
      long[] page = index < pages.length ? pages[index] : null;
      return page == null ? NEVER : page[position % SOURCES_PER_PAGE * FIELDS + field];
    }

    private void set(int position, long instantUs, long kind, long count) {
      int index = position / SOURCES_PER_PAGE;
      if (index >= pages.length) {
        pages = Arrays.copyOf(pages, index + 1);
      }
      long[] page = pages[index];
      if (page == null) {
        page = new long[SOURCES_PER_PAGE * FIELDS];
        Arrays.fill(page, NEVER);
        pages[index] = page;
      }
      int entry = position % SOURCES_PER_PAGE * FIELDS;
      page[entry + INSTANT] = instantUs;
      page[entry + KIND] = kind;
      page[entry + COUNT] = count;
      if (instantUs > NOTHING_YET) {
        sources[position].firstValueUs = Math.min(sources[position].firstValueUs, instantUs);
      }
    }

    /** Frees what an entry keeps. The entry must then be replaced. */
    private void forget(int position) {
      int place = placeOf(position);
      if (place != NO_PLACE) {
        leave(position, place);
      } else if (get(position, KIND) == DECODED) {
        KeyedSummary values = sources[position].decoded.remove(this);
        sources[position].decodedValues -= values == null ? 0 : values.size();
      }
    }

    private void clear(int position) {
      forget(position);
      if (get(position, INSTANT) != NEVER) {
        set(position, NEVER, NEVER, NEVER);
      }
    }

    private void decode(int position, long instantUs, Readings readings, int place) {
      OfSource source = sources[position];
      KeyedSummary values = source.decodedValues < mostPerSource ? seriesIn(readings, place) : null;
      if (values != null && source.decodedValues + values.size() <= mostPerSource) {
        source.decoded.put(this, values);
        source.decodedValues += values.size();
      }
      set(position, instantUs, DECODED, place >>> COUNT_SHIFT);
    }

    private @Nullable KeyedSummary seriesIn(Readings readings, int place) {
      Rows rows = new Rows(new KeyTable());
      if (!readings.read(((place & ((1 << COUNT_SHIFT) - 1)) >> OFFSET_SHIFT) - 1, rows)) {
        return null;
      }
      rows.close(0);
      return KeyedSummary.of(rows, 0);
    }

    /** Returns the series that count. A NaN does not, among series that stand for a gauge. */
    private List<KeyedValue> counted(KeyedSummary series, boolean standForGauge) {
      return series.listed().stream()
          .filter(value -> !standForGauge || !Folder.isNaN(value.range(), combination))
          .toList();
    }

    /** Takes an entry that has a value, and returns null if there was no room for its series. */
    private @Nullable LastValue read(int position) {
      int place = placeOf(position);
      long instantUs = instantOf(position, place);
      long kind = get(position, KIND);
      long last = place == NO_PLACE ? get(position, COUNT) : place >>> COUNT_SHIFT;
      if (place == NO_PLACE && kind != DECODED) {
        KeyedValue gauge =
            KeyedValue.of(Key.NONE, Double.longBitsToDouble(kind), Double.longBitsToDouble(last));
        return new LastValue(instantUs, 1, List.of(gauge));
      }
      KeyedSummary series =
          place == NO_PLACE
              ? sources[position].decoded.get(this)
              : seriesIn(held.readings(shelfOf(position, place)), place);
      return series == null
          ? null
          : new LastValue(instantUs, Math.max(1, (int) last), counted(series, (int) last != 0));
    }
  }

  private final Long2ObjectMap<OfQuestion> byQuestion = new Long2ObjectOpenHashMap<>();
  private final ZoneBudget budget;
  private final ReportTeller teller = new ReportTeller(this::read);
  private final HeldReports held = new HeldReports();
  private final BitSet resting = new BitSet();

  /** For so many more beats, a question that the layout lacks may be in a plan that is to come. */
  private int beatsOfGrace = BEATS_TO_PLAN;

  private long talliedBeatUs = NEVER;
  private long beats;
  private long talliedUs = NEVER;
  private Map<String, Integer> positions = Map.of();

  /** By position. A vacant slot has a source too, which gives no value. */
  private OfSource[] sources = {};

  private int mostPerSource;
  private long bytesBetweenBeats;

  LastValues(Assignment assignment, ZoneBudget budget) {
    this.budget = budget;
    reassign(assignment);
    Arrays.stream(sources).forEach(source -> source.isNew = false);
  }

  /** Follows a change of the roster, through which a source keeps its values with its position. */
  void reassign(Assignment assignment) {
    List<Assignment.Enrolled> roster = assignment.sources();
    OfSource[] next = Arrays.copyOf(sources, roster.size());
    Map<String, Integer> nextPositions = new HashMap<>();
    for (int position = 0; position < Math.max(sources.length, next.length); position++) {
      String id = position < next.length ? roster.get(position).id() : null;
      if (position >= sources.length || !sources[position].id.equals(id)) {
        for (OfQuestion question : byQuestion.values()) {
          question.clear(position);
        }
        teller.onLeft(position);
        resting.clear(position);
        if (position < sources.length) {
          keepBetweenBeats(sources[position], null);
        }
        if (id != null) {
          next[position] = new OfSource(id, !positions.containsKey(id), beats);
        }
      }
      if (id != null && !roster.get(position).isVacant()) {
        nextPositions.put(id, position);
      }
    }
    sources = next;
    held.resize(next.length);
    positions = nextPositions;
    mostPerSource = budget.cells() / Math.max(1, positions.size());
  }

  OfQuestion of(Question question) {
    OfQuestion entries = byQuestion.get(question.key());
    if (entries == null) {
      entries = new OfQuestion(question);
      byQuestion.put(question.key(), entries);
    }
    return entries;
  }

  /** Forgets the questions that a layout no longer has. */
  void follow(Layout layout) {
    if (beatsOfGrace > 0) {
      return;
    }
    LongSet asked = new LongOpenHashSet();
    BitSet seen = new BitSet();
    for (int number = 0; number < layout.size(); number++) {
      if (layout.subject(number) != null && !seen.get(layout.questionNumber(number))) {
        seen.set(layout.questionNumber(number));
        asked.add(layout.question(number).key());
      }
    }
    for (long key : byQuestion.keySet().toLongArray()) {
      if (!asked.contains(key)) {
        byQuestion.remove(key).end();
      }
    }
    teller.retain(asked::contains, resting);
  }

  /** Carries the values over into a new session. No other relay may have been active since. */
  void carryInto(Assignment next) {
    teller.onNewSession();
    reassign(next);
    resting.clear();
    beatsOfGrace = BEATS_TO_PLAN;
  }

  /** Withholds every value so far, since another relay may have heard later ones. */
  void withhold() {
    teller.withholdUntil(talliedUs);
    for (int position = 0; position < sources.length; position++) {
      if (sources[position].isNew && sources[position].firstValueUs == Long.MAX_VALUE) {
        // It may have given its first values to the other relay.
        forgetAllOf(position);
      }
    }
  }

  void release() {
    teller.release();
  }

  /** Forgets every value, since another relay may have heard later ones. */
  void clear() {
    teller.onCleared();
    for (int position = 0; position < sources.length; position++) {
      forgetAllOf(position);
    }
  }

  private void forgetAllOf(int position) {
    for (OfQuestion question : byQuestion.values()) {
      question.clear(position);
    }
    teller.onLeft(position);
    keepBetweenBeats(sources[position], null);
    sources[position].isNew = false;
  }

  /** Takes over the owner's reports, wherever this relay has no value of its own. */
  void refill(List<LastReport> reports) {
    for (LastReport report : reports) {
      int position = positions.getOrDefault(report.server(), -1);
      teller.onRefilled(position, report);
      if (position >= 0) {
        report.values().entrySet().stream()
            .filter(last -> !hasValue(report.server(), last.getKey()))
            .forEach(
                last -> teller.keep(position, report.server(), last.getKey(), last.getValue()));
      }
    }
  }

  /** A server that enters maintenance leaves all its questions, so the owner is told its values. */
  void setInMaintenance(List<String> servers) {
    BitSet entering = new BitSet();
    servers.stream().filter(positions::containsKey).mapToInt(positions::get).forEach(entering::set);
    BitSet before = (BitSet) resting.clone();
    resting.clear();
    resting.or(entering);
    entering.andNot(before);
    for (int position : entering.stream().toArray()) {
      for (OfQuestion question : byQuestion.values()) {
        if (question.hasValue(position)) {
          teller.onLack(position, sources[position].id, question.key, ReportTeller.UNREAD);
        }
      }
    }
  }

  /** Returns what the next digest must say of the last reports. */
  LastReports.Changes takeChanges(long nowUs) {
    return teller.takeChanges(sources.length, nowUs);
  }

  /**
   * Returns, and forgets, the reports between beats of some sources that have since gone missing.
   */
  Map<Integer, SourceReport> takeUnread(BitSet lost, long instantUs) {
    Map<Integer, SourceReport> unread = new TreeMap<>();
    for (int position : lost.stream().filter(at -> at < sources.length).toArray()) {
      SourceReport between = sources[position].betweenBeats;
      if (between != null && between.report().instantUs() < instantUs) {
        unread.put(position, between);
        keepBetweenBeats(sources[position], null);
      }
    }
    return unread;
  }

  private @Nullable LastValue read(int position, long key) {
    OfQuestion question = byQuestion.get(key);
    return question == null || !question.hasValue(position) ? null : question.read(position);
  }

  private boolean hasValue(String server, long key) {
    Integer position = positions.get(server);
    OfQuestion question = byQuestion.get(key);
    return position != null && question != null && question.hasValue(position);
  }

  /**
   * Holds each report from between beats until its source's next, for the questions that did not
   * read it.
   */
  void onTallied(InstantReports reports, boolean isBeat, Layout layout) {
    talliedUs = Math.max(talliedUs, reports.instantUs());
    if (isBeat && reports.instantUs() != talliedBeatUs) {
      talliedBeatUs = reports.instantUs();
      beats++;
      if (beatsOfGrace > 0) {
        beatsOfGrace--;
        follow(layout);
      }
    }
    for (int position = 0; position < Math.min(sources.length, reports.slots()); position++) {
      SourceReport between = sources[position].betweenBeats;
      if (reports.isPresent(position)) {
        teller.onPresent(position);
      }
      if (reports.isPresent(position)
          && (between == null || between.report().instantUs() < reports.instantUs())) {
        keepBetweenBeats(sources[position], isBeat ? null : reports.report(position));
      }
    }
  }

  private void keepBetweenBeats(OfSource source, @Nullable SourceReport report) {
    bytesBetweenBeats -=
        source.betweenBeats == null ? 0 : source.betweenBeats.expressions().footprint();
    source.betweenBeats = report;
    if (report != null) {
      boolean fits =
          held.bytes() + bytesBetweenBeats + report.expressions().footprint() <= budget.heldBytes();
      source.betweenBeats = fits ? report : report.withOnlyGauges();
      bytesBetweenBeats += source.betweenBeats.expressions().footprint();
    }
  }

  /** Has one more place point into a report, and returns its shelf, or -1 if it cannot be held. */
  private int hold(int position, long instantUs, Readings readings) {
    int shelf = held.shelfFor(position, instantUs);
    if (held.instantUs(shelf) != instantUs
        && held.bytes() + readings.footprint() <= budget.heldBytes()) {
      makeWay(position, shelf);
      held.put(shelf, instantUs, readings);
    }
    if (held.instantUs(shelf) != instantUs || held.readings(shelf) != readings) {
      return -1;
    }
    held.addEntry(shelf);
    return shelf;
  }

  private void makeWay(int position, int shelf) {
    if (held.isEmpty(shelf)) {
      return;
    }
    for (OfQuestion question : byQuestion.values()) {
      int place = question.placeOf(position);
      if (place != NO_PLACE && shelfOf(position, place) == shelf) {
        question.decode(position, held.instantUs(shelf), held.readings(shelf), place);
        question.leave(position, place);
      }
    }
  }

  private static int shelfOf(int position, int place) {
    return HeldReports.shelfOf(position, place & 1);
  }
}
