package io.leeway.protocol.time;

import java.time.Instant;

/** A host's two clocks. State machines read time only through this, so that it can be simulated. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long monotonicUs() {
          return System.nanoTime() / 1_000;
        }

        @Override
        public long wallUs() {
          Instant now = Instant.now();
          return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
        }
      };

  /** Microseconds from an arbitrary origin. Never steps, and drifts by at most 200 ppm. */
  long monotonicUs();

  /** Microseconds since the Unix epoch, as far as this host knows. May be wrong, and may step. */
  long wallUs();
}
