package io.leeway.model.profile;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.leeway.model.query.Liveness;
import io.leeway.model.query.Specialiser;
import io.leeway.model.query.Term;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.NameSeries;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.Profile;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The series that a server must have for an expression to give any: one selector's, or all or any
 * of several. Only one thread may use it.
 */
public final class SoughtSeries {
  private static final SoughtSeries NOTHING = new SoughtSeries(null, List.of(), true);

  /** Null unless it is one selector's series. */
  private final @Nullable SeriesSelector selector;

  private final List<SoughtSeries> parts;
  private final boolean needsAllParts;

  private @Nullable String text;
  private @Nullable Set<String> narrowedLabels;
  private String narrowed = "";
  private @Nullable SoughtGroups groups;

  private SoughtSeries(
      @Nullable SeriesSelector selector, List<SoughtSeries> parts, boolean needsAllParts) {
    this.selector = selector;
    this.parts = parts;
    this.needsAllParts = needsAllParts;
  }

  public static SoughtSeries of(Term term) {
    return of(
        term.isOfGauge()
            ? requireNonNullElse(
                Specialiser.of(term, term.selector().openLabels()), term.expression())
            : term.expression());
  }

  public static SoughtSeries of(ServerExpression expression) {
    if (expression instanceof SeriesSelector series) {
      boolean isOfEveryServer =
          series.metric().equals(Liveness.SOURCE_UP)
              || series.metric().startsWith(NameSeries.PREFIX);
      return isOfEveryServer ? NOTHING : new SoughtSeries(series, List.of(), true);
    } else if (expression.isScalar()
        || (expression instanceof Call call && call.function() == Call.Function.ABSENT)) {
      return NOTHING;
    } else if (expression instanceof Binary binary && binary.operator() == Operator.UNLESS) {
      return of(binary.left());
    }
    boolean needsAll = !(expression instanceof Binary binary && binary.operator() == Operator.OR);
    List<SoughtSeries> parts =
        expression.operands().stream()
            .map(SoughtSeries::of)
            .filter(part -> !needsAll || part != NOTHING)
            .toList();
    return switch (parts.size()) {
      case 0 -> NOTHING;
      case 1 -> parts.get(0);
      default -> new SoughtSeries(null, parts, needsAll);
    };
  }

  /** Returns whether a server with a listed profile, and with these gauges, may have the series. */
  public boolean mayBeIn(Profile profile, Predicate<String> gauges) {
    if (selector != null) {
      return gauges.test(selector.metric()) || profile.jobs().stream().anyMatch(this::mayBeIn);
    }
    return needsAllParts
        ? parts.stream().allMatch(part -> part.mayBeIn(profile, gauges))
        : parts.stream().anyMatch(part -> part.mayBeIn(profile, gauges));
  }

  /** The same, but the values that the profile lists for labels must pass the tests too. */
  public boolean mayBeAmongValuesOf(Profile profile, Predicate<String> gauges) {
    if (selector != null) {
      return gauges.test(selector.metric()) || jobsIn(selector, profile).findAny().isPresent();
    }
    return needsAllParts
        ? parts.stream().allMatch(part -> part.mayBeAmongValuesOf(profile, gauges))
        : parts.stream().anyMatch(part -> part.mayBeAmongValuesOf(profile, gauges));
  }

  /** Returns whether a selector tests any label, so that the values in a profile may matter. */
  public boolean hasTests() {
    return selector != null
        ? !selector.tests().isEmpty()
        : parts.stream().anyMatch(SoughtSeries::hasTests);
  }

  /** Returns the labels of which a selector names the values that it wants. */
  public List<String> pickedLabels() {
    return selector == null
        ? parts.stream().flatMap(part -> part.pickedLabels().stream()).distinct().toList()
        : selector.tests().stream().filter(SoughtSeries::picks).map(LabelMatcher::label).toList();
  }

  /** Returns whether a profile may have the series, and does not list one of some labels. */
  public boolean mayHaveAnyValueIn(Profile profile, List<String> labels) {
    return labels.stream().anyMatch(label -> valuesIn(profile, label) == null);
  }

