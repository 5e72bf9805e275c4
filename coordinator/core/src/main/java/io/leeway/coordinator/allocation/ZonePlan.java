package io.leeway.coordinator.allocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.MovePlan;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.TokenSet;
import io.leeway.protocol.seal.Sha256;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One session's layout as the planner wants it, and the changes that the relay has yet to be sent.
 */
public final class ZonePlan {
  /**
   * The most members that all the subjects may have together. A relay with the packaged heap can
   * hold so many, and combine them at each beat.
   */
  private static final int MAX_MEMBERS = 12_000_000;

  /** A relay with a smaller heap is given fewer. */
  private static final int HEAP_BYTES_PER_MEMBER = 20;

  /** A subject may take one part in so many of the room that is left, so small ones always fit. */
  private static final int PARTS_OF_THE_ROOM = 100;

  private final RelaySession session;
  private final TermSubjects ofTerms;
  private final Warmups warmups = new Warmups();
  private final Map<Subject, PlannedSubject> subjects = new HashMap<>();
  private final Map<LiveTerm, PlannedSubject> byTerm = new HashMap<>();
  private final List<@Nullable PlannedSubject> byNumber = new ArrayList<>();
  private final BitSet numbers = new BitSet();
  private final Map<Positions, ReportedGroup> groups = new HashMap<>();
  private final Buyers buyers;

  /** The numbers of the subjects that may have no term. */
  private final BitSet doubtful = new BitSet();

  /** The subjects of each gauge, by the session's number for it. */
  private final Map<Integer, Set<PlannedSubject>> byMetric = new HashMap<>();

  /** The same subjects, by the gauge and each source that they have: see {@link #placeOf}. */
  private final Long2ObjectMap<List<PlannedSubject>> bySource = new Long2ObjectOpenHashMap<>();

  /** The terms for whose subjects there was no room, the oldest first, with their sources. */
  private final Map<LiveTerm, Positions> waiting = new LinkedHashMap<>();

  private long members;

  /**
   * A subject's members are charged to the first token that still needs it, and to questions only
   * if none does.
   */
  private final Map<PlannedSubject, String> owners = new HashMap<>();

  /** The numbers of the subjects that are charged to questions. */
  private final BitSet ofQuestions = new BitSet();

  /** The numbers of the subjects that may be charged to a token which no longer needs them. */
  private final BitSet toRecharge = new BitSet();

  private final Map<String, Long> membersByOwner = new HashMap<>();

  /** A relay shares its budget out by token, and knows them only by these numbers. */
  private final Map<String, Integer> tokens = new HashMap<>();

  /** By a subject's number, the tokens that the relay has been told need it. */
  private final Int2ObjectMap<TokenSet> sharers = new Int2ObjectOpenHashMap<>();

  private BitSet removed = new BitSet();
  private List<Plan.Regrouping> regrouped = new ArrayList<>();
  private List<Plan.Addition> added = new ArrayList<>();
  private List<Plan.Promotion> promoted = new ArrayList<>();
  private long addedSinceUs = Long.MIN_VALUE;

  /** The numbers of the subjects that the relay has been told to leave out of its digests. */
  private final BitSet paused = new BitSet();

  private final BitSet withNewDemand = new BitSet();
  private final BitSet withNewRules = new BitSet();
  private final BitSet withNewTargets = new BitSet();
  private @Nullable MovePlan moves;
  private boolean hasPlannedMoves;

  /** A relay waits for a plan after each roster, even if it is empty. */
  private boolean hasSentAny;

  private Zone zone;
  private boolean isUntrusted;

  ZonePlan(RelaySession session, TermSubjects ofTerms) {
    this.ofTerms = ofTerms;
    this.session = session;
    this.zone = session.zone();
    this.buyers = new Buyers(session);
    session.listen(buyers);
  }

  /** Returns the version of the zone that the subjects are of, which follows the session's. */
  public Zone zone() {
    return zone;
  }

  public RelaySession session() {
    return session;
  }

  /** Returns whether its relay may be told nothing that follows from other zones' values. */
  boolean isUntrusted() {
    return isUntrusted;
  }

  void setUntrusted(boolean untrusted) {
    if (untrusted != isUntrusted) {
      isUntrusted = untrusted;
      subjects.values().forEach(PlannedSubject::onTrustChanged);
    }
  }

  /** Returns null if the term has no members here. */
  public @Nullable PlannedSubject subjectOf(LiveTerm term) {
    return byTerm.get(term);
  }

