package io.leeway.model.roster;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;

/** Finds the word that a mistyped one was probably meant to be. */
final class Spelling {
  private static final int MAX_EDITS = 2;
  private static final int CHARS_PER_EDIT = 3;

  /** Comparing costs the square of the length. */
  private static final int MAX_CHARS = 64;

  private Spelling() {}

  /** Case is ignored. Of two that are equally near, the first in alphabetical order is chosen. */
  static Optional<String> nearest(String word, Collection<String> candidates) {
    if (word.length() > MAX_CHARS) {
      return Optional.empty();
    }
    int allowed = Math.min(MAX_EDITS, word.length() / CHARS_PER_EDIT);
    Comparator<String> byDistance = Comparator.comparingInt(candidate -> distance(word, candidate));
    return candidates.stream()
        .filter(candidate -> Math.abs(candidate.length() - word.length()) <= allowed)
        .filter(candidate -> distance(word, candidate) <= allowed)
        .min(byDistance.thenComparing(Comparator.naturalOrder()));
  }

  /** The optimal string alignment distance: insertions, deletions, changes and adjacent swaps. */
  private static int distance(String first, String second) {
    char[] a = first.toLowerCase(Locale.ROOT).toCharArray();
    char[] b = second.toLowerCase(Locale.ROOT).toCharArray();
    int[][] edits = new int[a.length + 1][b.length + 1];
    for (int i = 0; i <= a.length; i++) {
      for (int j = 0; j <= b.length; j++) {
        if (i == 0 || j == 0) {
          edits[i][j] = i + j;
          continue;
        }
        int changing = edits[i - 1][j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1);
        edits[i][j] = Math.min(changing, 1 + Math.min(edits[i - 1][j], edits[i][j - 1]));
        if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) {
          edits[i][j] = Math.min(edits[i][j], edits[i - 2][j - 2] + 1);
        }
      }
    }
    return edits[a.length][b.length];
  }
}
