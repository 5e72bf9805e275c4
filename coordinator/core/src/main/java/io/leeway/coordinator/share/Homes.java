package io.leeway.coordinator.share;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.frame.HomeOffer;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The queries of which this coordinator is the home. It answers them even if no client asks, and
 * sends the others the feedback that they need to probe and to plan.
 *
 * <p>A query is <i>anchored</i> in one of the zones that it has members in, and its home is that
 * zone's owner. So a query over one zone needs nothing from any peer, a regional query has a home
 * in its region, and homes fail over with their zones. The first coordinator stands in for an owner
 * while there is none. Coordinators may disagree about a home for a while. That costs only
 * messages, or a probe that is not made.
 *
 * <p>A coordinator near the owner whose clients want the query answers it anyway. It therefore
 * offers to be the home, which spares the owner. Queries with the same terms may then have
 * different homes. Each has the others probe, but only one <i>tells</i> them the results that they
 * plan by.
 *
 * <p>An alert, or a window's hidden query, is also answered by a second coordinator, so that it
 * misses no beat when its home fails. That is the zone's owner, or its successor if the owner is
 * the home. If the zone has no successor, every coordinator stands in for one.
 *
 * <p>Among many queries, only an alert follows each roster. The others take turns, at the same
 * beats and by the same rosters at every coordinator.
 */
final class Homes {
  private static final int QUERIES_PER_TURN = 2_500;
  private static final int MOST_TURNS = 10;

  /** The zone whose owner is a query's home. */
  private static final class Anchor {
    final LiveQuery query;
    final List<LiveTerm> terms;

    /** The term with the least key, which mostly decides the zone. */
    final @Nullable LiveTerm least;

    final boolean isAlert;
    final boolean hasSecond;
    final boolean followsRoster;

    /** A hash of the keys that it picks from shared terms. */
    final int picks;

    final int idHash;
    final long[] keys;

    /** A hash of all its terms' keys. */
    final long family;

    /** Of one family's queries, the home of the one with the least tells. Alerts are shed last. */
    final long precedence;

    /** Its turn comes at the beats that leave the same remainder as this. */
    final long lot;

    /** The edition of that term's members from which the zone was chosen, if it was. */
    @Nullable Object edition;

    int zone = -1;

    /** The zone's owner when the home was last chosen, and that home. Both are null without one. */
    @Nullable String owner;

    @Nullable String home;

    Anchor(LiveQuery query) {
      this.query = query;
      this.terms = query.terms();
      this.picks =
          query.standing().query().expression().picks().values().stream()
              .mapToInt(pick -> pick.key().hashCode())
              .sum();
      this.idHash = query.standing().id().hashCode();
      this.keys = terms.stream().mapToLong(LiveTerm::key).toArray();
      this.family = Arrays.stream(keys).sum();
      this.followsRoster = query.followsRoster();
      this.least = terms.stream().min(Comparator.comparingLong(LiveTerm::key)).orElse(null);
      this.lot = least == null ? 0 : least.key() >> 1;
      this.isAlert = query.standing().query().alert() != null;
      this.hasSecond = isAlert || query.standing().isOfSteps();
      this.precedence =
          (query.standing().isQuestion() ? 2L : isAlert ? 0 : 1) << Integer.SIZE
              | Integer.toUnsignedLong(HashCommon.mix(idHash));
    }

    void moveTo(Roster roster) {
      MemberSet members = least == null ? MemberSet.NONE : least.resolveMembers(roster);
      if (members.edition() != edition) {
        edition = members.members() > 0 ? members.edition() : null;
        zone =
            zoneOf(query, edition == null ? terms : List.of(requireNonNull(least)), picks, roster);
      }
    }
  }

  private final String self;
  private final TermRegistry registry;
  private final List<LiveQuery> queries = new ArrayList<>();
  private final List<LiveQuery> anchoredHere = new ArrayList<>();
  private final HomeOffers offers = new HomeOffers();
  private final BitSet numbers = new BitSet();
  private final BitSet atHome = new BitSet();
  private final BitSet telling = new BitSet();

  /** The numbers of the queries whose homes tell of their families, wherever those homes are. */
  private final BitSet foremost = new BitSet();

  private boolean haveAnchorsChanged;
  private Set<String> active = Set.of();

  /** By the numbers of the queries. */
  private @Nullable Anchor[] anchors = {};

  /** By zone, its owner at the last update, or null if it had none. */
  private @Nullable String[] owners = {};

  private long registryVersion = -1;
  private boolean haveOffersChanged;

