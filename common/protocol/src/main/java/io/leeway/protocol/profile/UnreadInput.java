package io.leeway.protocol.profile;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What is known of an input that cannot be read in full.
 *
 * @param flags the metrics by which its page reports the failure. It is empty if there is no page
 */
public record UnreadInput(String job, List<String> flags) {
  public boolean hasAPage() {
    return !flags.isEmpty();
  }

  /**
   * Returns whether its job is named after a metric, or shares a word with a job that gives it.
   * Names can suggest that the input is a copy, but never show that it is not.
   */
  public boolean isNamedLike(String metric, Collection<String> givers) {
    Set<String> words = wordsOf(job);
    return words.contains(metric.split("[^a-zA-Z]", 2)[0].toLowerCase(Locale.ROOT))
        || givers.stream().anyMatch(giver -> !Collections.disjoint(words, wordsOf(giver)));
  }

  public void write(WireWriter out) {
    out.text(job).texts(flags);
  }

  public static UnreadInput read(WireReader in) {
    return new UnreadInput(in.text(), in.texts());
  }

  private static Set<String> wordsOf(String name) {
    return Arrays.stream(name.toLowerCase(Locale.ROOT).split("[^a-z]+|exporter"))
        .filter(word -> !word.isEmpty())
        .collect(Collectors.toUnmodifiableSet());
  }
}
