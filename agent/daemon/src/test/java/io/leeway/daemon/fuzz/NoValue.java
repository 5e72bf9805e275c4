package io.leeway.daemon.fuzz;

/** Says that an expression has no value, so that the agent must report it as unknown. */
final class NoValue extends RuntimeException {
  private static final long serialVersionUID = 1;

  NoValue(String reason) {
    super(reason, null, false, false);
  }
}
