package io.leeway.model.query;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operand that a coordinator looks up in what it has kept, and asks no server for. */
public sealed interface Lookup {
  /** Returns the windows among some lookups, each followed by those that it depends on. */
  static Stream<Window> windowsWithin(List<Lookup> lookups) {
    return lookups.stream()
        .flatMap(
            one ->
                one instanceof Window window
                    ? Stream.concat(
                        Stream.concat(Stream.of(window), Stream.ofNullable(window.onAgents())),
                        windowsWithin(window.inner().lookups()))
                    : Stream.empty());
  }

  /** What can be taken of a window's steps. */
  enum Function {
    AVG,
    MIN,
    MAX,
    SUM,
    COUNT,
    LAST,
    PRESENT,
    /** The mean over all the steps, in which a group that is absent counts as 0. */
    AVG_OR_ZERO;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT) + "_over_time";
    }
  }

  /** Prometheus's {@code ALERTS}, which has a series for each page that passes some tests. */
  record Alerts(Selector tests) implements Lookup {}

  /**
   * A function of the steps of an expression.
   *
   * @param name what the steps are kept under, or empty if it is the expression itself
   * @param tests choose among the expression's groups
   * @param mayBePartial whether the time before its steps began is left out, and not unknown
   * @param needsSeries whether an alert is unknown, and not clear, while the window has no group
   * @param partners the other windows of its <i>share</i>, which are the sums and means of the same
   *     steps' times that are divided by it or subtracted from it. It leaves out what they lack
   * @param onAgents null unless it is a long rate. This then has the last steps of the same rate by
   *     the agents' own windows, which count what a server gave while it was missing
   * @param isSpare whether it is the {@code onAgents} of another, which has a value without it
   */
  record Window(
      Function function,
      Expression inner,
      String name,
      Selector tests,
      long lengthUs,
      long offsetUs,
      boolean mayBePartial,
      boolean needsSeries,
      List<Window> partners,
      @Nullable Window onAgents,
      boolean isSpare)
      implements Lookup {

    Window with(List<Window> otherPartners, @Nullable Window otherOnAgents) {
      return new Window(
          function,
          inner,
          name,
          tests,
          lengthUs,
          offsetUs,
          mayBePartial,
          needsSeries,
          otherPartners,
          otherOnAgents,
          isSpare);
    }

    Window asSpare() {
      return new Window(
          function,
          inner,
          name,
          tests,
          lengthUs,
          offsetUs,
          mayBePartial,
          needsSeries,
          partners,
          onAgents,
          /* isSpare= */ true);
    }

    /** Returns the terms of its expression, and of the windows that are nested in that. */
    public Stream<Term> termsAtAnyDepth() {
      return windowsWithin(List.of(with(List.of(), null)))
          .flatMap(window -> window.inner.terms().stream());
    }

    public long stepUs() {
      return inner.schema().manner().stepUs();
    }
  }
}
