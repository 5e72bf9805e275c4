package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.cli.Table;
import io.leeway.client.Answer;
import io.leeway.client.Estimate;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Notice;
import io.leeway.client.Query;
import io.leeway.client.WatchListener;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "watch",
    description = "Print answers, estimates and spikes as they come, until Ctrl-C.",
    footer = {
      "%nThe watch moves to another coordinator when it must. An answer that expires before the next one comes is followed by an unavailable one. With --json, each line is an object whose one key is answer, estimate, notice or deleted.",
      "%nExamples:",
      "  leeway watch eu-egress worst",
      "  leeway watch eu-egress --json | jq '.answer | select(.status == \"bounded\") | .hi'"
    })
public final class WatchCommand implements Callable<Integer> {
  /** A registered query has an answer by then, so the user is warned of any query that has none. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** How often the queries are read again for their warnings, which change with the fleet. */
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

  /** Groups and rankings start under the ids. */
  private static final int DETAIL_INDENT = 14;

  @Parameters(paramLabel = "ID", description = "The queries to watch. Default: all of them.")
  List<String> ids = List.of();

  @Option(
      names = {"-n", "--count"},
      paramLabel = "N",
      description = "Stop after this many answers.")
  long count = Long.MAX_VALUE;

  @Mixin ClientOptions options;

  private final CountDownLatch done = new CountDownLatch(1);
  private final CountDownLatch answered = new CountDownLatch(1);
  private final Set<String> unanswered = ConcurrentHashMap.newKeySet();
  private volatile boolean everConnected;
  private volatile @Nullable LeewayException denial;

  @Override
  public Integer call() throws InterruptedException {
    if (count < 1) {
      throw new CommandFailure(Exit.BAD_INPUT, "--count must be 1 or more");
    }
    unanswered.addAll(ids);
    long patienceEndsNs = System.nanoTime() + PATIENCE.toNanos();
    try (LeewayClient client = options.client()) {
      if (ids.isEmpty()) {
        client.watchAll(new Printer());
      } else {
        client.watch(ids, new Printer());
      }
      Set<Query> warnedOf = Set.of();
      if (answered.await(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        warnedOf = warn(client, warnedOf);
      }
      if (!done.await(patienceEndsNs - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        explainSilence();
      }
      while (!done.await(WARNING_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        warnedOf = warn(client, warnedOf);
      }
    }
    LeewayException refusal = denial;
    if (refusal != null) {
      throw refusal;
    }
    return Exit.OK.code();
  }

  /** Prints the warnings that are new, and returns all the watched queries that have any. */
  private Set<Query> warn(LeewayClient client, Set<Query> warnedOf) {
    try {
      List<Query> queries = client.listQueries();
      List<Query> suspect =
          queries.stream()
              .filter(query -> !query.warnings().isEmpty())
              .filter(query -> ids.isEmpty() || ids.contains(query.id()))
              .toList();
      suspect.stream().filter(query -> !warnedOf.contains(query)).forEach(options::warnOf);
      return Set.copyOf(suspect);
    } catch (LeewayException e) {
      // The watch itself tells of a coordinator that cannot be reached.
      return warnedOf;
    }
  }

  private void explainSilence() {
    if (!everConnected) {
      options.remark("no healthy coordinator yet; still trying. Is --server right?");
    } else if (!unanswered.isEmpty()) {
      options.remark(
          "nothing yet for %s; still waiting. 'leeway query list' shows what is registered."
              .formatted(String.join(", ", unanswered)));
    }
  }

  private final class Printer implements WatchListener {
    private final Map<URI, String> troubles = new HashMap<>();
    private int idWidth = ids.stream().mapToInt(String::length).max().orElse(20);
    private long printed;

    @Override
    public void onAnswer(Answer answer) {
      unanswered.remove(answer.query());
      answered.countDown();
      String style =
          switch (answer.status()) {
            case BOUNDED -> "green";
            case WIDENED -> "yellow";
            case UNAVAILABLE -> "red";
          };
      StringBuilder detail = new StringBuilder(AnswerText.headline(answer));
      for (Table table : AnswerText.tables(answer)) {
        detail
            .append(System.lineSeparator())
            .append(table.toString().indent(DETAIL_INDENT).stripTrailing());
      }
      print(
          "answer",
          answer,
          line(
              AnswerText.timeOfDay(answer.timestampUs()),
              answer.query(),
              style,
              answer.status(),
              detail.toString()));
      if (++printed == count) {
        done.countDown();
      }
    }

    @Override
    public void onEstimate(Estimate estimate) {
      print(
          "estimate",
          estimate,
          line(
              AnswerText.timeOfDay(estimate.atUs()),
              estimate.query(),
              "faint",
              "estimate",
              AnswerText.guess(estimate)));
    }

    @Override
    public void onNotice(Notice notice) {
      print(
          "notice",
          notice,
          line(
              AnswerText.timeOfDay(notice.untilUs()),
              notice.query(),
              "magenta",
              notice.alert() == null ? "spike" : notice.alert(),
              AnswerText.spike(notice)));
    }

    @Override
    public void onDeleted(String query) {
      print("deleted", Map.of("query", query), line("", query, "faint", "deleted", ""));
    }

    @Override
    public void onConnected(URI coordinator) {
      everConnected = true;
      if (!troubles.isEmpty()) {
        options.remark("now watching on " + coordinator);
      }
      troubles.clear();
    }

    @Override
    public void onTrouble(URI coordinator, String why) {
      if (!why.equals(troubles.put(coordinator, why))) {
        options.remark(coordinator + ": " + why);
      }
    }

    @Override
    public void onDenied(LeewayException refusal) {
      denial = refusal;
      done.countDown();
      answered.countDown();
    }

    private String line(String time, String query, String style, Object label, String detail) {
      idWidth = Math.max(idWidth, query.length());
      String coloured = Ansi.AUTO.string("@|%s %-11s|@".formatted(style, label));
      return ("%12s  %-" + idWidth + "s  %s  %s")
          .formatted(time, query, coloured, detail)
          .stripTrailing();
    }

    private void print(String kind, Object event, String line) {
      if (done.getCount() > 0) {
        options.print(Map.of(kind, event), () -> line);
      }
      // The JVM ignores SIGPIPE, so 'leeway watch | head' would otherwise never end.
      if (System.out.checkError()) {
        done.countDown();
      }
    }
  }
}
