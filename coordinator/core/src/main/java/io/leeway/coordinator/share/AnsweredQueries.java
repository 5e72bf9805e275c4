package io.leeway.coordinator.share;

import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.frame.HomeOffer;
import io.leeway.coordinator.frame.Subscription;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.SharingTimes;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The queries that this coordinator answers. In a small cluster with few queries that is all of
 * them. Otherwise it is its {@linkplain Homes share}, those that its clients want, and the alerts
 * that their pages need it to follow. Over long links there is little time to be told what to
 * probe, so while the queries are few it also answers those that have members in its zones.
 */
public final class AnsweredQueries {

  /**
   * Up to this many coordinators and {@link #FEW_QUERIES}, sharing saves little, and each keeps
   * every query's history.
   */
  public static final int LARGEST_SMALL_CLUSTER = 5;

  public static final int FEW_QUERIES = 500;

  /** What the alerts' pages ask of the choice of queries. */
  public interface Pages {
    /** Returns whether this coordinator must answer the alert, whoever else does. */
    boolean mustFollow(StandingQuery alert);

    /** The query is no longer answered here. */
    void forget(String query);
  }

  private final String self;
  private final Supplier<AnswerTimes> times;
  private final TermRegistry registry;
  private final Homes homes;
  private final ClientInterest interest;
  private final Pages pages;
  private final OwnSubscription subscription;

  /** The numbers of the queries that are answered. It is not used while all are. */
  private BitSet share = new BitSet();

  /** Clients have asked for these since the last poll, and they are not answered yet. */
  private final BitSet requested = new BitSet();

  /** The queries that may be wanted here although nobody has asked, since they are new. */
  private final BitSet unreviewed = new BitSet();

  private HomeOffer offer = HomeOffer.NONE;
  private boolean reviewDue = true;
  private boolean placementChanged;
  private boolean mayPagesDiffer;
  private boolean isCutOff;
  private long homesRegistryVersion = -1;
  private long homesRosterVersion = -1;
  private long changesOfHomes;
  private long subscribedVersion = -1;
  private long mayReviewAtUs = Long.MIN_VALUE;

  AnsweredQueries(
      String self,
      TermRegistry registry,
      AnswerListener clients,
      Pages pages,
      Supplier<AnswerTimes> times,
      Consumer<Subscription> peers) {
    this.self = self;
    this.times = times;
    this.pages = pages;
    this.registry = registry;
    this.homes = new Homes(self, registry);
    this.interest = new ClientInterest(clients);
    this.subscription = new OwnSubscription(peers);
  }

  public boolean areAll() {
    return subscription.isOfAll();
  }

  public boolean includes(LiveQuery query) {
    return areAll() || share.get(query.number());
  }

  /** Not to be changed. */
  public BitSet numbers() {
    return areAll() ? registry.numbers() : share;
  }

  /** Returns whether this coordinator's clients watch a query, or have lately asked for it. */
  public boolean isWantedByClients(String id) {
    return interest.includes(id);
  }

  /** Whether any of them has the term with this key. */
  public boolean needs(long term) {
    return subscription.includes(term);
  }

  public boolean isAtHome(String id) {
    LiveQuery query = registry.query(id);
    return query != null && homes.includes(query);
  }

  /** Whether this coordinator is the home of a query that has the term. */
  public boolean isHomeOf(LiveTerm term) {
    return homes.includes(term);
  }

  /** Returns whether it is the one of a term's homes that sends its routine feedback. */
  public boolean tellsOf(LiveTerm term) {
    return homes.tellsOf(term);
  }

  /** Returns the numbers of the queries on whose terms it does. They are not to be changed. */
  public BitSet telling() {
    return homes.telling();
  }

  Subscription subscription() {
    return subscription.whole();
  }

  /**
   * Has some queries answered until a time on the monotonic clock. No ids means all.
   *
   * @return whether any is not being answered yet
   */
  boolean keepAnswering(Set<String> ids, long untilUs) {
    if (ids.isEmpty()) {
      interest.keepAll(untilUs);
      return !areAll();
    }
    for (String id : ids) {
      LiveQuery query = registry.query(id);
      if (query != null) {
        interest.keep(id, untilUs);
        requested.set(query.number(), !includes(query));
      }
    }
    return !requested.isEmpty();
  }

  /** A row of the query's pages has been written. */
  public void onPageWritten(String id) {
    LiveQuery query = registry.query(id);
    if (query != null && !includes(query) && pages.mustFollow(query.standing())) {
      requested.set(query.number());
    }
  }

  public void onOffer(String coordinator, HomeOffer latest) {
    homes.onOffer(coordinator, latest);
  }

  /** Returns this coordinator's last offer. */
  HomeOffer offer() {
    return offer;
  }

  /**
   * Works out its offer afresh, and returns whether that has changed.
   *
   * @param untilUs a query is offered only if it will still be wanted then, on the monotonic clock
   */
  boolean reviewOffer(Predicate<String> isNear, long untilUs) {
    HomeOffer latest =
        homes.offerAmong(
            areAll() ? new BitSet() : share, id -> interest.includesAt(id, untilUs), isNear);
    if (latest.idHashes().equals(offer.idHashes())) {
      return false;
    }
    offer = latest;
    onOffer(self, offer);
    return true;
  }