  public Collection<PlannedSubject> subjectsOf(int metric) {
    return byMetric.getOrDefault(metric, Set.of());
  }

  /** Returns the subjects that one source's gauge is in. The list is not to be changed or kept. */
  public List<PlannedSubject> subjectsOf(int metric, int source) {
    return bySource.getOrDefault(placeOf(metric, source), List.of());
  }

  private static long placeOf(int metric, int source) {
    return (long) metric * Zone.MAX_SLOTS + source;
  }

  /** Returns a negative number if the layout has no such subject. */
  int numberOf(Subject subject) {
    PlannedSubject planned = subjects.get(subject);
    return planned == null ? -1 : planned.number();
  }

  /**
   * Has the relay follow a term over some sources. A new term is reported exactly until it has been
   * planned.
   *
   * @param before the term's subject in the zone until now, if it had one
   */
  void add(LiveTerm term, Positions sources, @Nullable PlannedSubject before) {
    PlannedSubject subject = findOrAdd(term, sources);

    if (subject == null && sources.size() > 0) {
      waiting.put(term, sources);
      session.noteNoRoomFor(term.subjectOf(zone, sources));
    } else if (subject != null && byTerm.putIfAbsent(term, subject) == null) {
      if (before != null) {
        subject.inherit(term, before);
      }
      Rule planned = ofTerms.ruleOf(term, sources.size());
      if (planned != null || before == null) {
        subject.require(term, planned == null ? Rule.exact(term.firstListing()) : planned);
      }
      ofTerms.add(term, subject);
    }
  }

  /**
   * Adds a term in a zone that has been taken over. It is filtered as the term's other subjects
   * here are, until the term's next turn. A term that has no such filters is planned at once.
   */
  void adopt(LiveTerm term, Positions sources) {
    boolean isSum = term.combination() == Combination.SUM;
    PlannedSubject lender = isSum ? ofTerms.lenderOf(term, sources.size(), zone.number()) : null;
    if (isSum ? lender == null : ofTerms.ruleOf(term, sources.size()) == null) {
      term.statistics().onUnplannedZone();
    }
    add(term, sources, null);
    PlannedSubject subject = byTerm.get(term);
    if (lender != null && subject != null) {
      subject.borrowFrom(lender);
    }
  }

  /** Takes a term off its subject, which is removed at the next sweep unless it has others. */
  void release(LiveTerm term) {
    release(term, requireNonNull(byTerm.remove(term)));
  }

  private void release(LiveTerm term, PlannedSubject planned) {
    planned.release(term);
    ofTerms.remove(term, planned);
    doubtful.set(planned.number());
  }

  /** Leaves its subjects out of all later plans. */
  void end() {
    byTerm.forEach(ofTerms::remove);
  }

  /**
   * Returns the subject of a term's question and some sources, or null if there is no room for it.
   */
  @Nullable PlannedSubject findOrAdd(LiveTerm term, Positions sources) {
    Subject subject = term.subjectOf(zone, sources);
    PlannedSubject planned = subjects.get(subject);
    int number = numbers.nextClearBit(0);
    String owner = planned == null ? ownerWithRoom(term, sources.size()) : null;
    if (owner != null && sources.size() > 0 && number < Layout.MAX_SUBJECTS) {
      planned = new PlannedSubject(this, number, subject, metricOf(term));
      owners.put(planned, owner);
      ofQuestions.set(number, owner.equals(StandingQuery.QUESTION_OWNER));
      charge(owner, sources.size());
      if (planned.metric() >= 0) {
        index(planned);
      }
      subjects.put(subject, planned);
      numbers.set(number);
      doubtful.set(number);
      if (number == byNumber.size()) {
        byNumber.add(null);
      }
      byNumber.set(number, planned);
      TokenSet needers = new TokenSet();
      addTokensOf(term, needers);
      sharers.put(number, needers);
      added.add(new Plan.Addition(number, subject, needers.number()));
      addedSinceUs = Math.min(addedSinceUs, term.sinceUs());
    } else if (planned != null) {
      promote(planned, term);
      // The term may only be polled, and so never be taken off the subject.
      toRecharge.set(planned.number());
    }
    return planned;
  }

  /**
   * Charges the subjects of some terms to the tokens that have come to share them. It also takes
   * from questions each subject that a standing query now needs.
   */
  void promoteShared(List<LiveTerm> shared) {
    for (LiveTerm term : shared) {
      PlannedSubject planned = byTerm.get(term);
      if (planned != null) {
        promote(planned, term);
      }
    }
    for (int number : ofQuestions.stream().toArray()) {
      PlannedSubject planned = requireNonNull(byNumber.get(number));
      planned.terms().forEach(term -> promote(planned, term));
    }
  }

