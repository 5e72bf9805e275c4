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

  /** These exporters begin the names of their metrics with their own. */
  private static final Set<String> EXPORTERS =
      wordsOf(
          "apache elasticsearch envoy haproxy ipmi kafka memcached mongodb mysql nginx node"
              + " rabbitmq redis smartctl squid varnish windows");

  /** Client libraries put metrics with these prefixes on any exporter's page. */
  private static final Set<String> OF_ANY_EXPORTER = wordsOf("go jvm process promhttp python");

  /**
   * Judges a metric that the input has never given. What has been read decides. Only for a job that
   * has never been read anywhere do the jobs' names count.
   *
   * @param givers the jobs that give the metric
   * @param isJobRead whether this input's job has been read on some server
   */
  public Kinship kinshipWith(String metric, Collection<String> givers, boolean isJobRead) {
    if (givers.isEmpty()) {
      return Kinship.UNKNOWN;
    } else if (!job.isEmpty() && givers.contains(job)) {
      return Kinship.SAME;
    } else if (!flags.isEmpty()) {
      return Kinship.OTHER;
    }
    Set<String> words = wordsOf(job);
    String prefix = metric.split("[^a-zA-Z]", 2)[0].toLowerCase(Locale.ROOT);
    if (words.contains(prefix)) {
      return Kinship.SAME;
    } else if (isJobRead) {
      return Kinship.OTHER;
    } else if (OF_ANY_EXPORTER.contains(prefix)) {
      return Kinship.UNKNOWN;
    } else if (!Collections.disjoint(words, EXPORTERS)
        || givers.stream().allMatch(giver -> wordsOf(giver).contains(prefix))) {
      return Kinship.OTHER;
    }
    return givers.stream().allMatch(giver -> Collections.disjoint(words, wordsOf(giver)))
        ? Kinship.UNKNOWN
        : Kinship.SAME;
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
