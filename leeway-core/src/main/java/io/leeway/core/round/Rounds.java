package io.leeway.core.round;

import io.leeway.core.catalog.Rosters;
import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.evidence.Mirror;
import io.leeway.core.link.Digest;
import io.leeway.core.link.Partial;
import io.leeway.core.link.Refresh;
import io.leeway.core.roster.Roster;
import io.leeway.core.terms.LiveQuery;
import io.leeway.core.terms.TermBook;
import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The instants that a coordinator is working on: each beat, and those that queries ask for. */
public final class Rounds {
  private static final int LIMIT = 128;

  /** How far ahead of this coordinator's clock another's may plausibly be. */
  private static final long LEAD_US = 1_000_000;

  /** An instant between beats is of no use for long. */
  private static final long EXTRA_LIFE_US = 1_000_000;

  /** Requests for fresh answers share an instant if they come within this of each other. */
  private static final long FRESH_GRID_US = 50_000;

  private final Surroundings around;
  private final TermBook book;
  private final Bulletin bulletin;
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private long scheduledUntilUs = Long.MIN_VALUE;

  public Rounds(Surroundings around, TermBook book, Bulletin bulletin) {
    this.around = around;
    this.book = book;
    this.bulletin = bulletin;
  }

  /** The instant for which a fresh answer asked for now would be. */
  public long freshInstantUs(TimeFix now) {
    return (Math.floorDiv(now.time().latestUs(), FRESH_GRID_US) + 1) * FRESH_GRID_US;
  }

  public void onRefresh(Refresh refresh, TimeFix now) {
    Round round = open(refresh.instantUs(), now);
    if (round != null) {
      round.want(refresh.query(), now.monotonicUs());
    }
  }

  public void onSession(Mirror mirror, TimeFix now) {
    long beatUs = rhythm().beatAtOrBefore(now.time().earliestUs());
    rounds.tailMap(beatUs).values().forEach(round -> round.onSession(mirror, now.monotonicUs()));
  }

  /** Between beats a relay speaks only when polled, so it cannot fill the limit on instants. */
  public void onDigest(Mirror mirror, Digest digest, TimeFix now) {
    long instantUs = digest.instantUs();
    Round round = rhythm().isBeat(instantUs) ? open(instantUs, now) : rounds.get(instantUs);
    if (round != null) {
      round.onDigest(mirror, digest, now.monotonicUs());
    }
  }

  public void onPartial(String sender, Partial partial, TimeFix now) {
    Round round = open(partial.instantUs(), now);
    if (round != null) {
      round.onPartial(sender, partial);
    }
  }

  public void onQueryChanged(LiveQuery query, long nowUs) {
    rounds.values().forEach(round -> round.onQueryChanged(query, nowUs));
  }

  /** For a coordinator on a new link, to which amendments alone would mean nothing. */
  public List<Partial> ownPartials() {
    return rounds.values().stream().map(Round::ownPartial).filter(Objects::nonNull).toList();
  }

  /** The roster that relays should have: the present beat's until its verdict, then the next's. */
  public Roster rosterInFocus(TimeFix now) {
    long beatUs = rhythm().beatAtOrBefore(now.time().earliestUs());
    Round round = rounds.get(beatUs);
    if (round != null && !round.hasHadVerdict()) {
      return round.roster();
    }
    Rosters rosters = around.catalog().rosters();
    return Objects.requireNonNullElse(rosters.at(rhythm().beatAfter(beatUs)), rosters.latest());
  }

  /** Who was silent at the last beat that has had its verdict; everyone, if none has. */
  public Attendance attendance() {
    for (Round round : rounds.descendingMap().values()) {
      if (round.hasHadVerdict()) {
        return new Attendance(round.roster(), round.silentByZone());
      }
    }
    return new Attendance(around.catalog().rosters().latest(), Map.of());
  }

  public OutlierBook outliers() {
    return around.outliers();
  }

  public long poll(TimeFix now) {
    long earliestUs = now.time().earliestUs();
    long beatUs = rhythm().beatAtOrBefore(earliestUs);
    // The one before too, if it was slept through or held back: its answers may still be current.
    open(beatUs - rhythm().beatUs(), now);
    open(beatUs, now);
    long nextUs = now.monotonicAfter(scheduleFrequent(now));
    rounds.values().removeIf(round -> !isAlive(round.instantUs(), now));
    for (Round round : rounds.values()) {
      nextUs = Math.min(nextUs, round.advance(now));
    }
    bulletin.flush();
    return nextUs;
  }

  /** Opens the instant that has just passed, if a query is due at it, and returns the next. */
  private long scheduleFrequent(TimeFix now) {
    long earliestUs = now.time().earliestUs();
    if (earliestUs < scheduledUntilUs && scheduledUntilUs <= rhythm().beatAfter(earliestUs)) {
      return scheduledUntilUs;
    }
    long dueUs = scheduledUntilUs;
    scheduledUntilUs = rhythm().beatAfter(earliestUs);
    for (StandingQuery query : book.frequent()) {
      int parts = rhythm().partsNoLongerThan(query.query().everyUs());
      if (isAlive(dueUs, now) && rhythm().subBeatAfter(dueUs - 1, parts) == dueUs) {
        onRefresh(new Refresh(dueUs, query.id()), now);
      }
      scheduledUntilUs = Math.min(scheduledUntilUs, rhythm().subBeatAfter(earliestUs, parts));
    }
    return scheduledUntilUs;
  }

  private @Nullable Round open(long instantUs, TimeFix now) {
    Round round = rounds.get(instantUs);
    // One opened on a peer's word, before a change of the lease was known here, lacks a verdict.
    boolean misjudged = round != null && !round.isBeat() && rhythm().isBeat(instantUs);
    if ((round == null || misjudged) && isAlive(instantUs, now)) {
      Roster roster = around.catalog().rosters().at(instantUs);
      if (roster != null && (rounds.size() < LIMIT || rhythm().isBeat(instantUs))) {
        round = new Round(instantUs, roster, around, book, bulletin);
        rounds.put(instantUs, round);
        if (round.isBeat()) {
          book.keepOnly(rounds.values().stream().map(Round::roster).toList());
        }
      }
    }
    return round;
  }

  private boolean isAlive(long instantUs, TimeFix now) {
    long earliestUs = now.time().earliestUs();
    long lifeUs = rhythm().isBeat(instantUs) ? rhythm().shelfLifeUs() : EXTRA_LIFE_US;
    return instantUs > earliestUs - lifeUs && instantUs < earliestUs + LEAD_US;
  }

  private Rhythm rhythm() {
    return around.catalog().settings().rhythm();
  }
}
