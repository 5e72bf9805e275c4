package io.leeway.simulation.truth;

import static java.util.Objects.requireNonNullElse;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Term;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.Report;
import io.leeway.simulation.world.AgentRun;
import io.leeway.simulation.world.RelayHost;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** What one run of an agent has said and been told, as seen on the wire. */
public final class Biography {
  static final long NEVER = Long.MAX_VALUE;

  /** One life of a relay, which knows nothing of what its earlier lives heard. */
  record RelayLife(RelayHost host, int life) {
    static RelayLife of(RelayHost host) {
      return new RelayLife(host, host.lives());
    }
  }

  final AgentRun run;

  /** When each relay first had a hello of this run. */
  final Map<RelayLife, Long> greetedUs = new LinkedHashMap<>();

  /** Each time at which the agent turned ready. */
  final TreeSet<Long> readyUs = new TreeSet<>();

  /** Each time at which a relay had any datagram of this run. */
  final TreeSet<Long> heardUs = new TreeSet<>();

  /** The same times, for each relay. */
  final Map<RelayLife, TreeSet<Long>> heardByUs = new HashMap<>();

  /** When a relay last read a datagram that names this run, even after its agent had restarted. */
  long lastNamedUs = Long.MIN_VALUE;

  long goodbyeHeardUs = NEVER;

  boolean saidGoodbye;

  /** Whether a relay has been told that the run's id belongs to another server. */
  boolean wasRefused;

  private final Map<String, Double> highest = new HashMap<>();
  private final boolean hasInputs;
  private boolean isReady;

  Biography(AgentRun run, boolean hasInputs) {
    this.run = run;
    this.hasInputs = hasInputs;
  }

  public boolean hasInputs() {
    return hasInputs;
  }

  public String id() {
    return run.config().id();
  }

  /** Returns whether any relay has had its goodbye. */
  public boolean hasSaidGoodbye() {
    return saidGoodbye;
  }

  public long startedUs() {
    return run.startedUs();
  }

  public String label(String name) {
    return name.equals("id") || name.equals("instance") ? id() : labels().getOrDefault(name, "");
  }

  /** Returns whether the run's labels pass a term's selector. */
  public boolean isSelectedBy(Term term) {
    return term.selector().matchers().stream()
        .allMatch(matcher -> matcher.accepts(label(matcher.label())));
  }

  /** Returns whether the run is selected by a term, and has the gauge that the term needs. */
  public boolean belongsTo(Term term) {
    String gauge = term.metricOfMembers();
    return isSelectedBy(term) && (gauge == null || run.config().gauges().contains(gauge));
  }

  public Map<String, String> labels() {
    return run.config().labels();
  }

  /** Returns whether a relay has had a value of this run above the limit of some run. */
  public boolean wasHeardAboveLimitOf(Biography other, Metric metric) {
    return highest.getOrDefault(metric.name(), Double.NEGATIVE_INFINITY)
        > metric.assumedRange(other.run.config().limits()).hi();
  }

  void noteHeard(RelayLife relay, long nowUs) {
    heardUs.add(nowUs);
    heardByUs.computeIfAbsent(relay, first -> new TreeSet<>()).add(nowUs);
  }

  /** Returns the length so far of the silence in which a relay had this run at some time. */
  long silenceAroundUs(RelayLife relay, long atUs, long nowUs) {
    TreeSet<Long> heard = heardByUs.getOrDefault(relay, new TreeSet<>());
    return requireNonNullElse(heard.higher(atUs), nowUs)
        - requireNonNullElse(heard.floor(atUs), startedUs());
  }

  void noteMove(Move move, long nowUs) {
    lastNamedUs = nowUs;
    List<String> gauges = run.config().gauges();
    if (move.gauge() < gauges.size() && !Double.isNaN(move.value())) {
      highest.merge(gauges.get(move.gauge()), move.value(), Math::max);
    }
  }

  void noteReadings(Report report, long nowUs) {
    lastNamedUs = nowUs;
    List<String> gauges = run.config().gauges();
    for (int index = 0; index < Math.min(gauges.size(), report.readings().size()); index++) {
      if (report.readings().get(index).isKnown()) {
        highest.merge(gauges.get(index), report.readings().get(index).hi(), Math::max);
      }
    }
  }

  void noteReadiness(long nowUs) {
    if (run.saysItIsReady() && !isReady) {
      readyUs.add(nowUs);
    }
    isReady = run.saysItIsReady();
  }

  @Override
  public String toString() {
    return "%s%s (started at %d, heard at %s, ready at %s%s%s)"
        .formatted(
            id(),
            labels(),
            run.startedUs(),
            greetedUs.values(),
            readyUs,
            run.isLeaving() ? ", leaving" : "",
            run.endedUs() == NEVER ? "" : ", ended at " + run.endedUs());
  }
}
