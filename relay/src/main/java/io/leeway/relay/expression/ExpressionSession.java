package io.leeway.relay.expression;

import io.leeway.link.Assignment;
import io.leeway.link.ExpressionPlan;
import io.leeway.link.Frame;
import io.leeway.link.Poll;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.ExpressionDigest;
import io.leeway.link.evidence.TallyEncoder;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.relay.evidence.GroupTallies;
import io.leeway.relay.evidence.OutlierFinder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Follows one session's {@link ExpressionPlan}. Until there is one, agents keep the expressions
 * that they have, so a failover empties no window.
 *
 * <p>A group is passed on once each of its members has reported or is no longer waited for, and
 * again if another reports late. The {@link ExpressionDigest} goes just ahead of the {@link Digest}
 * that says who reported, so the coordinator summarises both at once.
 */
public final class ExpressionSession {
  /** How far the collection of one instant has got. */
  private static final class InstantState {
    BitSet present = new BitSet();
    BitSet settled = new BitSet();

    /** Between beats, only these groups are passed on. */
    final Set<Positions> polled = new HashSet<>();

    /** For each group that has been passed on, how many of its members were present. */
    final Map<Positions, Integer> passedOn = new HashMap<>();
  }

  private final Assignment assignment;
  private final IntFunction<@Nullable RunningAgent> agents;
  private final TallyEncoder encoder;
  private final OutlierFinder outliers;
  private final DatagramPort port;
  private final Consumer<Frame> uplink;
  private final NavigableMap<Long, InstantState> byInstant = new TreeMap<>();
  private @Nullable PlanIndex plan;

  /**
   * Starts with no plan.
   *
   * @param agents by position; null for a source whose agent is not known
   */
  public ExpressionSession(
      Assignment assignment,
      IntFunction<@Nullable RunningAgent> agents,
      DatagramPort port,
      Consumer<Frame> uplink) {
    this.assignment = assignment;
    this.encoder = new TallyEncoder(assignment.session());
    this.outliers = new OutlierFinder(assignment.metrics());
    this.agents = agents;
    this.port = port;
    this.uplink = uplink;
  }

  public void onPlan(ExpressionPlan next, long nowUs) {
    PlanIndex previous = plan;
    PlanIndex index = new PlanIndex(next, assignment.sources().size(), previous);
    plan = index;
    outliers.watch(index.expressions());
    if (previous == null) {
      // The session's first digest may have gone before its plan came.
      byInstant.forEach((instantUs, state) -> passOn(index, instantUs, state));
    }
    for (int source = 0; source < assignment.sources().size(); source++) {
      if (previous != null && !index.givesTheSameAs(previous, source)) {
        order(index, source, nowUs);
      } else {
        orderUnlessJustOrdered(source, nowUs);
      }
    }
  }

  /** Orders the source's agent anew if its last report shows other expressions than the plan. */
  public void onReport(int source, Report report, long nowUs) {
    if (report.expressions() != null || (plan != null && !plan.groups().isEmpty())) {
      orderUnlessJustOrdered(source, nowUs);
    }
  }

  private void orderUnlessJustOrdered(int source, long nowUs) {
    RunningAgent agent = plan == null ? null : agents.apply(source);
    if (plan != null && agent != null && agent.expressions().mayBeOrdered(nowUs)) {
      order(plan, source, nowUs);
    }
  }

  public void onPoll(Poll poll) {
    stateOf(poll.instantUs()).polled.addAll(poll.groups());
  }

  /** Call it just before the digest is sent. */
  public void beforeDigest(Digest digest) {
    long instantUs = digest.instantUs();
    InstantState state = stateOf(instantUs);
    state.present = digest.present();
    state.settled = (BitSet) digest.present().clone();
    if (digest.complete()) {
      state.settled.set(0, assignment.sources().size());
      state.settled.andNot(digest.unasked());
    }
    if (plan != null) {
      passOn(plan, instantUs, state);
    }
  }

  private InstantState stateOf(long instantUs) {
    byInstant.headMap(instantUs - assignment.timetable().leaseUs()).clear();
    return byInstant.computeIfAbsent(instantUs, first -> new InstantState());
  }

  private void order(PlanIndex index, int source, long nowUs) {
    RunningAgent agent = agents.apply(source);
    List<ExpressionOrder> orders = agent == null ? List.of() : ExpressionOrders.of(agent, index);
    if (agent != null && !orders.isEmpty()) {
      orders.forEach(order -> port.send(agent.address(), order));
      agent.expressions().onOrdered(nowUs);
    }
  }

  private void passOn(PlanIndex index, long instantUs, InstantState state) {
    boolean isBeat = assignment.timetable().isBeat(instantUs);
    GroupTallies tallies = new GroupTallies(new Reports(index, instantUs, state.present), outliers);
    index
        .groups()
        .forEach(
            (sources, questions) -> {
              if ((isBeat || state.polled.contains(sources)) && sources.allIn(state.settled)) {
                Integer present = sources.within(state.present).size();
                if (!present.equals(state.passedOn.put(sources, present))) {
                  tallies.addGroup(sources, questions);
                }
              }
            });
    if (!tallies.isEmpty()) {
      uplink.accept(tallies.digest(encoder, instantUs));
    }
  }

  private final class Reports implements GroupTallies.Reports {
    private final PlanIndex index;
    private final long instantUs;
    private final BitSet present;

    Reports(PlanIndex index, long instantUs, BitSet present) {
      this.index = index;
      this.instantUs = instantUs;
      this.present = present;
    }

    @Override
    public boolean isPresent(int source) {
      return present.get(source);
    }

    @Override
    public String idOf(int source) {
      return assignment.sources().get(source).id();
    }

    @Override
    public LongFunction<ExpressionReading> readingsOf(int source) {
      RunningAgent agent = agents.apply(source);
      Map<Long, ExpressionReading> readings = agent == null ? Map.of() : validReadingsOf(agent);
      return expression -> {
        ExpressionReading reading = readings.get(expression);
        return reading == null ? ExpressionReading.unknown(whyNot(source, expression)) : reading;
      };
    }

    private Map<Long, ExpressionReading> validReadingsOf(RunningAgent agent) {
      Map<Long, ExpressionReading> readings =
          new HashMap<>(agent.expressions().at(instantUs).decode());
      readings.replaceAll(
          (expression, reading) ->
              hasValidKeys(agent, expression, reading.values())
                  ? reading
                  : ExpressionReading.unknown(Unknown.INVALID_KEY));
      return readings;
    }

    /** A relay knows the roster's labels of a source only while its agent states the same. */
    private boolean hasValidKeys(RunningAgent agent, long expression, List<KeyedValue> values) {
      if (agent.fingerprint() != assignment.sources().get(agent.position()).fingerprint()
          && values.stream().anyMatch(value -> value.key().length() > 0)) {
        return false;
      }
      KeyValidator validator = index.validatorOf(expression);
      return validator == null || validator.accepts(values, agent.member());
    }

    private Unknown whyNot(int source, long expression) {
      return index.has(source, expression) ? Unknown.NOT_EVALUATED : Unknown.TOO_MANY_EXPRESSIONS;
    }
  }
}
