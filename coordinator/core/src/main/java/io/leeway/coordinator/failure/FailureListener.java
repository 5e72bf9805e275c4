package io.leeway.coordinator.failure;

/**
 * Is told of an unexpected exception that a coordinator has survived by giving up one piece of
 * work. Each is a bug. A server logs it, and a simulation throws it so that it is found.
 */
@FunctionalInterface
public interface FailureListener {
  FailureListener RETHROW =
      (work, failure) -> {
        throw failure;
      };

  /**
   * Called after the work has been given up.
   *
   * @param work what failed, such as "answering the query q1"
   */
  void onFailure(String work, RuntimeException failure);
}
