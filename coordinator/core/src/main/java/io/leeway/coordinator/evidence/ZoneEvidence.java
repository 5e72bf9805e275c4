package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Tally;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /* By subject: its latest tally, and the sources that were present when that was claimed. */
  private @Nullable Tally[] tallies = {};
  private @Nullable BitSet[] presentAtClaim = {};

  /** In an outage many terms lack the same members, and they share one list of them. */
  private final Map<Positions, List<Absence>> absentOfGroup = new HashMap<>();

  /** The numbers of the tallies' subjects, which are listed only if the session cannot tell. */
  private final Map<Subject, Integer> numbers = new HashMap<>();

  private Digest latest;
  private boolean latestHasValues;
  private int cells;
  private int keyLength;
  private boolean isOverLimit;

  /** Starts with an instant's first digest. */
  ZoneEvidence(Claims first) {
    this.relaySession = first.session();
    this.zone = first.zone();
    this.latest = first.digest();
    add(first);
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
    return claims.hasValues()
        && claims.digest().covered().stream()
            .anyMatch(
                number -> tallyOf(requireNonNull(claims.bySubject()[number]).subject()) == null);
  }

  /** Returns null unless a digest has covered exactly this question of exactly these sources. */
  public @Nullable Tally tallyOf(Subject subject) {
    return tallyOf(subject, numberOf(subject));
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
      Arrays.stream(silent.stream().toArray())
          .filter(source -> !isSilent(source))
          .forEach(silent::clear);
    }
    return silent;
  }

  void add(Claims claims) {
    latest = claims.digest();
    latestHasValues = claims.hasValues();
    absentOfGroup.clear();
    numbers.clear();
    int subjects = Math.max(tallies.length, claims.bySubject().length);
    tallies = Arrays.copyOf(tallies, subjects);
    presentAtClaim = Arrays.copyOf(presentAtClaim, subjects);
    for (int number = 0; number < claims.bySubject().length; number++) {
      Tally tally = claims.bySubject()[number];
      if (tally != null) {
        add(number, tally, latest.presence().present());
      }
    }
  }

  /** Returns the sources that have reported, and lack no value that depends on a metric. */
  BitSet fullyKnownIn(String metric) {
    BitSet known = new BitSet();
    if (latestHasValues && latest.presence().complete()) {
      BitSet lacking = new BitSet();
      Arrays.stream(tallies)
          .filter(Objects::nonNull)
          .filter(tally -> !tally.unknown().isEmpty() && names(tally.subject(), metric))
          .flatMap(tally -> tally.unknown().stream())
          .filter(some -> some.reason() != Unknown.NO_SERIES)
          .forEach(some -> some.sources().addTo(lacking));
      known.or(latest.presence().present());
      known.andNot(lacking);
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
    return HeardBeyondRoster.of(latest, relaySession.metrics(), zone(), inRoster);
  }

  /** Returns the latest comparison of the sources with their assumed ranges, metric by metric. */
  List<RangeCheck> ranges() {
    return latest.ranges();
  }

  /**
   * Returns a term's summary over some sources. Its absences have their positions in the session.
   */
  TermSummary summarise(ResolvedTerm term, Positions sources) {
    Subject subject = term.subjectOf(zone(), sources);
    int number = numberOf(subject);
    Tally tally = tallyOf(subject, number);
    if (tally == null) {
      // Unless it is over the limit, the relay awaits a member, or a plan or a poll is on its way.
      return isOverLimit || relaySession.hasNoRoomFor(subject)
          ? allMissing(sources, Reason.OVER_LIMIT, false)
          : awaited(sources);
    } else if (!term.accepts(tally, zone())) {
      return allMissing(sources, Reason.of(Unknown.INVALID_KEY), false);
    }
    List<Absence> absences = absencesOf(tally, requireNonNull(presentAtClaim[number]));
    int reporting = sources.size();
    for (int index = 0; index < absences.size(); index++) {
      reporting -= absences.get(index).sources().size();
    }
    if (term.lacksLeaders(tally.summary(), reporting)) {
      // The tally was made for a shorter ranking, and the plan for this one is on its way.
      return awaited(sources);
    }
    return new TermSummary(
        reporting,
        tally.extraSeries(),
        subject.combination(),
        tally.summary(),
        tally.peak(),
        tally.isSharp(),
        0,
        absences);
  }

  private void add(int number, Tally tally, BitSet present) {
    for (int index = 0; index < tally.unknown().size(); index++) {
      require(
          tally.unknown().get(index).sources().allIn(present),
          "an absent source is listed as having no value");
    }
    Tally earlier = tallies[number];
    int added =
        Tally.sizeOf(tally.summary().listed())
            - (earlier == null ? 0 : Tally.sizeOf(earlier.summary().listed()));
    int addedLength = keyLengthOf(tally) - (earlier == null ? 0 : keyLengthOf(earlier));
    if (cells + added <= MAX_CELLS && keyLength + addedLength <= MAX_KEY_LENGTH) {
      cells += added;
      keyLength += addedLength;
      tallies[number] = tally;
      presentAtClaim[number] = present;
    } else {
      isOverLimit = true;
    }
  }

  private static int keyLengthOf(Tally tally) {
    List<KeyedValue> values = tally.summary().listed();
    int length = 0;
    for (int index = 0; index < values.size(); index++) {
      length += values.get(index).key().length();
    }
    return length > ORDINARY_KEY_LENGTH ? length : 0;
  }

  /** Once the session has turned to another version of the zone, its groups are no guide. */
  private int numberOf(Subject subject) {
    if (relaySession.zone() == zone) {
      return relaySession.numberOf(subject);
    }
    if (numbers.isEmpty()) {
      for (int number = 0; number < tallies.length; number++) {
        Tally tally = tallies[number];
        if (tally != null) {
          numbers.put(tally.subject(), number);
        }
      }
    }
    return numbers.getOrDefault(subject, -1);
  }

  /** A number may have gone to another subject since the instant. */
  private @Nullable Tally tallyOf(Subject subject, int number) {
    Tally tally = number >= 0 && number < tallies.length ? tallies[number] : null;
    return tally != null && tally.subject().equals(subject) ? tally : null;
  }

  private List<Absence> absencesOf(Tally tally, BitSet present) {
    Positions sources = tally.subject().sources();
    if (tally.unknown().isEmpty() && sources.allIn(present)) {
      return List.of();
    }
    List<Absence> absences = new ArrayList<>(absentOf(sources, present));
    for (Tally.UnknownSources some : tally.unknown()) {
      absences.add(new Absence(zone().number(), some.sources(), Reason.of(some.reason()), false));
    }
    return absences;
  }

  private List<Absence> absentOf(Positions group, BitSet present) {
    Function<Positions, List<Absence>> find =
        sources -> explain(sources.where(source -> !present.get(source)));
    return present.equals(latest.presence().present())
        ? absentOfGroup.computeIfAbsent(group, find)
        : find.apply(group);
  }

  /** The members that have reported are missing too, for as long as their group has no tally. */
  private TermSummary awaited(Positions sources) {
    if (!latestHasValues) {
      return allMissing(sources, Reason.ZONE_SILENT, true);
    }
    Presence presence = latest.presence();
    return allMissing(
        sources, presence.hasSettled(sources) ? Reason.WARMING_UP : Reason.SOURCE_SILENT, true);
  }

  /**
   * Sorts some absent sources by the reason. Between beats, a poll may still be on its way to the
   * relay.
   */
  private List<Absence> explain(Positions absent) {
    Presence presence = latest.presence();
    int number = zone.number();
    Positions silent = absent.where(this::isSilent);
    boolean awaited = !presence.complete() || silent.anyIn(presence.unasked());
    List<Absence> absences =
        new ArrayList<>(
            List.of(
                new Absence(number, silent, Reason.SOURCE_SILENT, awaited),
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

  private TermSummary allMissing(Positions sources, Reason reason, boolean awaited) {
    return TermSummary.ofAbsent(List.of(new Absence(zone().number(), sources, reason, awaited)));
  }
}