  /** The relay has the subject already, so it is promoted even if its token has no room left. */
  private void promote(PlannedSubject planned, LiveTerm term) {
    TokenSet needers = sharers.get(planned.number());
    int told = needers.number();
    addTokensOf(term, needers);
    tellIfChanged(planned, told, needers.number());
    if (!ofQuestions.get(planned.number())) {
      return;
    }
    for (LiveGroup group : term.groups()) {
      String owner = group.query().standing().owner();
      if (!owner.equals(StandingQuery.QUESTION_OWNER)) {
        chargeTo(planned, owner);
        return;
      }
    }
  }

  /** Charges each subject that has lost a query to the tokens that need it now. */
  void recharge() {
    int[] stale = toRecharge.stream().toArray();
    toRecharge.clear();
    for (int number : stale) {
      PlannedSubject planned = byNumber.get(number);
      if (planned != null) {
        String heir = heirOf(planned);
        if (heir != null) {
          chargeTo(planned, heir);
        }
        TokenSet needers = new TokenSet();
        planned.terms().forEach(term -> addTokensOf(term, needers));
        int told = sharers.get(planned.number()).number();
        if (needers.number() != ExpressionOrder.TOKEN_OF_QUESTIONS && needers.number() != told) {
          sharers.put(planned.number(), needers);
          tellIfChanged(planned, told, needers.number());
        }
      }
    }
  }

  int subjectsToRecharge() {
    return toRecharge.cardinality();
  }

  private void addTokensOf(LiveTerm term, TokenSet needers) {
    term.queries()
        .mapToInt(it -> tokens.computeIfAbsent(it.standing().owner(), ZonePlan::numberOfToken))
        .forEach(needers::add);
  }

  private void tellIfChanged(PlannedSubject planned, int told, int token) {
    if (token != told) {
      promoted.add(new Plan.Promotion(planned.number(), token));
    }
  }

  /** Returns null if the subject's token still needs it, or no other does. */
  private @Nullable String heirOf(PlannedSubject planned) {
    String present = owners.get(planned);
    String heir = null;
    for (LiveTerm term : planned.terms()) {
      for (LiveGroup group : term.groups()) {
        String owner = group.query().standing().owner();
        if (owner.equals(present)) {
          return null;
        } else if (heir == null && !owner.equals(StandingQuery.QUESTION_OWNER)) {
          heir = owner;
        }
      }
    }
    return heir;
  }

  private void chargeTo(PlannedSubject planned, String owner) {
    int size = planned.subject().sources().size();
    charge(requireNonNull(owners.put(planned, owner)), -size);
    charge(owner, size);
    ofQuestions.clear(planned.number());
  }

  /**
   * Turns to the session's version of the zone. All earlier changes must have been sent.
   *
   * @param members the sources of each term whose members may have changed
   */
  void reassign(Map<LiveTerm, Positions> members) {
    zone = session.zone();
    hasSentAny = false;
    Map<LiveTerm, Subject> wanted = new LinkedHashMap<>();
    members.forEach((term, sources) -> wanted.put(term, term.subjectOf(zone, sources)));
    Set<PlannedSubject> left = new LinkedHashSet<>();
    wanted.forEach(
        (term, subject) -> {
          PlannedSubject planned = byTerm.get(term);
          if (planned != null && mayRegroup(planned, subject, wanted)) {
            regroup(planned, subject);
          } else if (planned == null || !planned.subject().equals(subject)) {
            byTerm.remove(term);
            waiting.remove(term);
            add(term, subject.sources(), planned);
            if (planned != null) {
              release(term, planned);
              left.add(planned);
            }
          }
        });
    left.stream().filter(planned -> planned.terms().isEmpty()).forEach(this::remove);
  }

  /** A subject follows its terms if they all go to one group, which has none yet and fits. */
  private boolean mayRegroup(PlannedSubject planned, Subject next, Map<LiveTerm, Subject> wanted) {
    int growth = next.sources().size() - planned.subject().sources().size();
    return next.sources().size() > 0
        && !subjects.containsKey(next)
        && next.question().equals(planned.subject().question())
        && growth <= roomOf(requireNonNull(owners.get(planned))) / PARTS_OF_THE_ROOM
        && planned.terms().stream().allMatch(term -> next.equals(wanted.get(term)));
  }