  /**
   * Says whether it is cut off with part of the fleet. It then answers every alert that has members
   * in its zones, since their homes may be beyond the cut.
   */
  public void setCutOff(boolean isNow) {
    reviewDue |= isCutOff != isNow;
    isCutOff = isNow;
  }

  public void onPlacementChanged() {
    placementChanged = true;
  }

  /** Anything in the catalog may have changed, such as the pages in a restore. */
  public void onAnyChange() {
    placementChanged = true;
    mayPagesDiffer = true;
  }

  /** Queries that are no longer wanted are dropped once a beat. */
  void onBeatClosed(long beat, Roster roster) {
    homes.onBeatClosed(beat, roster);
    reviewDue = true;
  }

  /** Brings the subscription up to date, and returns the queries that are newly answered. */
  BitSet update(Roster roster, Placement placement, long nowUs) {
    boolean isSmall =
        placement.coordinators().size() <= LARGEST_SMALL_CLUSTER
            && registry.queries().size() <= FEW_QUERIES;
    if (homes.isTurnDue() || (nowUs >= mayReviewAtUs && areHomesStale(roster))) {
      mayReviewAtUs = nowUs + SharingTimes.reviewGapUs(registry.queries().size());
      if (mayPagesDiffer) {
        mayPagesDiffer = false;
        unreviewed.or(registry.numbers());
      }
      BitSet homesBefore = homes.numbers();
      reviewDue |=
          placementChanged || homesRegistryVersion != registry.version() || probesForItself();
      placementChanged = false;
      homesRegistryVersion = registry.version();
      homesRosterVersion = roster.version();
      unreviewed.or(homes.update(roster, placement));
      changesOfHomes++;
      reviewDue |=
          !homes.numbers().equals(homesBefore) || subscribedVersion != registry.groupChanges();
    }
    boolean wantsAll = isSmall || interest.includesAll(nowUs);
    if (!reviewDue && requested.isEmpty() && wantsAll == areAll()) {
      return new BitSet();
    }
    BitSet before = (BitSet) numbers().clone();
    if (reviewDue) {
      interest.forgetExpired(nowUs);
    }
    if (wantsAll) {
      subscription.changeToAll();
    } else if (reviewDue || areAll()) {
      share = findShare(before);
      if (probesForItself() || isCutOff) {
        share.or(findWithMembersHere(roster, placement));
      }
      if (areAll() || !share.equals(before) || subscribedVersion != registry.groupChanges()) {
        subscribedVersion = registry.groupChanges();
        subscription.changeTo(homes.termsOf(share));
      }
    } else {
      share.or(requested);
      subscription.add(homes.termsOf(requested));
    }
    reviewDue = false;
    requested.clear();
    before.stream()
        .filter(number -> !numbers().get(number))
        .mapToObj(registry::withNumber)
        .filter(Objects::nonNull)
        .forEach(this::forget);
    BitSet added = (BitSet) numbers().clone();
    added.andNot(before);
    return added;
  }

  public List<LiveQuery> atHome() {
    return homes.queries();
  }

  /** Returns a number that rises whenever {@link #atHome} may have changed. */
  public long changesOfHomes() {
    return changesOfHomes;
  }

  /** Returns whether it plans and probes by all its answers, and not only by those at home. */
  public boolean tunesAll() {
    return areAll() || probesForItself();
  }

  /** Returns its part of a division of all the queries, which does not change as clients move. */
  public List<LiveQuery> anchoredHere() {
    return homes.anchoredHere();
  }

  /** With many queries, nearly all have members here, and answering them costs more than a hop. */
  private boolean probesForItself() {
    return registry.queries().size() <= FEW_QUERIES && !times.get().hasTimeForFeedback();
  }

  private void forget(LiveQuery dropped) {
    registry.time().forget(dropped.standing());
    pages.forget(dropped.standing().id());
  }

  private boolean areHomesStale(Roster roster) {
    return placementChanged
        || registry.version() != homesRegistryVersion
        || roster.version() != homesRosterVersion;
  }

  /** Any other query comes to be wanted only by being requested. */
  private BitSet findShare(BitSet before) {
    BitSet found = homes.numbers();
    unreviewed.or(before);
    unreviewed.or(requested);
    unreviewed.andNot(found);
    unreviewed.stream()
        .mapToObj(registry::withNumber)
        .filter(Objects::nonNull)
        .filter(
            query -> interest.includes(query.standing().id()) || pages.mustFollow(query.standing()))
        .forEach(query -> found.set(query.number()));
    unreviewed.clear();
    return found;
  }

  private BitSet findWithMembersHere(Roster roster, Placement placement) {
    BitSet zones = new BitSet();
    roster.zones().forEach(zone -> zones.set(zone.number(), placement.serves(self, zone.number())));
    BitSet found = new BitSet();
    boolean onlyAlerts = !probesForItself();
    Predicate<LiveQuery> isHere =
        query ->
            query.terms().stream().anyMatch(term -> term.resolveMembers(roster).touches(zones));
    for (LiveQuery query : registry.queries()) {
      if (!onlyAlerts || query.standing().query().alert() != null) {
        // The servers of a window are members only of its hidden query.
        List<LiveQuery> hidden =
            query.stepSources().stream().map(registry::query).filter(Objects::nonNull).toList();
        if (isHere.test(query) || hidden.stream().anyMatch(isHere)) {
          found.set(query.number());
          hidden.forEach(source -> found.set(source.number()));
        }
      }
    }
    return found;
  }
}
