package io.leeway.cli.client;

import io.leeway.client.History;
import io.leeway.client.History.Resolution;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Transitions;
import io.leeway.protocol.text.Notation;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = "Show when answers were widened or alerts changed, why, and who was missing.",
    footer = {
      "%nA time is a duration before now, such as 90m or 3d, or a date and time such as 2027-01-09T14:30. That is in this host's zone unless it has an offset or a Z.",
      "%nExamples:",
      "  leeway history --since 10m",
      "  leeway history egress --since 2027-01-09T14:00 --until 2027-01-09T15:00",
      "  leeway history egress --values --label site=ams --since 7d"
    })
public final class HistoryCommand implements Callable<Integer> {
  private static final int MAX_LIMIT = 10_000;

  /** Up to these spans, a table of beats or of minutes has about 200 lines. */
  private static final Duration OF_BEATS = Duration.ofMinutes(6);

  private static final Duration OF_MINUTES = Duration.ofHours(3);

  @Parameters(paramLabel = "ID", arity = "0..*", description = "The queries. Default: all.")
  List<String> ids = List.of();

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "From when. Default: an hour before the end.")
  @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "Until when. Default: now.")
  @Nullable String until;

  @Option(names = "--values", description = "Show one query's values instead.")
  boolean showsValues;

  @Option(
      names = "--label",
      paramLabel = "NAME=VALUE",
      description = "With --values, each label of the group to show.")
  Map<String, String> labels = new LinkedHashMap<>();

  @Option(
      names = "--resolution",
      paramLabel = "beat|minute|hour",
      description = "With --values, what to sum them up to. Default: what suits the span.")
  @Nullable String resolution;

  @Option(
      names = "--limit",
      defaultValue = "1000",
      paramLabel = "COUNT",
      description = "The most lines, which are the latest. Default: ${DEFAULT-VALUE}.")
  int limit;

  @Mixin ClientOptions options;

  @Override
  public Integer call() {
    Instant now = Instant.now();
    Instant end = until == null ? now : timeOf(until, now);
    Instant start = since == null ? end.minus(Duration.ofHours(1)) : timeOf(since, now);
    require(start.isBefore(end), "give a --since that is before --until");
    require(limit > 0 && limit <= MAX_LIMIT, "give a --limit from 1 to " + MAX_LIMIT);
    require(!showsValues || ids.size() == 1, "give --values the id of one query");
    require(
        showsValues || (labels.isEmpty() && resolution == null),
        "--label and --resolution need --values");
    LeewayClient client = options.clientForQuestions();
    if (showsValues) {
      showValues(client, start, end);
    } else {
      showTransitions(client, start, end);
    }
    return 0;
  }

  private void showValues(LeewayClient client, Instant start, Instant end) {
    History history = client.history(ids.get(0), labels, start, end, finest(start, end), limit);
    options.print(history, () -> HistoryText.ofValues(history));
    if (labels.isEmpty() && HistoryText.isOfGroups(history)) {
      options.remark("this query has groups; choose one with --label NAME=VALUE");
    }
    remarkOn(history.answers().size() >= limit, history.unanswered());
  }

  private void showTransitions(LeewayClient client, Instant start, Instant end) {
    Transitions found = client.transitions(ids, start, end, limit);
    History ofOne = ids.size() == 1 ? historyOfOne(client, found, start, end) : null;
    options.print(found, () -> HistoryText.ofTransitions(found, ofOne));
    remarkOn(found.cut(), found.unanswered());
  }

  /** Returns null for a query that has been deleted, and fails for one that seems misspelt. */
  private @Nullable History historyOfOne(
      LeewayClient client, Transitions found, Instant start, Instant end) {
    try {
      return client.history(ids.get(0), Map.of(), start, end, finest(start, end), MAX_LIMIT);
    } catch (LeewayException e) {
      if (found.transitions().isEmpty()) {
        throw e;
      }
      return null;
    }
  }

  private void remarkOn(boolean isCut, List<String> unanswered) {
    if (isCut) {
      options.remark("only the latest are shown; give a shorter span or a higher --limit");
    }
    if (!unanswered.isEmpty()) {
      options.remark(
          "warning: some history may be lacking, since these coordinators did not give all of theirs: "
              + String.join(", ", unanswered));
    }
  }

  private Resolution finest(Instant start, Instant end) {
    if (resolution != null) {
      require(resolution.matches("beat|minute|hour"), "give --resolution as beat, minute or hour");
      return Resolution.valueOf(resolution.toUpperCase(Locale.ROOT));
    }
    Duration span = Duration.between(start, end);
    if (span.compareTo(OF_BEATS) <= 0) {
      return Resolution.BEAT;
    }
    return span.compareTo(OF_MINUTES) <= 0 ? Resolution.MINUTE : Resolution.HOUR;
  }

  private static Instant timeOf(String text, Instant now) {
    String iso = text.replace(' ', 'T');
    try {
      if (!iso.contains("-")) {
        return now.minus(Notation.duration(text));
      } else if (!iso.contains("T")) {
        return LocalDate.parse(iso).atStartOfDay(ZoneId.systemDefault()).toInstant();
      }
      return iso.matches(".*T.*[-+Z].*")
          ? OffsetDateTime.parse(iso).toInstant()
          : LocalDateTime.parse(iso).atZone(ZoneId.systemDefault()).toInstant();
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "'%s' is not a time: give one such as 90m, 3d or 2027-01-09T14:30".formatted(text), e);
    }
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