  /* These are the number and the roster of the last closed beat, and the last whose turn was taken. */
  private long closedBeat;
  private Roster closedRoster = Roster.EMPTY;
  private long followedBeat;

  Homes(String self, TermRegistry registry) {
    this.self = self;
    this.registry = registry;
  }

  List<LiveQuery> queries() {
    return queries;
  }

  /** Returns the queries that are anchored in its zones, whoever their homes are. */
  List<LiveQuery> anchoredHere() {
    return anchoredHere;
  }

  void onOffer(String coordinator, HomeOffer offer) {
    offers.put(coordinator, offer);
  }

  /** Returns an offer for those of some queries that are wanted here, and are anchored nearby. */
  HomeOffer offerAmong(BitSet queries, Predicate<String> isWanted, Predicate<String> isNear) {
    BitSet nearZones = new BitSet();
    for (int zone = 0; zone < owners.length; zone++) {
      String owner = owners[zone];
      nearZones.set(zone, owner != null && (owner.equals(self) || isNear.test(owner)));
    }
    List<Integer> offered = new ArrayList<>();
    for (int number = queries.nextSetBit(0);
        number >= 0 && number < anchors.length;
        number = queries.nextSetBit(number + 1)) {
      Anchor anchor = anchors[number];
      if (anchor != null
          && nearZones.get(anchor.zone)
          && !anchor.query.standing().isQuestion()
          && isWanted.test(anchor.query.standing().id())) {
        offered.add(anchor.idHash);
      }
    }
    return new HomeOffer(closedBeat, offered);
  }

  /**
   * Returns the numbers of its own queries, and of the alerts that it answers beside their homes.
   */
  BitSet numbers() {
    return (BitSet) numbers.clone();
  }

  boolean includes(LiveQuery query) {
    return atHome.get(query.number());
  }

  boolean includes(LiveTerm term) {
    return term.isReadByAnyOf(atHome);
  }

  boolean tellsOf(LiveTerm term) {
    return term.isReadByAnyOf(telling);
  }

  BitSet telling() {
    return telling;
  }

  void onBeatClosed(long beat, Roster roster) {
    closedBeat = beat;
    closedRoster = roster;
    haveOffersChanged |= offers.onBeatClosed(beat);
  }

  boolean isTurnDue() {
    return haveOffersChanged || (turns() > 1 && followedBeat != closedBeat);
  }

  private int turns() {
    return Math.min(MOST_TURNS, 1 + registry.queries().size() / QUERIES_PER_TURN);
  }

  /** Returns the numbers of the queries that are new since the last call. */
  BitSet update(Roster roster, Placement placement) {
    queries.clear();
    anchoredHere.clear();
    atHome.clear();
    numbers.clear();
    boolean isFirst =
        placement.coordinators().stream().limit(1).anyMatch(first -> first.id().equals(self));
    BitSet owned = new BitSet();
    BitSet succeeded = new BitSet();
    offers.keepThoseIn(placement, self);
    Set<String> activeBefore = active;
    active =
        placement.coordinators().stream()
            .map(CoordinatorEntry::id)
            .filter(placement::isActive)
            .collect(toSet());
    boolean mayAnyMove = haveOffersChanged || !active.equals(activeBefore);
    haveOffersChanged = false;
    owners = new String[Math.max(1, roster.zones().size())];
    for (int zone = 0; zone < owners.length; zone++) {
      CoordinatorEntry server = zone < roster.zones().size() ? placement.serverOf(zone) : null;
      boolean isOwned = server != null;
      owners[zone] = server == null ? null : server.id();
      owned.set(zone, isOwned ? placement.serves(self, zone) : isFirst);
      String successor = isOwned ? placement.of(roster.zones().get(zone)).successor() : self;
      succeeded.set(zone, successor.equals(self) || !placement.isActive(successor));
    }
    BitSet added = registry.version() == registryVersion ? new BitSet() : followQueries();
    int turns = turns();
    for (int number = 0; number < anchors.length; number++) {
      Anchor anchor = anchors[number];
      if (anchor != null && anchor.followsRoster && anchor.terms != anchor.query.terms()) {
        anchor = new Anchor(anchor.query);
        anchors[number] = anchor;
        haveAnchorsChanged = true;
      }
      if (anchor != null && (turns == 1 || anchor.isAlert || anchor.edition == null)) {
        anchor.moveTo(roster);
      } else if (anchor != null
          && Math.floorMod(closedBeat - anchor.lot, turns) < closedBeat - followedBeat) {
        anchor.moveTo(closedRoster);
      }
      if (anchor == null) {
        continue;
      }
      String owner = anchor.zone < owners.length ? owners[anchor.zone] : null;
      if (mayAnyMove || !Objects.equals(owner, anchor.owner)) {
        anchor.owner = owner;
        anchor.home = owner == null ? null : offers.homeOf(anchor.idHash, owner, active);
      }
      boolean isOwnersOwn = Objects.equals(anchor.home, owner);
      if (owned.get(anchor.zone)) {
        anchoredHere.add(anchor.query);
      }
      if (isOwnersOwn ? owned.get(anchor.zone) : self.equals(anchor.home)) {
        queries.add(anchor.query);
        numbers.set(number);
        atHome.set(number);
      } else if (anchor.hasSecond && (isOwnersOwn ? succeeded : owned).get(anchor.zone)) {
        numbers.set(number);
      }
    }
    if (haveAnchorsChanged) {
      findForemost();
    }
    telling.clear();
    telling.or(foremost);
    telling.and(atHome);
    followedBeat = closedBeat;
    return added;
  }

