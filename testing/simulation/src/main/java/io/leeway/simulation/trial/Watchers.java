package io.leeway.simulation.trial;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The clients' watches. In a large cluster they decide which queries a coordinator answers. */
final class Watchers {
  private final TrialContext context;
  private final Map<Host, Set<String>> byHost = new HashMap<>();

  Watchers(TrialContext context) {
    this.context = context;
  }

  boolean isWatched(Host host, String query) {
    return byHost.getOrDefault(host, Set.of()).contains(query);
  }

  /** Opens a watch of the query, or closes the one that is open. It outlasts a restart. */
  void toggle(CoordinatorHost host, String query) {
    Set<String> watched = byHost.computeIfAbsent(host, absent -> new HashSet<>());
    if (watched.remove(query)) {
      context.trace().note("stops watching", query, "at", host);
    } else {
      context.trace().note("watches", query, "at", host);
      watched.add(query);
      host.request(coordinatorApi -> coordinatorApi.watch(Set.of(query)));
    }
  }

  /** Tells a coordinator of its watches, and passes on all that it says. */
  AnswerListener at(Host host, AnswerListener listener) {
    return new AnswerListener() {
      @Override
      public boolean isWatched(String query) {
        return Watchers.this.isWatched(host, query);
      }

      @Override
      public void onAnswers(List<Answer> answers) {
        listener.onAnswers(answers);
      }

      @Override
      public void onNotice(Notice notice) {
        listener.onNotice(notice);
      }

      @Override
      public void onEstimates(List<Estimate> estimates) {
        listener.onEstimates(estimates);
      }

      @Override
      public void onDeleted(String query) {
        listener.onDeleted(query);
      }
    };
  }
}
