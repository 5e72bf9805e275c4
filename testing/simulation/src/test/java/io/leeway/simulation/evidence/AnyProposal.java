package io.leeway.simulation.evidence;

import static io.leeway.simulation.evidence.RandomZone.ROSTER;
import static io.leeway.simulation.evidence.RandomZone.SOURCES;
import static io.leeway.simulation.evidence.RandomZone.ZONE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.LocalEvidence;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.coordinator.evidence.Summariser;
import io.leeway.coordinator.evidence.TermIndex;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.Assignment;
import io.leeway.link.Frame;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.SessionFollower;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.InstantReports;
import io.leeway.relay.evidence.TrueTallies;
import io.leeway.simulation.invariant.Violation;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins a relay's trusted code to a coordinator's over the real wire, and lets chance do all that
 * is not trusted. Plans lag, reuse numbers and change groups, reports come late, two instants are
 * open at once, and proposals are wild. Whatever the coordinator then takes to be true is checked
 * by brute force.
 */
public final class AnyProposal implements Runnable {
  private static final int STEPS = 6_000;
  private static final int MOST_SUBJECTS = 12;
  private static final List<String> QUESTIONS =
      List.of(
          "sum(load)",
          "max(load)",
          "min(load)",
          "count(load > 110)",
          "quantile(0.5, load)",
          "topk(2, load)",
          "bottomk(2, load)");
  private static final List<String> GROUPS = List.of("s.", "s[0-2]", "s[1-4]", "s5", "s[05]");

  /** One instant, as the sources, the relay and the coordinator have it. */
  private record Instant(RandomZone zone, InstantReports reports, LocalEvidence evidence) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Subject, ResolvedTerm> terms = new LinkedHashMap<>();
  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private final TermIndex<ResolvedTerm> index = new TermIndex<>(scanner);
  private final Assignment assignment =
      new Assignment(
          1,
          true,
          Timetable.DEFAULT,
          ReportTimes.SPREAD_US,
          ROSTER.metrics(),
          ZONE.members().stream()
              .map(
                  member ->
                      new Assignment.Enrolled(member.id(), member.fingerprint(), member.limits()))
              .toList());
  private final DigestChecker relay = new DigestChecker(assignment);
  private final RelaySession coordinator = new RelaySession(1, ZONE, ROSTER.metrics());
  private final SessionFollower follower = new SessionFollower();
  private final Map<Integer, Subject> planned = new TreeMap<>();
  private final Deque<Plan> toRelay = new ArrayDeque<>();
  private final List<Instant> instants = new ArrayList<>();
  private long instantUs;

  /* These count the subjects that digests were to speak for, by what became of them. */
  private int keptInFilters;
  private int updated;
  private int refused;

  public AnyProposal() {
    List<Term> asked = new ArrayList<>(List.of(RandomZone.KEYED));
    QUESTIONS.forEach(question -> asked.add(RandomZone.termOf(question)));
    for (Term question : asked) {
      for (String group : GROUPS) {
        Selector selector = RandomZone.termOf("sum(load{id=~'" + group + "'})").selector();
        Term term = new Term(question.reduction(), question.expression(), selector);
        ResolvedTerm resolved = new ResolvedTerm(term, scanner.retain(term.selector()));
        index.add(resolved);
        Positions sources = resolved.resolveMembers(ROSTER).slices().get(0).positions();
        terms.put(new Subject(resolved.question(), sources), resolved);
      }
    }
  }

