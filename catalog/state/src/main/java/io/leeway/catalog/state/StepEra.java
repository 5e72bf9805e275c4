package io.leeway.catalog.state;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A time in which one hidden query made a window's steps. A window comes to have another hidden
 * query when its recorded name gets another interval, or when its reader turns to its fallback or
 * back. The new one then lists the earlier eras, so that their steps are still read.
 *
 * @param putUs when the hidden query was first put
 * @param beginningUs its steps are owed from this time on
 * @param untilUs when the next era began
 */
record StepEra(String source, long stepUs, long putUs, long beginningUs, long untilUs) {
  /** So many fit in an annotation. */
  private static final int MOST = 30;

  private static final Pattern FORM =
      Pattern.compile("(\\S+) ([1-9]\\d{6,12}) (-?\\d{1,18}) (-?\\d{1,18}) (-?\\d{1,18})");

  /** Throws {@link IllegalArgumentException} unless {@link #toText} could have made the text. */
  static List<StepEra> parse(String text) {
    return text.isEmpty()
        ? List.of()
        : Arrays.stream(text.split(";")).map(StepEra::parseOne).toList();
  }

  private static StepEra parseOne(String text) {
    Matcher fields = FORM.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException("cannot read the earlier steps \"" + text + "\"");
    }
    return new StepEra(
        fields.group(1),
        Long.parseLong(fields.group(2)),
        Long.parseLong(fields.group(3)),
        Long.parseLong(fields.group(4)),
        Long.parseLong(fields.group(5)));
  }

  /** Of too many eras, the shortest is left out. Its time is then a gap of the next. */
  static String toText(List<StepEra> eras) {
    List<StepEra> kept = new ArrayList<>(eras);
    if (kept.size() > MOST) {
      int shortest =
          IntStream.range(0, kept.size() - 1)
              .boxed()
              .min(Comparator.comparingLong(at -> eras.get(at).untilUs - eras.get(at).putUs))
              .orElseThrow();
      long beginningUs = kept.remove(shortest).beginningUs;
      kept.set(shortest, kept.get(shortest).between(beginningUs, kept.get(shortest).untilUs));
    }
    return kept.stream()
        .map(
            it ->
                it.source
                    + " "
                    + it.stepUs
                    + " "
                    + it.putUs
                    + " "
                    + it.beginningUs
                    + " "
                    + it.untilUs)
        .collect(joining(";"));
  }

  StepEra between(long otherBeginningUs, long otherUntilUs) {
    return new StepEra(source, stepUs, putUs, otherBeginningUs, otherUntilUs);
  }
}