  /** Returns whether a selector tests a label of series whose values a profile lists. */
  boolean testsValuesOf(Profile profile) {
    if (selector == null) {
      return parts.stream().anyMatch(part -> part.testsValuesOf(profile));
    }
    for (Job job : profile.jobs()) {
      for (LabelMatcher test : selector.tests()) {
        Set<String> values = job.valuesOf(selector.metric(), test.label());
        if (values != null && !values.isEmpty() && !job.labels().containsKey(test.label())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the same object for as long as it is given the same labels. */
  public SoughtGroups by(List<String> labels) {
    if (groups == null || !groups.labels().equals(labels)) {
      groups = new SoughtGroups(this, labels);
    }
    return groups;
  }

  /** Returns the values that a label may have in the series, or null if it may have any. */
  @Nullable Set<String> valuesIn(Profile profile, String label) {
    Set<String> all = new TreeSet<>();
    for (SoughtSeries part : parts) {
      Set<String> some = part.valuesIn(profile, label);
      if (some == null) {
        return null;
      }
      all.addAll(some);
    }
    if (selector != null) {
      for (Job job : jobsIn(selector, profile).toList()) {
        Set<String> some = valuesThatPass(selector, job, label);
        if (some == null) {
          return null;
        }
        all.addAll(some);
      }
    }
    return all;
  }

  private Stream<Job> jobsIn(SeriesSelector own, Profile profile) {
    return profile.jobs().stream()
        .filter(this::mayBeIn)
        .filter(job -> own.tests().stream().allMatch(test -> mayAnyPass(own, job, test)));
  }

  /** A label that no series has may be the server's, which the term's members have passed. */
  private static boolean mayAnyPass(SeriesSelector selector, Job job, LabelMatcher test) {
    Set<String> values = job.valuesOf(selector.metric(), test.label());
    return values == null
        || values.isEmpty()
        || values.stream().anyMatch(test.compile(steps -> {}));
  }

  private static @Nullable Set<String> valuesThatPass(
      SeriesSelector selector, Job job, String label) {
    Set<String> values = job.valuesOf(selector.metric(), label);
    if (values == null) {
      return null;
    }
    Set<String> passing = new TreeSet<>(values);
    selector.tests().stream()
        .filter(test -> test.label().equals(label))
        .forEach(test -> passing.removeIf(test.compile(steps -> {}).negate()));
    return passing;
  }

  /** Returns whether one job may have the series by itself. */
  public boolean mayBeIn(Job job) {
    if (selector == null) {
      return mayBeIn(Profile.of(List.of(job)), gauge -> false);
    }
    return (job.names().includes(selector.metric()) || (job.isUnread() && isNamed(selector, job)))
        && selector.tests().stream().allMatch(test -> mayPass(job, test));
  }

  /**
   * Returns a text that is equal for all that seek the same among jobs with no labels but these, as
   * the terms of different customers do.
   */
  String keyAmong(Set<String> labels) {
    if (labels != narrowedLabels && !labels.equals(narrowedLabels)) {
      // Equal keys are compared for every zone, which is quick only if they are the same object.
      narrowed = testingOnly(labels).toString().intern();
    }
    narrowedLabels = labels;
    return narrowed;
  }

  @Override
  public String toString() {
    if (text == null) {
      text =
          selector != null
              ? selector.text()
              : parts.stream()
                  .map(SoughtSeries::toString)
                  .collect(joining(needsAllParts ? " and " : " or ", "(", ")"));
    }
    return text;
  }

  private SoughtSeries testingOnly(Set<String> labels) {
    if (selector == null) {
      return new SoughtSeries(
          null, parts.stream().map(part -> part.testingOnly(labels)).toList(), needsAllParts);
    }
    LabelMatcher[] kept =
        selector.tests().stream()
            .filter(test -> labels.contains(test.label()))
            .toArray(LabelMatcher[]::new);
    return new SoughtSeries(SeriesSelector.of(selector.metric(), kept), List.of(), true);
  }

  private static boolean isNamed(SeriesSelector selector, Job job) {
    return !job.labels().getOrDefault(Job.LABEL, "").isEmpty()
        && selector.matchers().stream()
            .filter(test -> test.label().equals(Job.LABEL))
            .anyMatch(SoughtSeries::picks);
  }

  private static boolean picks(LabelMatcher test) {
    return test.kind() == LabelMatcher.Kind.EQUAL || test.kind() == LabelMatcher.Kind.MATCHES;
  }

  /** A label that a job does not fix may have any value in its series, and so may pass. */
  private static boolean mayPass(Job job, LabelMatcher test) {
    String value = job.labels().get(test.label());
    return value == null || test.compile(steps -> {}).test(value);
  }
}
