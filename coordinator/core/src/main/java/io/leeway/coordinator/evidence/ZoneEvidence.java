package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Tallies;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** All that one session's digests have said of one instant. */
public final class ZoneEvidence {
  /** This is more than an honest relay claims. The members of further tallies are missing. */
  private static final int MAX_CELLS = 2 * Layout.MAX_CELLS;

  /**
   * Limits the zone's part of a partial, by the characters of its keys. An honest relay cuts its
   * listings sooner. A tally whose keys have no more than the ordinary is not counted.
   */
  private static final int MAX_KEY_LENGTH = 5_000_000;

  private static final int ORDINARY_KEY_LENGTH = 200;

  private final RelaySession relaySession;
  private final Zone zone;

  /** The latest tally of each subject. They are this instant's own copies. */
  private final Tallies tallies;

  /* These say who was present when a tally was claimed. Only a later digest's have an entry. */
  private final BitSet presentAtFirst;
  private @Nullable BitSet[] presentAtClaim = {};

  /** The numbers of the tallies that lack the values of some of their sources. */
  private final BitSet lacking = new BitSet();

  /** The numbers of those of them of which some source was not present. */
  private final BitSet lackingAbsent = new BitSet();

  /** The numbers of the tallies whose summaries the latest digest may have changed. */
  private final BitSet amended = new BitSet();

  /** In an outage many terms lack the same members, and they share one list of them. */
  private final Map<Positions, List<Absence>> absentOfGroup = new HashMap<>();

  /** The numbers of the tallies' subjects, which are listed only if the session cannot tell. */
  private final Map<Subject, Integer> numbers = new HashMap<>();

  private Digest latest;
  private boolean latestHasValues;
  private long cells;

  /** All the keys that have been claimed are no longer than this, together. */
  private long mostKeyLength;

  /** This is counted only once the keys may be too long, since that takes a pass over them. */
  private long keyLength;

  private boolean isOverLimit;

  /** Starts with an instant's first digest. */
  ZoneEvidence(Claims first) {
    this.relaySession = first.session();
    this.zone = first.zone();
    this.latest = first.digest();
    this.latestHasValues = first.hasValues();
    this.presentAtFirst = latest.presence().present();
    Tallies claimed = first.tallies();
    this.mostKeyLength = mostKeyLengthOf(claimed);
    if (makeRoomForAll(claimed)) {
      this.tallies = claimed;
      BitSet some = first.lacking();
      for (int number = some.nextSetBit(0); number >= 0; number = some.nextSetBit(number + 1)) {
        noteLacking(number, !first.lacksAbsent(number));
      }
    } else {
      this.tallies = new Tallies(new KeyTable());
      add(first);
    }
  }

  /** Returns the tallies by their numbers, which {@link LocalEvidence#forEachTally} finds. */
  public Tallies tallies() {
    return tallies;
  }

  /** Returns the version of the zone whose positions the digests use. */
  public Zone zone() {
    return zone;
  }

  public RelaySession relaySession() {
    return relaySession;
  }

