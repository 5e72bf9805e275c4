package io.leeway.cli.client;

import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Metric;
import io.leeway.client.Query;
import io.leeway.protocol.expression.NameDigests;
import io.leeway.protocol.expression.NameSeries;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one command has learned of the cluster besides its queries, and keeps for all its rounds.
 */
final class ClusterFacts {
  private static final int NAMES_PER_QUESTION = 16;

  private record Put(String id, Manifest.Entry entry) {}

  private final LeewayClient client;
  private final Consumer<String> remark;
  private final Map<Put, String> refusals = new HashMap<>();

  /** The recorded names that registered rules read, and that no question has covered yet. */
  private @Nullable SortedSet<String> unasked;

  /** The recorded names that each registered rule watches, by its id. */
  private final Map<String, List<String>> namesByReader = new HashMap<>();

  private boolean lacksServers;
  private @Nullable Set<String> stoppedReaders;
  private @Nullable Set<String> exported;
  private @Nullable List<String> declared;

  ClusterFacts(LeewayClient client, Consumer<String> remark) {
    this.client = client;
    this.remark = remark;
  }

  /** Returns whether servers are known to give series of a name, or a missing one to have. */
  boolean isExported(String metric) {
    return isGiven(metric) || (lacksServers && mayHaveStoppedAReader(metric));
  }

  /** Only coordinators remember a missing server's series, and they show it by stopping readers. */
  private boolean mayHaveStoppedAReader(String metric) {
    if (stoppedReaders == null) {
      stoppedReaders = StoppedReaders.among(namesByReader.keySet(), client);
    }
    // An answer does not say which name stopped it, so a running reader clears a name in doubt.
    boolean stopsAll =
        namesByReader.entrySet().stream()
            .filter(reader -> reader.getValue().contains(metric))
            .map(Map.Entry::getKey)
            .allMatch(stoppedReaders::contains);
    return stoppedReaders.stream()
        .map(reader -> namesByReader.getOrDefault(reader, List.of()))
        .filter(names -> names.contains(metric) && (names.size() == 1 || stopsAll))
        .anyMatch(names -> names.stream().noneMatch(this::isGiven));
  }

  /** Returns whether a living server gives series of a name. They are asked only once. */
  private boolean isGiven(String metric) {
    if (exported == null) {
      try {
        exported = new HashSet<>(client.listMetricNames());
      } catch (LeewayException e) {
        warnOf(e);
        exported = new HashSet<>();
      }
    }
    if (!exported.contains(metric) && unasked != null && unasked.contains(metric)) {
      exported.addAll(askEveryServer(takeQuestionOf(metric, unasked)));
    }
    return exported.contains(metric)
        || exported.stream().anyMatch(word -> NameDigests.mayInclude(word, metric));
  }

  /** Any server's series of a name that these read would stop them, so a sample is not enough. */
  void noteWatched(List<Query> registered) {
    if (unasked == null) {
      unasked = new TreeSet<>();
      for (Query query : registered) {
        RuleSource source = RuleSource.of(query);
        if (source != null && !source.reads().isEmpty()) {
          List<String> names = source.reads().values().stream().flatMap(Set::stream).toList();
          unasked.addAll(names);
          namesByReader.put(
              query.id(),
              names.stream().filter(name -> !source.exported().contains(name)).toList());
        }
      }
    }
  }

  /** Returns a question of this name and others, and removes those that it covers. */
  private static String takeQuestionOf(String metric, SortedSet<String> unasked) {
    if (metric.contains(":")) {
      unasked.removeIf(name -> name.contains(":"));
      return NameSeries.questionOfPattern(NameSeries.WITH_A_COLON);
    }
    List<String> names =
        Stream.concat(Stream.of(metric), unasked.stream())
            .filter(name -> !name.contains(":"))
            .distinct()
            .limit(NAMES_PER_QUESTION)
            .toList();
    names.forEach(unasked::remove);
    return NameSeries.questionOf(names);
  }

  private List<String> askEveryServer(String question) {
    try {
      Answer answer = client.ask(question).answer();
      lacksServers |= answer.missing() > 0;
      return answer.groups().stream()
          .map(group -> group.labels().getOrDefault(NameSeries.WORD, ""))
          .toList();
    } catch (LeewayException e) {
      warnOf(e);
      return List.of();
    }
  }

  private void warnOf(LeewayException failure) {
    remark.accept(
        "warning: cannot tell whether servers have series of the recorded names: "
            + failure.getMessage());
  }

  boolean isDeclared(String metric) {
    if (declared == null) {
      declared = client.listMetrics().stream().map(Metric::name).toList();
    }
    return declared.contains(metric);
  }

  void noteRefusal(String id, Manifest.Entry entry, String reason) {
    refusals.put(new Put(id, entry), reason);
  }

  /** Returns why the cluster refused a query, or null if it has not. */
  @Nullable String refusalOf(String id, Manifest.@Nullable Entry entry) {
    return entry == null ? null : refusals.get(new Put(id, entry));
  }
}