  @Override
  public void run() {
    assertThat(RandomZone.KEYED.keys()).containsExactly("k");
    openInstant();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(8)) {
        case 0 -> plan();
        case 1, 2 -> deliverPlan();
        case 3, 4 -> openInstant();
        default -> digest(oneOf(instants));
      }
    }
    assertThat(List.of(keptInFilters, updated, refused)).allMatch(count -> count > 200);
  }

  private void plan() {
    BitSet removed = new BitSet();
    planned.keySet().stream().filter(number -> random.nextInt(8) == 0).forEach(removed::set);
    planned.keySet().removeIf(removed::get);
    List<Plan.Regrouping> regrouped = regroup();
    List<Plan.Addition> added = new ArrayList<>();
    List<Plan.NewRule> rules = new ArrayList<>();
    for (int number = 0; number < MOST_SUBJECTS; number++) {
      Subject subject = oneOf(List.copyOf(terms.keySet()));
      if (!planned.containsValue(subject) && planned.putIfAbsent(number, subject) == null) {
        added.add(new Plan.Addition(number, subject));
      }
      if (planned.containsKey(number) && random.nextBoolean()) {
        rules.add(new Plan.NewRule(number, anyRule(planned.get(number))));
      }
    }
    Plan plan = new Plan(coordinator.nextPlan(), removed, regrouped, added, 0, rules, null, null);
    coordinator.record(plan);
    toRelay.add(plan);
  }

  private List<Plan.Regrouping> regroup() {
    List<Plan.Regrouping> regrouped = new ArrayList<>();
    for (Map.Entry<Integer, Subject> entry : planned.entrySet()) {
      Subject other = oneOf(List.copyOf(terms.keySet()));
      if (other.question().equals(entry.getValue().question()) && !planned.containsValue(other)) {
        entry.setValue(other);
        regrouped.add(new Plan.Regrouping(entry.getKey(), other));
      }
    }
    return regrouped;
  }

  private void deliverPlan() {
    if (!toRelay.isEmpty()) {
      Plan plan = (Plan) overWire(toRelay.remove());
      relay.follow(plan);
      follower.onReceived(plan);
    }
  }

  /** Every other instant is a beat. */
  private void openInstant() {
    instantUs += Timetable.DEFAULT.beatUs() / 2;
    InstantReports reports = new InstantReports(instantUs, assignment.sources(), ROSTER.metrics());
    reports.expected().set(0, SOURCES);
    TermIndex<ResolvedTerm> folded = Timetable.DEFAULT.isBeat(instantUs) ? index : null;
    instants.add(
        new Instant(
            new RandomZone(random, instantUs),
            reports,
            new LocalEvidence(instantUs, ROSTER, folded, new Summariser())));
    if (instants.size() > 2) {
      instants.remove(0);
    }
  }

  private void digest(Instant instant) {
    InstantReports reports = instant.reports();
    for (int source = 0; source < SOURCES; source++) {
      if (!reports.isPresent(source) && random.nextInt(5) > 0) {
        reports.add(source, instant.zone().reportOf(source));
      }
    }
    Layout layout = relay.layout();
    @Nullable Listing[] listings = new Listing[layout.size()];
    for (int number : layout.numbers()) {
      listings[number] = random.nextInt(5) == 0 ? null : layout.rule(number).listing();
    }
    TrueTallies truth = relay.tally(reports, listings);
    Presence presence = reports.presence(new BitSet(), random.nextBoolean());
    Digest digest = relay.digest(truth, presence, new WildProposal(random, truth, layout), 0);
    try {
      instant.evidence().add(coordinator.apply((Digest) overWire(digest)));
    } catch (MalformedMessageException e) {
      throw new Violation(this, "a checked digest is refused: " + e.getMessage());
    }
    count(digest, truth.numbers());
    instants.forEach(this::check);
  }

  private void count(Digest digest, BitSet wanted) {
    BitSet silent = (BitSet) digest.covered().clone();
    follower.onSent(digest).forEach(update -> silent.clear(update.number()));
    keptInFilters += silent.cardinality();
    updated += digest.covered().cardinality() - silent.cardinality();
    refused += wanted.cardinality() - digest.covered().cardinality();
  }

  private void check(Instant instant) {
    List<LocalEvidence.Request> requests =
        terms.values().stream()
            .map(term -> new LocalEvidence.Request(term, Listing.ALL, false, 0))
            .toList();
    instant
        .evidence()
        .amend(requests, new OutlierRegistry(), FailureListener.RETHROW, Progress.IGNORED);
    if (instant.evidence().hasZones()) {
      terms.forEach(
          (subject, term) ->
              check(instant, subject, term.term(), instant.evidence().summaryOf(term)));
    }
  }

  private void check(Instant instant, Subject subject, Term term, TermSummary summary) {
    BitSet counted = new BitSet();
    subject.sources().addTo(counted);
    summary.absences().forEach(absence -> absence.sources().stream().forEach(counted::clear));
    expect(counted.cardinality() == summary.reporting(), term, summary);
    Map<Key, List<Double>> truth = new TreeMap<>();
    for (int source : counted.stream().toArray()) {
      Map<Key, Double> values = instant.zone().valuesOf(source, term);
      expect(instant.reports().isPresent(source) && values != null, term, summary);
      requireNonNull(values)
          .forEach(
              (key, value) -> truth.computeIfAbsent(key, first -> new ArrayList<>()).add(value));
    }
    expect(Double.isNaN(summary.peak()) || summary.peak() == 500, term, summary);
    expect(holds(summary.values(), subject.combination(), truth), term, summary);
  }

  private static boolean holds(
      KeyedSummary claim, Combination combination, Map<Key, List<Double>> truth) {
    if (combination == Combination.DISTRIBUTION) {
      return holdsEveryRank(new Distribution(claim), truth.getOrDefault(Key.NONE, List.of()));
    }
    for (Map.Entry<Key, List<Double>> key : truth.entrySet()) {
      KeyedValue claimed = claim.get(key.getKey());
      double value =
          switch (combination) {
            case SUM -> key.getValue().stream().reduce(0.0, Double::sum);
            case MIN -> Collections.min(key.getValue());
            default -> Collections.max(key.getValue());
          };
      if (!holds(claimed, value) || requireNonNull(claimed).possibly() < key.getValue().size()) {
        return false;
      }
    }
    return claim.listed().stream()
        .allMatch(value -> value.surely() <= truth.getOrDefault(value.key(), List.of()).size());
  }

  private static boolean holdsEveryRank(Distribution claim, List<Double> values) {
    List<Double> rising = values.stream().sorted().toList();
    return IntStream.range(0, rising.size())
        .allMatch(
            rank ->
                holds(
                    claim.quantile(BigDecimal.valueOf((rank + 0.5) / rising.size())),
                    rising.get(rank)));
  }

  private static boolean holds(@Nullable KeyedValue claimed, double value) {
    return claimed != null && claimed.lo() <= value && value <= claimed.hi();
  }

  private void expect(boolean isTrue, Term term, TermSummary summary) {
    if (!isTrue) {
      throw new Violation(this, term + " is wrongly taken to be " + summary);
    }
  }

  private Rule anyRule(Subject subject) {
    Range window = new Range(random.nextInt(100, 110), random.nextInt(110, 120));
    if (subject.combination() == Combination.DISTRIBUTION) {
      return new Rule(
          Map.of(), anySlack(), Listing.ofBins(window, new Range(0, 1_000), random.nextInt(6)));
    }
    Key key =
        subject.question().expression().id()
                == EncodedExpression.of(RandomZone.KEYED.expression()).id()
            ? oneOf(RandomZone.KEYS)
            : Key.NONE;
    return new Rule(
        random.nextBoolean() ? Map.of() : Map.of(key, anySlack()),
        anySlack(),
        random.nextBoolean() ? Listing.ALL : Listing.of(random.nextInt(3), Set.of(), window));
  }

  private Slack anySlack() {
    boolean relative = random.nextBoolean();
    float amount = random.nextInt(4) == 0 ? 0 : random.nextFloat(relative ? 0.2f : 30);
    Slack.Band band =
        new Slack.Band(new Range(0, random.nextInt(500)), new Range(0, random.nextInt(700)));
    return new Slack(new HalfWidth(amount, relative), random.nextInt(4) == 0 ? band : null);
  }

  private <T> T oneOf(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }

  private static Frame overWire(Frame frame) {
    return CoordinatorFrames.WIRE.decode(ByteBuffer.wrap(CoordinatorFrames.WIRE.encode(frame)));
  }
}