  private void regroup(PlannedSubject planned, Subject next) {
    charge(
        requireNonNull(owners.get(planned)),
        next.sources().size() - planned.subject().sources().size());
    Positions before = planned.subject().usualSources();
    Positions after = next.usualSources();
    if (planned.metric() >= 0) {
      unindex(planned, before.without(after));
      index(planned, after.without(before));
    }
    subjects.remove(planned.subject());
    subjects.put(next, planned);
    planned.regroup(next);
    regrouped.add(new Plan.Regrouping(planned.number(), next));
  }

  private void remove(PlannedSubject planned) {
    subjects.remove(planned.subject());
    charge(requireNonNull(owners.remove(planned)), -planned.subject().sources().size());
    if (planned.metric() >= 0) {
      unindex(planned);
    }
    planned.leaveGroup();
    setBuyer(planned, null);
    byNumber.set(planned.number(), null);
    numbers.clear(planned.number());
    ofQuestions.clear(planned.number());
    promoted.removeIf(promotion -> promotion.number() == planned.number());
    withNewRules.clear(planned.number());
    paused.clear(planned.number());
    removed.set(planned.number());
  }

  /** Every session gives a token the same number, since agents keep it through a failover. */
  private static int numberOfToken(String owner) {
    if (owner.equals(StandingQuery.QUESTION_OWNER)) {
      return ExpressionOrder.TOKEN_OF_QUESTIONS;
    }
    return ByteBuffer.wrap(Sha256.of(owner.getBytes(UTF_8))).getInt() >>> 4;
  }

  /**
   * Removes the subjects that no term needs, and gives their room to the terms that wait. All
   * earlier changes must have been sent.
   */
  void dropUnused() {
    warmups.onSweep();
    for (int number : doubtful.stream().toArray()) {
      PlannedSubject planned = byNumber.get(number);
      if (planned != null && planned.terms().isEmpty()) {
        remove(planned);
      }
    }
    doubtful.clear();
    Map<LiveTerm, Positions> retried = new LinkedHashMap<>(waiting);
    waiting.clear();
    session.forgetLackOfRoom();
    retried.keySet().removeIf(LiveTerm::isUnused);
    retried.forEach((term, sources) -> add(term, sources, null));
  }

  /**
   * Adds to the next plan the targets that have changed. It is sent even if none has, since the
   * relay then compares its sources' filters with their noise.
   *
   * @param budget the messages a second that each source may send
   */
  void planMoves(double noiseMultiple, double budget) {
    if (!hasPlannedMoves || !byMetric.isEmpty()) {
      hasPlannedMoves = true;
      List<MovePlan.NewTarget> targets =
          withNewTargets.stream()
              .mapToObj(byNumber::get)
              .filter(subject -> subject != null && subject.metric() >= 0)
              .map(subject -> requireNonNull(subject).takeNewTarget())
              .filter(Objects::nonNull)
              .toList();
      withNewTargets.clear();
      moves =
          new MovePlan((float) noiseMultiple, (float) (budget * session.zone().size()), targets);
    }
  }

  /** Adds to the next plan any change in what the servers in maintenance are to evaluate. */
  void planWarmups(Supplier<Set<Expression>> queriesLookingBack) {
    warmups.follow(zone, queriesLookingBack);
  }

  ReportedGroup join(Positions sources) {
    ReportedGroup group = groups.computeIfAbsent(sources, first -> new ReportedGroup());
    group.subjects++;
    return group;
  }

  void leave(Positions sources) {
    groups.computeIfPresent(sources, (same, group) -> --group.subjects == 0 ? null : group);
  }

  void onQueriesLost(PlannedSubject subject) {
    toRecharge.set(subject.number());
  }

  void setBuyer(PlannedSubject subject, @Nullable Buyer buyer) {
    // A plan that is under way may still hold a subject that has been removed.
    if (byNumber.get(subject.number()) == subject) {
      buyers.set(subject.number(), buyer);
    }
  }

  void onTargetChanged(PlannedSubject subject) {
    withNewTargets.set(subject.number());
  }

  /** Notes that a subject has gained or lost a term, or that one has been shed or resumed. */
  void onDemandChanged(PlannedSubject subject) {
    withNewDemand.set(subject.number());
  }

