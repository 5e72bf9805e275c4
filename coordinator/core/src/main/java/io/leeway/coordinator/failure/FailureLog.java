package io.leeway.coordinator.failure;

import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each distinct failure once, since the same one is likely to recur at every beat. */
public final class FailureLog implements FailureListener {
  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);

  /**
   * Later ones are not logged, so that neither the log nor this class's memory can grow for ever.
   */
  private static final int MAX_DISTINCT = 100;

  private record Kind(String work, Class<?> type) {}

  private final Set<Kind> logged = new HashSet<>();

  @Override
  public void onFailure(String work, RuntimeException failure) {
    if (logged.size() < MAX_DISTINCT && logged.add(new Kind(work, failure.getClass()))) {
      LOG.error(
          "Failed while {}, and carried on without it. Please report this bug.", work, failure);
    }
  }
}
