package io.leeway.simulation.trial;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.World;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The events of a trial. They are always counted, and are passed to a reader if there is one. */
final class Trace implements Wiretap {
  private static final Pattern UNIX_TIME = Pattern.compile("\\b1[78]\\d{14}\\b");

  private final Timeline timeline;
  private final @Nullable Consumer<String> reader;
  private CheckCounts counts = CheckCounts.NONE;

  Trace(Timeline timeline, @Nullable Consumer<String> reader) {
    this.timeline = timeline;
    this.reader = reader;
  }

  /** Rewrites every Unix time in the text as seconds since the trial began. */
  static String inSeconds(String text) {
    return UNIX_TIME
        .matcher(text)
        .replaceAll(
            time -> BigDecimal.valueOf(Long.parseLong(time.group()) - World.START_US, 6) + "s");
  }

  CheckCounts counts() {
    return counts;
  }

  void count(CheckCounts what, Object... words) {
    counts = counts.plus(what);
    note(words);
  }

  void note(Object... words) {
    if (reader != null) {
      String line = Arrays.stream(words).map(String::valueOf).collect(Collectors.joining(" "));
      reader.accept(inSeconds(timeline.nowUs() + " " + line));
    }
  }

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    note(from, "->", to, message);
  }

  /** Notes what a coordinator says before passing it on. */
  AnswerListener overhear(Host host, AnswerListener answerListener) {
    return new AnswerListener() {
      @Override
      public void onAnswers(List<Answer> answers) {
        answers.forEach(answer -> count(CheckCounts.of(answer), host, "says", answer));
        answerListener.onAnswers(answers);
      }

      @Override
      public void onNotice(Notice notice) {
        count(CheckCounts.NOTICE, host, "says", notice);
        answerListener.onNotice(notice);
      }

      @Override
      public void onEstimates(List<Estimate> estimates) {
        estimates.forEach(estimate -> count(CheckCounts.ESTIMATE, host, "says", estimate));
        answerListener.onEstimates(estimates);
      }

      @Override
      public void onDeleted(String query) {
        note(host, "says", query, "is deleted");
        answerListener.onDeleted(query);
      }
    };
  }
}
