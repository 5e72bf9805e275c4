package io.leeway.cli.client;

import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.StepSources;
import io.leeway.client.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds what a prune would lose that applying the whole file again would not bring back. A file
 * that was cut between two rules looks like an edited one, so only its author can accept that.
 */
final class PruneLosses {
  /** A shorter window has filled again by the next day. */
  private static final long LONG_WINDOW_US = TimeUnit.MICROSECONDS.convert(Duration.ofDays(1));

  private PruneLosses() {}

  /** Returns a sentence for each loss. */
  static List<String> of(
      List<Query> pruned,
      List<Query> registered,
      Map<String, Manifest.Entry> wanted,
      Map<String, Integer> openPages) {
    List<String> losses = new ArrayList<>();
    Map<String, String> readerBySource = new HashMap<>();
    for (Query old : pruned) {
      if (openPages.containsKey(old.id())) {
        losses.add(
            "pruning %s while it is paging resolves its open pages (%d)"
                .formatted(old.id(), openPages.get(old.id())));
      }
      spansOf(old.query()).stream()
          .filter(span -> span.lengthUs() + span.offsetUs() > LONG_WINDOW_US)
          .forEach(span -> readerBySource.putIfAbsent(span.source(), old.id()));
    }
    if (!readerBySource.isEmpty()) {
      readerBySource.keySet().removeAll(sourcesLeft(pruned, registered, wanted));
    }
    readerBySource.values().stream()
        .distinct()
        .sorted()
        .map("pruning %s stops the steps of its window, which cannot be made afterwards"::formatted)
        .forEach(losses::add);
    return losses;
  }

  private static Set<String> sourcesLeft(
      List<Query> pruned, List<Query> registered, Map<String, Manifest.Entry> wanted) {
    Map<String, String> texts = new HashMap<>();
    registered.forEach(query -> texts.put(query.id(), query.query()));
    pruned.forEach(query -> texts.remove(query.id()));
    wanted.forEach((id, entry) -> texts.put(id, entry.query().toString()));
    return texts.values().stream()
        .flatMap(text -> spansOf(text).stream())
        .map(StepSources.Span::source)
        .collect(toSet());
  }

  private static List<StepSources.Span> spansOf(String text) {
    return StepSources.spansOf(io.leeway.model.query.Query.parseStored(text));
  }
}
