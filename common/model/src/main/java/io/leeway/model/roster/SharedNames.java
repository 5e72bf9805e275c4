package io.leeway.model.roster;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names of labels and metrics in the versions of a zone, or of a roster, that have the same.
 * The first version to be asked works them out for all, including those that were made from it
 * earlier. Two threads that race find equal results.
 */
final class SharedNames {
  volatile @Nullable Set<String> labels;
  volatile @Nullable CommonNames common;
}
