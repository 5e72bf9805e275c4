package io.leeway.agent;

import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Threads;
import org.openjdk.jmh.annotations.Warmup;

/**
 * {@link Gauge#set} on a running agent. It is in the agent's package so that it can trip a gauge.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(2)
public class GaugeBenchmark {
  private static final int DISCARD_PORT = 9;

  private final Agent agent;
  private final Gauge steady;
  private final Gauge spiking;

  public GaugeBenchmark() {
    InetSocketAddress nobody =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), DISCARD_PORT);
    try {
      agent =
          Agent.start(SourceConfig.builder("s1").relay(nobody).gauges("steady", "spiking").build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    steady = agent.gauge("steady");
    spiking = agent.gauge("spiking");
    spiking.spikeTripPoints().set(0, 1);
  }

  @TearDown
  public void stop() {
    agent.close();
  }

  /** The part of the cost that no way of keeping a history could avoid. */
  @Benchmark
  public long readClock() {
    return Clock.SYSTEM.monotonicUs();
  }

  @Benchmark
  public void set() {
    steady.set(42);
  }

  @Benchmark
  @Threads(4)
  public void setFromFourThreads() {
    steady.set(42);
  }

  /** The worst case: every call is a new spike, and wakes the agent's thread unless it is awake. */
  @Benchmark
  public void setSpike() {
    spiking.spikeTripPoints().takeTripped();
    spiking.set(42);
  }
}
