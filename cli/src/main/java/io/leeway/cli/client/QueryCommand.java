package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.cli.Table;
import io.leeway.client.Answer;
import io.leeway.client.Interval;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.MissingMembers;
import io.leeway.client.PendingWrite;
import io.leeway.client.Query;
import io.leeway.model.query.Metadata;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "query",
    description = "Register, list, read and delete standing queries.",
    synopsisSubcommandLabel = "COMMAND")
public final class QueryCommand {
  @Command(
      description =
          "Register a query, or replace the text of the one with this id. Once this succeeds, the change survives any crash.",
      footer = {
        "%nA query is an aggregate in PromQL's spelling, and then a bound:",
        "  within 1%%        plus or minus 1%% of the value",
        "  within 0.5       plus or minus 0.5",
        "  width 0.5        0.5 from end to end",
        "  within 1%% or 5   whichever is looser",
        "%nAnd then, if the answer is of use without some members, how many:",
        "  tolerate 5 missing, or tolerate 0.1%% missing",
        "%nExamples:",
        "  leeway query add eu-egress 'sum(egress_mbps{region=\"eu-west\"}) within 1%%'",
        "  leeway query add worst 'max(error_rate{pool=~\"p1|p2\"}) within 0.5'",
        "  leeway query add p99 'quantile(0.99, egress_mbps) by (region) within 5%%'",
        "  leeway query add busiest 'topk(10, connections) within 2%%'",
        "  leeway query add sick 'count(error_rate > 5) within 0'",
        "  leeway query add eu-share 'sum(egress_mbps{region=\"eu-west\"}) / sum(egress_mbps) within 2%%'",
        "  leeway query add page 'avg(error_rate) by (site) > 2 for 10s'",
        "%ndocs/queries.md describes the whole language."
      })
  void add(
      @Parameters(paramLabel = "ID", description = "A name of your choice.") String id,
      @Parameters(paramLabel = "QUERY", description = "The query, in single quotes.") String text,
      @Mixin ClientOptions options) {
    LeewayClient client = options.client();
    UnaryOperator<Map<String, String>> kept =
        annotations -> Metadata.of(Map.of(), annotations).annotationsToSend();
    Query query = QueryMistakes.pointingInto(text, sent -> client.putQueryText(id, sent, kept));
    options.print(
        query,
        () ->
            "Registered %s at revision %d. Follow it with: leeway watch %s"
                .formatted(id, query.revision(), id));
    options.warnOf(query);
  }

  @Command(description = "List the registered queries, with their text.")
  void list(
      @Parameters(
              paramLabel = "ID",
              arity = "0..*",
              description = "The queries to list. Default: all of them.")
          @Nullable List<String> ids,
      @Mixin ClientOptions options) {
    LeewayClient client = options.client();
    List<Query> queries =
        ids == null ? client.listQueries() : ids.stream().map(client::getQuery).toList();
    options.print(Map.of("queries", queries), () -> tableOf(queries).toString());
    queries.forEach(options::warnOf);
    queries.stream()
        .filter(Query::pending)
        .forEach(
            query ->
                options.remark(
                    "%s is pending: a region that is cut off may still answer by its earlier text"
                        .formatted(query.id())));
  }

  /** A cluster without security has no tokens to name. */
  private static Table tableOf(List<Query> queries) {
    if (queries.stream().allMatch(query -> query.changedBy().isEmpty())) {
      Table table = new Table("ID", "REVISION", "QUERY");
      queries.forEach(query -> table.row(query.id(), query.revision(), query.query()));
      return table;
    }
    Table table = new Table("ID", "REVISION", "CHANGED BY", "QUERY");
    queries.forEach(
        query -> table.row(query.id(), query.revision(), query.changedBy(), query.query()));
    return table;
  }

  @Command(
      description =
          "Show a query's latest answer. Exits with 6 unless it is bounded, or usable within its tolerance.",
      footer = {"%nExample:", "  leeway query get eu-egress --json | jq .hi"})
  int get(
      @Parameters(paramLabel = "ID", description = "The query's id.") String id,
      @Option(
              names = "--fresh",
              description =
                  "Ask the sources now, at a message from each, and do not take the last beat's answer.")
          boolean fresh,
      @Option(
              names = "--stale",
              description =
                  "Accept what a coordinator last knew, even if it cannot reach the catalog.")
          boolean stale,
      @Mixin ClientOptions options) {
    if (fresh && stale) {
      throw new CommandFailure(Exit.BAD_INPUT, "give --fresh or --stale, and not both");
    }
    LeewayClient client = options.client();
    Function<String, Answer> latest = stale ? client::staleAnswer : client::answer;
    Answer answer = fresh ? client.freshAnswer(id) : latest.apply(id);
    options.print(answer, () -> describe(answer));
    boolean usable = answer.status() == Answer.Status.BOUNDED || answer.actOn() != null;
    return (usable ? Exit.OK : Exit.NOT_BOUNDED).code();
  }

