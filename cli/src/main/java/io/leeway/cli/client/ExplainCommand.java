package io.leeway.cli.client;

import io.leeway.cli.Table;
import io.leeway.client.Explanation;
import io.leeway.client.LeewayClient;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = "Estimate what a query costs, or would cost, at its bound and at looser ones.",
    footer = {
      "%nThe estimate is from the members' present values and noise, as if this were the only query. Queries with members in common share their reports, so one more usually adds less. Nothing is registered.",
      "%nExamples:",
      "  leeway explain 'sum(egress_mbps{region=\"eu-west\"}) within 0.1%%'",
      "  leeway explain eu-egress"
    })
public final class ExplainCommand implements Runnable {
  @Parameters(paramLabel = "QUERY", description = "A query in single quotes, or the id of one.")
  String queryOrId = "";

  @Mixin ClientOptions options;

  @Override
  public void run() {
    LeewayClient client = options.client();
    String text = isQuery(queryOrId) ? queryOrId : client.getQuery(queryOrId).query();
    Explanation explanation = QueryMistakes.pointingInto(text, client::explain);
    options.print(explanation, () -> describe(explanation));
    explanation.warnings().forEach(warning -> options.remark("warning: " + warning));
  }

  /** A query that has no brackets, such as {@code up == 0}, has a space or a comparison. */
  private static boolean isQuery(String text) {
    return text.chars().anyMatch(character -> "(<>= ".indexOf(character) >= 0);
  }

  private static String describe(Explanation explanation) {
    List<Object> parts = new ArrayList<>(List.of(facts(explanation)));
    if (explanation.measured() > 0) {
      parts.add(costs(explanation));
    } else if (explanation.members() > 0) {
      parts.add("No member's noise is known yet. That takes three beats with a value.");
    }
    if (!explanation.costliest().isEmpty()) {
      parts.add(costliest(explanation));
    }
    return parts.stream()
        .map(Object::toString)
        .collect(Collectors.joining(System.lineSeparator().repeat(2)));
  }

  private static Table facts(Explanation explanation) {
    Table table =
        new Table()
            .row("query", explanation.query())
            .row(
                "members",
                "%d, of which %d were measured"
                    .formatted(explanation.members(), explanation.measured()));
    explanation.serverExpressions().forEach(text -> table.row("agents evaluate", text));
    if (explanation.groups() != null) {
      table.row("groups", explanation.groups().toString());
    }
    if (explanation.extraSourceMessagesPerS() > 0) {
      table.row(
          "\"every\" adds",
          brief(explanation.extraSourceMessagesPerS()) + " messages a second from sources");
    }
    Explanation.Memory memory = explanation.memory();
    if (memory != null) {
      table.row(
          "memory",
          "up to %s at each coordinator; this token has room for %s more"
              .formatted(
                  AnswerText.megabytes(memory.costBytes()),
                  AnswerText.megabytes(memory.roomBytes())));
    }
    String advice =
        explanation.clockShare() > 1 ? ": loosen the bound, or discipline the clocks" : "";
    return table.row("clock error", percent(explanation.clockShare()) + " of the width" + advice);
  }

  private static Table costs(Explanation explanation) {
    double unfiltered = explanation.unfilteredReportsPerS();
    Table table = new Table("BOUND", "REPORTS/S", "OF UNFILTERED");
    for (Explanation.Cost cost : explanation.costs()) {
      table.row(cost.bound(), brief(cost.reportsPerS()), percent(cost.reportsPerS() / unfiltered));
    }
    return table;
  }

  private static Table costliest(Explanation explanation) {
    Table table = new Table("COSTLIEST", "REPORTS/S", "VALUE", "MOVES A BEAT BY");
    for (Explanation.Costly member : explanation.costliest()) {
      table.row(
          member.source(),
          brief(member.reportsPerS()),
          brief(member.value()),
          brief(member.noise()));
    }
    return table;
  }

  private static String percent(double share) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * share);
  }

  private static String brief(double number) {
    return new BigDecimal(number, new MathContext(3)).stripTrailingZeros().toPlainString();
  }
}