  private void findForemost() {
    haveAnchorsChanged = false;
    Long2IntMap byFamily = new Long2IntOpenHashMap(anchors.length);
    for (int number = 0; number < anchors.length; number++) {
      Anchor anchor = anchors[number];
      if (anchor != null) {
        int other = byFamily.getOrDefault(anchor.family, number);
        if (anchor.precedence <= requireNonNull(anchors[other]).precedence) {
          byFamily.put(anchor.family, number);
        }
      }
    }
    foremost.clear();
    byFamily.values().forEach((int number) -> foremost.set(number));
  }

  /** Returns the keys of some queries' terms. */
  LongSet termsOf(BitSet queries) {
    LongSet keys = new LongOpenHashSet(2 * queries.cardinality());
    for (int number = queries.nextSetBit(0); number >= 0; number = queries.nextSetBit(number + 1)) {
      LiveQuery query = registry.withNumber(number);
      Anchor anchor = number < anchors.length ? anchors[number] : null;
      if (query != null && anchor != null && anchor.terms == query.terms()) {
        for (long key : anchor.keys) {
          keys.add(key);
        }
      } else if (query != null) {
        query.terms().forEach(term -> keys.add(term.key()));
      }
    }
    return keys;
  }

  private BitSet followQueries() {
    BitSet added = new BitSet();
    registryVersion = registry.version();
    haveAnchorsChanged = true;
    anchors = Arrays.copyOf(anchors, registry.numbers().length());
    for (int number = 0; number < anchors.length; number++) {
      LiveQuery query = registry.withNumber(number);
      Anchor old = anchors[number];
      if (query == null) {
        anchors[number] = null;
      } else if (old == null || old.query != query || old.terms != query.terms()) {
        added.set(number, old == null || old.query != query);
        anchors[number] = new Anchor(query);
      }
    }
    return added;
  }

  /**
   * Returns a zone of the term with the least key that has members. It depends only on the terms
   * and on the keys that are picked from them, so queries that differ only in their bounds share a
   * home.
   */
  private static int zoneOf(LiveQuery query, List<LiveTerm> terms, int picks, Roster roster) {
    long key = 0;
    IntList zones = IntList.of();
    for (LiveTerm term : terms) {
      if (zones.isEmpty() || term.key() < key) {
        IntList ofTerm = term.resolveMembers(roster).zoneNumbers();
        if (!ofTerm.isEmpty()) {
          key = term.key();
          zones = ofTerm;
        }
      }
    }
    if (zones.isEmpty()) {
      return Math.floorMod(query.standing().id().hashCode(), Math.max(1, roster.zones().size()));
    }
    return draw(zones, HashCommon.murmurHash3(key + picks));
  }

  /**
   * Chooses one of some rising numbers, each as likely as another. It decides their bits from the
   * highest down, so it looks at few of them, and the choice mostly stays while others come and go.
   */
  static int draw(IntList zones, long seed) {
    int from = 0;
    int until = zones.size();
    while (until - from > 1) {
      int last = zones.getInt(until - 1);
      int bit = Integer.highestOneBit(zones.getInt(from) ^ last);
      int split = firstAtLeast(last & -bit, zones, from, until);
      long lot = HashCommon.murmurHash3(seed + bit) >>> Integer.SIZE;
      if (from + (lot * (until - from) >>> Integer.SIZE) < split) {
        until = split;
      } else {
        from = split;
      }
    }
    return zones.getInt(from);
  }

  private static int firstAtLeast(int number, IntList rising, int from, int until) {
    int low = from;
    int high = until;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rising.getInt(middle) < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