  /**
   * Returns the numbers of the subjects whose terms are all shed, or null if they are as before.
   */
  private @Nullable BitSet takeNewlyPaused() {
    boolean hasChanged = false;
    for (int at = withNewDemand.nextSetBit(0); at >= 0; at = withNewDemand.nextSetBit(at + 1)) {
      PlannedSubject planned = byNumber.get(at);
      if (paused.get(at) != (planned != null && planned.isShed())) {
        paused.flip(at);
        hasChanged = true;
      }
    }
    withNewDemand.clear();
    return hasChanged ? (BitSet) paused.clone() : null;
  }

  void onRuleChanged(PlannedSubject subject) {
    withNewRules.set(subject.number(), byNumber.get(subject.number()) != null);
  }

  /**
   * A wrong clock may have dated a query far ahead. The catalog will bring it back, but a relay is
   * told a subject's first instant only once.
   */
  void wantAdditionsBy(long instantUs) {
    if (!added.isEmpty()) {
      addedSinceUs = Math.min(addedSinceUs, instantUs);
    }
  }

  /** Returns about how many subjects {@link #takeChanges} will look at. */
  int subjectsToSend() {
    return withNewRules.cardinality() + withNewDemand.cardinality() + regrouped.size();
  }

  /**
   * Returns the changes since the last call, or null if there are none. The session has recorded
   * them.
   */
  @Nullable Plan takeChanges() {
    List<Plan.Warmup> newWarmups = warmups.takeChanges();
    List<Plan.NewRule> rules = new ArrayList<>();
    withNewRules.stream()
        .forEach(
            number -> {
              Plan.NewRule rule = requireNonNull(byNumber.get(number)).takeNewRule();
              if (rule != null) {
                rules.add(rule);
              }
            });
    withNewRules.clear();
    BitSet newlyPaused = takeNewlyPaused();
    if (hasSentAny
        && newlyPaused == null
        && removed.isEmpty()
        && added.isEmpty()
        && promoted.isEmpty()
        && rules.isEmpty()
        && moves == null
        && newWarmups == null) {
      return null;
    }
    Plan plan =
        new Plan(
            session.nextPlan(),
            removed,
            regrouped,
            added,
            addedSinceUs,
            rules,
            moves,
            newWarmups,
            promoted,
            newlyPaused);
    promoted = new ArrayList<>();
    moves = null;
    removed = new BitSet();
    regrouped = new ArrayList<>();
    added = new ArrayList<>();
    addedSinceUs = Long.MAX_VALUE;
    hasSentAny = true;
    session.record(plan);
    return plan;
  }

  /** Returns null if no owner of the term's queries has room. A token may have half of it all. */
  private @Nullable String ownerWithRoom(LiveTerm term, int size) {
    return term.queries()
        .map(query -> query.standing().owner())
        .filter(owner -> size <= roomOf(owner) / PARTS_OF_THE_ROOM)
        .findFirst()
        .orElse(null);
  }

  private long roomOf(String owner) {
    long inAll = Math.min(MAX_MEMBERS, session.relayHeapBytes() / HEAP_BYTES_PER_MEMBER);
    long limit = owner.isEmpty() ? inAll : inAll / 2;
    return Math.min(inAll - members, limit - membersByOwner.getOrDefault(owner, 0L));
  }

  private void charge(String owner, long more) {
    members += more;
    membersByOwner.merge(owner, more, Long::sum);
  }

  private void index(PlannedSubject planned) {
    byMetric.computeIfAbsent(planned.metric(), first -> new LinkedHashSet<>()).add(planned);
    index(planned, planned.subject().usualSources());
  }

  private void index(PlannedSubject planned, Positions sources) {
    for (int at = 0; at < sources.size(); at++) {
      bySource
          .computeIfAbsent(placeOf(planned.metric(), sources.get(at)), first -> new ArrayList<>())
          .add(planned);
    }
  }

  private void unindex(PlannedSubject planned) {
    requireNonNull(byMetric.get(planned.metric())).remove(planned);
    unindex(planned, planned.subject().usualSources());
  }

  private void unindex(PlannedSubject planned, Positions sources) {
    for (int at = 0; at < sources.size(); at++) {
      bySource.get(placeOf(planned.metric(), sources.get(at))).remove(planned);
    }
  }

  private int metricOf(LiveTerm term) {
    String gauge = term.term().isOfGauge() ? term.term().metric() : "";
    int metric = session.metrics().size() - 1;
    while (metric >= 0 && !session.metrics().get(metric).name().equals(gauge)) {
      metric--;
    }
    return metric;
  }
}
