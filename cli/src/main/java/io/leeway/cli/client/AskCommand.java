package io.leeway.cli.client;

import io.leeway.cli.Exit;
import io.leeway.client.Answer;
import io.leeway.client.Asked;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "ask",
    description = "Answer some PromQL about the fleet once, and register nothing.",
    footer = {
      "%nUnless it ends with others, its bound is 'within 1%%' (25%% with irate) and its tolerance 'tolerate 5%% or 1 missing'. A window or an offset may reach back 15 minutes. It exits with 6 if the answer is not usable.",
      "%nExamples:",
      "  leeway ask 'sum by (code) (rate(http_requests_total[5m]))'",
      "  leeway ask 'topk(5, node_load1 offset 10m) within 5%%'"
    })
public final class AskCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PROMQL", description = "The question, in single quotes.")
  String text = "";

  @Mixin ClientOptions options;

  @Override
  public Integer call() {
    Asked asked = QueryMistakes.pointingInto(text, options.clientForQuestions()::ask);
    options.print(asked, () -> describe(asked));
    asked.warnings().forEach(warning -> options.remark("warning: " + warning));
    return (asked.answer().actOn() == null ? Exit.NOT_BOUNDED : Exit.OK).code();
  }

  private static String describe(Asked asked) {
    Answer answer = asked.answer();
    StringJoiner parts = new StringJoiner(System.lineSeparator().repeat(2));
    parts.add(
        "%s%n%s  %s  %s"
            .formatted(
                asked.question(),
                AnswerText.timeOfDay(answer.timestampUs()),
                answer.status(),
                AnswerText.headline(answer)));
    AnswerText.tables(answer).forEach(table -> parts.add(table.toString()));
    return parts.toString();
  }
}
