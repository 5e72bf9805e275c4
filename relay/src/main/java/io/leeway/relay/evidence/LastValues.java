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
  private static final int OFFSET_AND_COUNT = 2;
  private static final int FIELDS = 3;

  /* These kinds of series are the bits of NaNs, which no gauge's lower end has. */
  private static final long IN_REPORT = -1;
  private static final long DECODED = -2;

  /**
   * The instant of an entry which records that its source was asked, and has never given a value.
   */
  private static final long NOTHING_YET = NEVER + 1;

  /** A report that some entries point into. */
  private static final class Held {
    long instantUs = NEVER;
    Readings readings = Readings.NONE;
    int entries;
    int bytes;
  }

  private static final class OfSource {
    final String id;
    final Held one = new Held();
    final Held other = new Held();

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

    /** Returns the report of an instant, or else the one that should make way for it. */
    Held heldFor(long instantUs) {
      boolean isOne =
          one.instantUs == instantUs
              || (other.instantUs != instantUs && one.entries < other.entries);
      return isOne ? one : other;
    }
  }

  /** One question's entries, by the positions of their sources. */
  final class OfQuestion {
    private final long key;
    private final Combination combination;
    private final long askedAtBeat = beats;
    private long[][] pages = {};

    private OfQuestion(Question question) {
      this.key = question.key();
      this.combination = question.combination();
    }

    void keepGauge(int position, long instantUs, double lo, double hi) {
      if (get(position, INSTANT) < instantUs) {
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
      if (get(position, INSTANT) < instantUs) {
        onValue(position);
        forget(position);
        // Making way for this report must not decode the entry that it replaces.
        set(position, NEVER, NEVER, NEVER);
        Readings readings = reports.readingsOf(position);
        boolean isHeld = hold(position, instantUs, readings);
        set(position, instantUs, IN_REPORT, (long) offset << Integer.SIZE | inPlaceOfGauge);
        if (!isHeld) {
          decode(position, readings);
        }
      }
    }

    /** Notes that a source has given values which are not kept. */
    void keepUnknown(int position, long instantUs) {
      if (get(position, INSTANT) < instantUs) {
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
          && get(position, INSTANT) == NEVER) {
        set(position, NOTHING_YET, NEVER, NEVER);
      }
      long lastUs = get(position, INSTANT);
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
      return get(position, INSTANT) > NOTHING_YET;
    }

    private long get(int position, int field) {
      int index = position / SOURCES_PER_PAGE;
      long[] page = index < pages.length ? pages[index] : null;
      return page == null ? NEVER : page[position % SOURCES_PER_PAGE * FIELDS + field];
    }

    private void set(int position, long instantUs, long kind, long offsetAndCount) {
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
      page[entry + OFFSET_AND_COUNT] = offsetAndCount;
      if (instantUs > NOTHING_YET) {
        sources[position].firstValueUs = Math.min(sources[position].firstValueUs, instantUs);
      }
    }

    /** Frees what an entry keeps. The entry must then be replaced. */
    private void forget(int position) {
      long kind = get(position, KIND);
      if (kind == IN_REPORT) {
        Held held = sources[position].heldFor(get(position, INSTANT));
        if (--held.entries == 0) {
          release(held);
        }
      } else if (kind == DECODED) {
        KeyedSummary values = sources[position].decoded.remove(this);
        sources[position].decodedValues -= values == null ? 0 : values.size();
      }
    }

    private void clear(int position) {
      if (get(position, INSTANT) != NEVER) {
        forget(position);
        set(position, NEVER, NEVER, NEVER);
      }
    }

    private void decode(int position, Readings readings) {
      OfSource source = sources[position];
      KeyedSummary values =
          source.decodedValues < mostPerSource ? seriesIn(readings, position) : null;
      if (values != null && source.decodedValues + values.size() <= mostPerSource) {
        source.decoded.put(this, values);
        source.decodedValues += values.size();
      }
      set(position, get(position, INSTANT), DECODED, get(position, OFFSET_AND_COUNT));
    }

    private @Nullable KeyedSummary seriesIn(Readings readings, int position) {
      long offsetAndCount = get(position, OFFSET_AND_COUNT);
      Rows rows = new Rows(new KeyTable());
      if (!readings.read((int) (offsetAndCount >> Integer.SIZE), rows)) {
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
      long instantUs = get(position, INSTANT);
      long kind = get(position, KIND);
      long last = get(position, OFFSET_AND_COUNT);
      if (kind != IN_REPORT && kind != DECODED) {
        KeyedValue gauge =
            KeyedValue.of(Key.NONE, Double.longBitsToDouble(kind), Double.longBitsToDouble(last));
        return new LastValue(instantUs, 1, List.of(gauge));
      }
      OfSource source = sources[position];
      KeyedSummary series =
          kind == DECODED
              ? source.decoded.get(this)
              : seriesIn(source.heldFor(instantUs).readings, position);
      return series == null
          ? null
          : new LastValue(instantUs, Math.max(1, (int) last), counted(series, (int) last != 0));
    }
  }

  private final Long2ObjectMap<OfQuestion> byQuestion = new Long2ObjectOpenHashMap<>();
  private final ZoneBudget budget;
  private final ReportTeller teller = new ReportTeller(this::read);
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
  private long heldBytes;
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
    for (int number : layout.numbers()) {
      asked.add(layout.question(number).key());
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
      SourceReport held = sources[position].betweenBeats;
      if (held != null && held.report().instantUs() < instantUs) {
        unread.put(position, held);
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
      SourceReport held = sources[position].betweenBeats;
      if (reports.isPresent(position)) {
        teller.onPresent(position);
      }
      if (reports.isPresent(position)
          && (held == null || held.report().instantUs() < reports.instantUs())) {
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
          heldBytes + bytesBetweenBeats + report.expressions().footprint() <= budget.heldBytes();
      source.betweenBeats = fits ? report : report.withOnlyGauges();
      bytesBetweenBeats += source.betweenBeats.expressions().footprint();
    }
  }

  /** Has one more entry point into a report, and returns false if the report cannot be held. */
  private boolean hold(int position, long instantUs, Readings readings) {
    Held held = sources[position].heldFor(instantUs);
    if (held.instantUs != instantUs && heldBytes + readings.footprint() <= budget.heldBytes()) {
      makeWay(position, held);
      held.instantUs = instantUs;
      held.readings = readings;
      held.bytes = readings.footprint();
      heldBytes += held.bytes;
    }
    boolean isHeld = held.instantUs == instantUs && held.readings == readings;
    held.entries += isHeld ? 1 : 0;
    return isHeld;
  }

  private void makeWay(int position, Held held) {
    if (held.entries > 0) {
      for (OfQuestion question : byQuestion.values()) {
        if (question.get(position, KIND) == IN_REPORT
            && question.get(position, INSTANT) == held.instantUs) {
          question.decode(position, held.readings);
        }
      }
      release(held);
    }
  }

  private void release(Held held) {
    heldBytes -= held.bytes;
    held.instantUs = NEVER;
    held.readings = Readings.NONE;
    held.entries = 0;
  }
}
