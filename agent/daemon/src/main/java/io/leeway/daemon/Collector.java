package io.leeway.daemon;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.Agent;
import io.leeway.agent.Repeater;
import io.leeway.agent.SamplingScheduler;
import io.leeway.daemon.input.Input;
import io.leeway.daemon.input.InputSample;
import io.leeway.daemon.input.Sampling;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples one input into its gauges and series, on a thread of its own so that it can delay no
 * other.
 *
 * <p>A failed sample makes the gauges unknown at once. A sample that never returns needs no
 * watchdog, because the agent lets a value stand only for {@link Sampling#maxAge}.
 */
final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);
  private static final int WARNINGS_IN_A_BURST = 5;
  private static final double WARNINGS_PER_SECOND = 1 / 60.0;

  private static final Duration LONGEST_STEP = Duration.ofSeconds(1);

  /** The scheduler waits for one step at most, so it is left only the end of a longer interval. */
  private static final long SCHEDULED_US = 950_000;

  private static final long LONGEST_HOLD_US = 500_000;

  private final Input input;
  private final Supplier<Agent> agent;
  private final StallDetector stalls;
  private final LimitNotices limits;
  private final Duration interval;
  private final long intervalUs;
  private final long timeoutUs;
  private final long windowUs;
  private final Thread thread;
  private final TokenBucket warnings =
      new TokenBucket(WARNINGS_IN_A_BURST, WARNINGS_PER_SECOND, Clock.SYSTEM.monotonicUs());
  private String loggedProblem = "";
  private boolean stopped;
  private volatile boolean working;
  private volatile long sampledAtUs;

  private Collector(
      Input input,
      Supplier<Agent> agent,
      Sampling sampling,
      StallDetector stalls,
      LimitNotices limits) {
    this.limits = limits;
    this.stalls = stalls;
    this.input = input;
    this.agent = agent;
    this.interval = input.interval().orElse(sampling.interval());
    this.intervalUs = MICROSECONDS.convert(interval);
    this.timeoutUs = MICROSECONDS.convert(input.timeout().orElse(interval));
    this.windowUs = MICROSECONDS.convert(sampling.window());
    this.thread = new Thread(this::run, "collect " + input.name());
  }

  /** The supplier gives the daemon's present agent, which a reload may replace. */
  static Collector start(
      Input input,
      Supplier<Agent> agent,
      Sampling sampling,
      StallDetector stalls,
      LimitNotices limits) {
    Collector collector = new Collector(input, agent, sampling, stalls, limits);
    if (input.timeout().isPresent()) {
      stalls.watchReadsOf(collector.timeoutUs);
    }
    collector.thread.setDaemon(true);
    collector.thread.start();
    return collector;
  }

  Input input() {
    return input;
  }

  /** Whether its last sample was whole, and still stands. Any thread may ask. */
  boolean isWorking() {
    long ageUs = Clock.SYSTEM.monotonicUs() - sampledAtUs;
    return working && ageUs <= intervalUs + timeoutUs;
  }

  /** Frees the input's port without waiting for a read, which may be hung. No sample follows. */
  void stop() {
    synchronized (this) {
      stopped = true;
      noteFailing(false);
    }
    input.close();
    thread.interrupt();
  }

  private void run() {
    try (input) {
      Repeater.untilInterrupted(this::collect);
    }
  }

  private void collect() throws InterruptedException {
    long beganAtUs = stalls.tick();
    InputSample sample = takeSample();
    if (input.timeout().isPresent() && stalls.hasStalledSince(beganAtUs, timeoutUs)) {
      // The agent was slow, and perhaps not the exporter, so the page is read again at once.
      return;
    }
    scheduler().awaitClearOfBeat();
    publish(sample);
    long untilDueUs = beganAtUs + intervalUs - Clock.SYSTEM.monotonicUs();
    if (untilDueUs > 0) {
      MICROSECONDS.sleep(untilDueUs - SCHEDULED_US);
      scheduler().awaitSample();
    }
  }

  private SamplingScheduler scheduler() {
    return agent.get().samplingScheduler(Collections.min(List.of(interval, LONGEST_STEP)));
  }

  /** Once it has been stopped, the gauges may be another input's. */
  private synchronized void publish(InputSample sample) throws InterruptedException {
    if (stopped) {
      throw new InterruptedException();
    }
    // A gauge's age counts from now, so it must not take a value that a stall has held back.
    boolean isCurrent = Clock.SYSTEM.monotonicUs() - sampledAtUs <= LONGEST_HOLD_US;
    for (String metric : input.metrics()) {
      agent.get().gauge(metric).set(isCurrent ? sample.get(metric) : Double.NaN);
    }
    input.publish(sample);
    noteFailing(!working);
    limits.review(agent.get().series(), agent.get()::noteInput, sampledAtUs);
  }

  /** A URL's query stays on the server, since it may hold a secret. */
  private void noteFailing(boolean isFailing) {
    agent.get().noteInput(input.name().split("\\?", 2)[0], isFailing);
  }

  private InputSample takeSample() {
    InputSample sample = new InputSample(Clock.SYSTEM);
    String problem = "";
    try {
      input.read(sample);
    } catch (IOException e) {
      problem = Objects.requireNonNullElse(e.getMessage(), e.toString());
    } catch (RuntimeException e) {
      problem = "cannot make sense of it: " + e;
    }
    long nowUs = Clock.SYSTEM.monotonicUs();
    boolean stale = nowUs - sample.atUs() > timeoutUs;
    if (stale && problem.isEmpty()) {
      problem = "reading it takes too long";
    }
    working = problem.isEmpty();
    logChange(problem, nowUs);
    sampledAtUs = nowUs;
    if (stale) {
      sample.clear();
    } else if (!agent.get().series().slips().sparesWindow(windowUs, nowUs)) {
      sample.clearRates();
    }
    return sample;
  }

  private void logChange(String problem, long nowUs) {
    if (problem.equals(loggedProblem)) {
      return;
    }
    if (problem.isEmpty()) {
      LOG.info("{} is working again", input.name());
      loggedProblem = problem;
    } else if (warnings.tryTake(nowUs)) {
      LOG.warn("{} has unknown values: {}", input.name(), problem);
      loggedProblem = problem;
    }
  }
}