  @Command(description = "List every member that is missing from a query's latest answer.")
  void missing(
      @Parameters(paramLabel = "ID", description = "The query's id.") String id,
      @Mixin ClientOptions options) {
    MissingMembers missing = options.client().listMissing(id);
    Table table = new Table("SOURCE", "ZONE", "METRIC", "REASON", "ASSUMED", "FAILING INPUTS");
    for (MissingMembers.Source source : missing.sources()) {
      table.row(
          source.id(),
          source.zone(),
          source.metric(),
          source.reason(),
          AnswerText.interval(source.lo(), source.hi()),
          source.failingInputs().isEmpty() ? "-" : String.join(", ", source.failingInputs()));
    }
    options.print(missing, () -> table.isEmpty() ? "No member is missing." : table.toString());
  }

  @Command(description = "Delete queries.")
  void rm(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "The queries' ids.")
          List<String> ids,
      @Option(
              names = {"-f", "--force"},
              description = "Do not fail on an id that is not registered.")
          boolean force,
      @Mixin ClientOptions options) {
    LeewayClient client = options.client();
    if (!force) {
      // The API deletes an unknown id without complaint, which would hide a typing mistake.
      ids.forEach(id -> requireRegisteredOrPending(id, client));
    }
    Batch.run(
        ids,
        options::remark,
        id -> {
          long revision = client.deleteQuery(id);
          options.print(Map.of("id", id, "revision", revision), () -> "Deleted " + id + ".");
        });
  }

  /** A query whose deletion is pending is not gone, since a region may still answer it. */
  private static void requireRegisteredOrPending(String id, LeewayClient client) {
    try {
      client.getQuery(id);
    } catch (LeewayException e) {
      if (e.kind() != LeewayException.Kind.NOT_FOUND
          || !client.listPending().contains(new PendingWrite("query", id))) {
        throw e;
      }
    }
  }

  private static String describe(Answer answer) {
    Table table =
        new Table()
            .row("query", answer.query())
            .row("status", answer.status())
            .row("value", AnswerText.value(answer))
            .row("at", AnswerText.instant(answer.timestampUs()))
            .row("revision", String.valueOf(answer.revision()))
            .row("members", String.valueOf(answer.members()));
    if (answer.excluded() > 0) {
      table.row("excluded", answer.excluded() + " in maintenance or without the metric");
    }
    if (answer.partial() > 0) {
      table.row("partial", answer.partial() + " new, with windows that have not filled");
    }
    if (answer.fillingUntilUs() > 0) {
      table.row("filling until", AnswerText.instant(answer.fillingUntilUs()) + " at the latest");
    }
    if (!AnswerText.window(answer).isEmpty()) {
      table.row("not seen", AnswerText.window(answer));
    }
    if (answer.alert() != null) {
      table.row("alert", AnswerText.alert(answer));
    }
    if (answer.reason() != null) {
      table.row("reason", answer.reason());
    }
    if ("overloaded".equals(answer.reason())) {
      table.row("advice", "it is shed until the coordinators have time: see leeway status");
    } else if ("too_slow".equals(answer.reason())) {
      table.row(
          "advice", "it is suspended: simplify it, or delete other costly queries of its token");
    }
    if (answer.missing() > 0) {
      table.row("missing", AnswerText.missing(answer));
    }
    Interval reported = answer.reported();
    if (reported != null) {
      table.row("reported", AnswerText.interval(reported));
    }
    if (answer.status() == Answer.Status.WIDENED) {
      table.row("within bound", answer.withinBound() ? "yes" : "no");
      table.row("act on", Objects.toString(answer.actOn(), "nothing"));
    }
    if (answer.peak() != null) {
      table.row("peak", AnswerText.number(answer.peak()));
    }
    if (answer.bucket() != null) {
      table.row("bucket", AnswerText.interval(answer.bucket()));
    }
    return Stream.concat(Stream.of(table), AnswerText.tables(answer).stream())
        .map(Table::toString)
        .collect(Collectors.joining(System.lineSeparator().repeat(2)));
  }
}
