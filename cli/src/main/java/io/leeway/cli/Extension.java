package io.leeway.cli;

import java.util.List;

/**
 * Adds to the {@code leeway} command from another jar on the class path, found by {@link
 * java.util.ServiceLoader}. That is how a checkout has {@code bench} and {@code simulate}, and a
 * release does not.
 */
public interface Extension {
  /** Classes annotated as picocli commands. */
  List<Class<?>> commands();
}