  /**
   * Returns whether a digest would change who counts as present or missing, and not only sharpen
   * the tallies.
   */
  public boolean changesMembers(Claims claims) {
    if (!latest.presence().equals(claims.digest().presence())) {
      return true;
    }
    Tallies claimed = claims.tallies();
    for (int number = 0; number < claimed.size(); number++) {
      Subject subject = claimed.subject(number);
      if (subject != null && !subject.equals(tallies.subject(number))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a digest says anything new of the zone's ranges or its undescribed runs. */
  boolean changesDescription(Claims claims) {
    return latestHasValues != claims.hasValues()
        || !latest.ranges().equals(claims.digest().ranges())
        || !latest.undescribed().equals(claims.digest().undescribed());
  }

  /** Returns whether the tally with a number is of this very object, which takes no search. */
  @SuppressWarnings("ReferenceEquality")
  boolean has(int number, Subject subject) {
    return tallies.subject(number) == subject;
  }

  /** Returns whether the session has this very object at a number, of which there is no tally. */
  @SuppressWarnings("ReferenceEquality")
  boolean isKnownToLack(int number, Subject subject) {
    return tallies.subject(number) == null && relaySession.subject(number) == subject;
  }

  /** Returns -1 unless a digest has covered exactly this question of exactly these sources. */
  int numberOf(Subject subject) {
    int number = likelyNumberOf(subject);
    Subject claimed = tallies.subject(number);
    // A number may have gone to another subject since the instant.
    return claimed != null && claimed.equals(subject) ? number : -1;
  }

  /** Returns the positions of the ids that two agents share. The caller must not change the set. */
  BitSet twins() {
    return latest.presence().twins();
  }

  /**
   * Returns the sources that are known to have said nothing in time. It is meaningful at a beat,
   * when all are expected. Twins are missing but not silent, and must not be retired as dead.
   */
  public BitSet silent() {
    Presence presence = latest.presence();
    BitSet silent = new BitSet();
    if (presence.complete()) {
      silent.or(zone.occupied());
      silent.andNot(presence.present());
      silent.andNot(presence.twins());
    }
    return silent;
  }

  /** Returns those of the {@link #silent} sources that a standby relay may hear. */
  BitSet overheard() {
    BitSet overheard = new BitSet();
    silent().stream()
        .filter(source -> relaySession.mayStandbyHear(zone.member(source).id()))
        .forEach(overheard::set);
    return overheard;
  }

  /** The caller must not change the set. */
  BitSet present() {
    return latest.presence().present();
  }

  /** Returns the sources that reported after their leases had run out. */
  BitSet late() {
    return (BitSet) latest.presence().late().clone();
  }

  void add(Claims claims) {
    amended.clear();
    if (!latest.presence().equals(claims.digest().presence())) {
      amended.or(lacking);
      absentOfGroup.clear();
    }
    latest = claims.digest();
    latestHasValues = claims.hasValues();
    numbers.clear();
    Tallies claimed = claims.tallies();
    boolean wasCounting = countsKeyLength();
    mostKeyLength += mostKeyLengthOf(claimed);
    for (int number = 0; !wasCounting && countsKeyLength() && number < tallies.size(); number++) {
      keyLength += keyLengthOf(tallies, number);
    }
    if (presentAtClaim.length < claimed.size()) {
      presentAtClaim = Arrays.copyOf(presentAtClaim, claimed.size());
    }
    for (int number = 0; number < claimed.size(); number++) {
      if (claimed.subject(number) != null && makeRoom(claimed, number)) {
        tallies.copy(claimed, number);
        presentAtClaim[number] = latest.presence().present();
        noteLacking(number, !claims.lacksAbsent(number));
        amended.set(number);
      }
    }
    tallies.compact();
  }

  /** Returns whether the latest digest may have changed a tally's summary. */
  boolean isAmended(int number) {
    return amended.get(number);
  }

  /**
   * Returns whether a tally is of all its sources, and is either one certain value without a key or
   * no value at all.
   */
  boolean isPlain(int number) {
    Rows values = tallies.values();
    int only = values.start(number);
    int size = values.size(number);
    return (size == 0
            || (size == 1 && values.key(only) == KeyTable.NONE && values.surely(only) > 0))
        && values.rest(number) == Rows.ABSENT
        && tallies.extraSeries(number) == 0
        && !lacking.get(number);
  }

  /** Returns the sources that have reported, and lack no value that depends on a metric. */
  BitSet fullyKnownIn(String metric) {
    BitSet known = new BitSet();
    if (latestHasValues && latest.presence().complete()) {
      BitSet unknown = new BitSet();
      lacking.stream()
          .filter(number -> !tallies.unknown(number).isEmpty() && names(subject(number), metric))
          .mapToObj(tallies::unknown)
          .flatMap(List::stream)
          .filter(some -> some.reason() != Unknown.NO_SERIES)
          .forEach(some -> some.sources().addTo(unknown));
      known.or(latest.presence().present());
      known.andNot(unknown);
    }
    return known;
  }

  private static boolean names(Subject subject, String metric) {
    return subject.question().expression().decode().metrics().contains(metric);
  }

  long instantUs() {
    return latest.instantUs();
  }

  /** Returns the runs that the relay hears, and that a roster's version of the zone lacks. */
  public UndescribedRuns undescribedIn(Zone inRoster) {
    return HeardBeyondRoster.of(latest, relaySession, zone(), inRoster);
  }

  /** Returns the latest comparison of the sources with their assumed ranges, metric by metric. */
  List<RangeCheck> ranges() {
    return latest.ranges();
  }

  /**
   * Adds a term's tally, whose subject has so many members. Its absences have their positions in
   * the session.
   */
  void summarise(ResolvedTerm term, int number, int members, Summariser sum) {
    sum.keep(tallies.values().preload(number) + tallies.ceilings().preload(number));
    List<Absence> absences = lacking.get(number) ? absencesOf(number) : List.of();
    int reporting = members - Absence.count(absences);
    if (!term.accepts(tallies, number, members, zone)) {
      sum.addAbsent(allMissing(subject(number).sources(), Reason.of(Unknown.INVALID_KEY), false));
    } else if (term.lacksLeaders(tallies.values(), number, reporting)) {
      // The tally was made for a shorter ranking, and the plan for this one is on its way.
      sum.addAbsent(awaited(subject(number).sources()));
    } else {
      sum.addAbsent(absences);
      sum.add(tallies, number, reporting);
    }
  }

  /** Unless it is over the limit, the relay awaits a member, or a plan or a poll is on its way. */
  List<Absence> explainUncovered(Subject subject) {
    return isOverLimit || relaySession.hasNoRoomFor(subject)
        ? allMissing(subject.sources(), Reason.OVER_LIMIT, false)
        : awaited(subject.sources());
  }

  /** Returns the sources whose values a tally lacks. */
  Positions lackedBy(int number) {
    if (!lacking.get(number)) {
      return Positions.NONE;
    }
    BitSet lacked = new BitSet();
    absencesOf(number).stream()
        .filter(absence -> !absence.haveNone())
        .forEach(absence -> absence.sources().addTo(lacked));
    return Positions.of(lacked);
  }

  /** Returns whether the relay awaits no more reports. */
  boolean isComplete() {
    return latest.presence().complete();
  }

  Subject subject(int number) {
    return requireNonNull(tallies.subject(number));
  }

  private void noteLacking(int number, boolean areItsSourcesPresent) {
    List<UnknownSources> unknown = tallies.unknown(number);
    // The layout has checked that they are among its sources.
    for (int index = 0; !areItsSourcesPresent && index < unknown.size(); index++) {
      require(
          unknown.get(index).sources().allIn(latest.presence().present()),
          "an absent source is listed as having no value");
    }
    lackingAbsent.set(number, !areItsSourcesPresent);
    lacking.set(number, !areItsSourcesPresent || !unknown.isEmpty());
  }

  /** Counts a first digest's tallies against the limits, unless they do not all fit. */
  private boolean makeRoomForAll(Tallies claimed) {
    boolean areKeysOrdinary = !countsKeyLength() && !Layout.hasLargeKeys(claimed.values().keys());
    if (areKeysOrdinary && take(mostKeysOf(claimed), 0)) {
      return true;
    }
    long allCells = 0;
    long allLength = 0;
    for (int number = 0; number < claimed.size(); number++) {
      allCells += cellsOf(claimed, number);
      allLength += keyLengthOf(claimed, number);
    }
    return take(allCells, allLength);
  }

  /** Counts a tally against the limits in place of the last, unless it does not fit. */
  private boolean makeRoom(Tallies claimed, int number) {
    boolean fits =
        take(
            cellsOf(claimed, number) - cellsOf(tallies, number),
            keyLengthOf(claimed, number) - keyLengthOf(tallies, number));
    isOverLimit |= !fits;
    return fits;
  }

  private boolean take(long moreCells, long moreLength) {
    boolean fits = cells + moreCells <= MAX_CELLS && keyLength + moreLength <= MAX_KEY_LENGTH;
    if (fits) {
      cells += moreCells;
      keyLength += moreLength;
    }
    return fits;
  }

  private static int cellsOf(Tallies some, int number) {
    int packed = some.ceilings().size(number);
    return packed > 0 && Layout.hasLargeKeys(some.values().keys())
        ? Layout.cellsOf(some.unpack(number), 0)
        : Layout.cellsOf(some.values(), number) + packed;
  }

  private static long mostKeyLengthOf(Tallies some) {
    return mostKeysOf(some) * some.values().keys().greatestLength();
  }

  private static long mostKeysOf(Tallies some) {
    return (long) some.values().cells() + some.ceilings().sizeOfAll();
  }

  private boolean countsKeyLength() {
    return mostKeyLength > MAX_KEY_LENGTH;
  }

  private long keyLengthOf(Tallies some, int number) {
    if (!countsKeyLength()) {
      return 0;
    }
    long length =
        some.ceilings().has(number)
            ? some.unpack(number).lengthOfKeys(0)
            : some.values().lengthOfKeys(number);
    return length > ORDINARY_KEY_LENGTH ? length : 0;
  }

  /** Once the session has turned to another version of the zone, its groups are no guide. */
  private synchronized int likelyNumberOf(Subject subject) {
    if (relaySession.zone() == zone) {
      return relaySession.numberOf(subject);
    }
    if (numbers.isEmpty()) {
      for (int number = 0; number < tallies.size(); number++) {
        if (tallies.subject(number) != null) {
          numbers.put(subject(number), number);
        }
      }
    }
    return numbers.getOrDefault(subject, -1);
  }

  private List<Absence> absencesOf(int number) {
    BitSet later = number < presentAtClaim.length ? presentAtClaim[number] : null;
    List<Absence> absent =
        lackingAbsent.get(number)
            ? absentOf(subject(number).sources(), requireNonNullElse(later, presentAtFirst))
            : List.of();
    if (tallies.unknown(number).isEmpty()) {
      return absent;
    }
    List<Absence> absences = new ArrayList<>(absent);
    for (UnknownSources some : tallies.unknown(number)) {
      absences.add(new Absence(zone().number(), some.sources(), some.reason()));
    }
    return absences;
  }

  /** {@link Lanes} may call this at once, and {@link #likelyNumberOf} too. */
  private synchronized List<Absence> absentOf(Positions group, BitSet present) {
    Function<Positions, List<Absence>> find =
        sources -> explain(sources.where(source -> !present.get(source)));
    return present.equals(latest.presence().present())
        ? absentOfGroup.computeIfAbsent(group, find)
        : find.apply(group);
  }

  /** The members that have reported are missing too, for as long as their group has no tally. */
  private List<Absence> awaited(Positions sources) {
    if (!latestHasValues) {
      return allMissing(sources, Reason.ZONE_SILENT, true);
    }
    Presence presence = latest.presence();
    // A new session has yet to be told of old queries too, which are not warming up.
    Reason untallied =
        latest.instantUs() == relaySession.firstInstantUs()
            ? Reason.ZONE_SILENT
            : Reason.WARMING_UP;
    return allMissing(
        sources, presence.hasSettled(sources) ? untallied : Reason.SOURCE_SILENT, true);
  }

  /**
   * Sorts some absent sources by the reason. Between beats, a poll may still be on its way to the
   * relay.
   */
  private List<Absence> explain(Positions absent) {
    Presence presence = latest.presence();
    int number = zone.number();
    Positions silent = absent.where(this::isSilent);
    Positions heard = silent.within(presence.unusable());
    // A digest whose time is not proved says who has come, but replaces no tally that lacks them.
    boolean awaited =
        !presence.complete()
            || silent.anyIn(presence.unasked())
            || silent.anyIn(presence.present());
    List<Absence> absences =
        new ArrayList<>(
            List.of(
                new Absence(number, silent.without(heard), Reason.SOURCE_SILENT, awaited),
                new Absence(number, heard, Reason.SOURCE_SILENT, awaited, /* wereHeard= */ true),
                new Absence(
                    number, absent.where(this::isDuplicate), Reason.DUPLICATE_SOURCE, false)));
    absences.removeIf(absence -> absence.sources().size() == 0);
    return absences;
  }

  private boolean isSilent(int absent) {
    return !isDuplicate(absent);
  }

  private boolean isDuplicate(int source) {
    return latest.presence().twins().get(source);
  }

  private List<Absence> allMissing(Positions sources, Reason reason, boolean awaited) {
    return List.of(new Absence(zone().number(), sources, reason, awaited));
  }
}
