package io.leeway.model.query;

import io.leeway.model.formula.Labels;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.seal.Sha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reduction of one expression over some sources: the work that queries with any bound can share.
 *
 * @param expression what each source reports: the bare name of a declared gauge, or an aggregation
 *     of its series. {@link Specialiser} gives what one server evaluates
 * @param gaugeLabels for a plain aggregate of a declared metric, the labels that a server with
 *     inputs must have to give its gauge and not its series. It is null for any other term
 */
public record Term(
    Reduction reduction,
    ServerExpression expression,
    Selector selector,
    @Nullable List<String> gaugeLabels) {

  /** Makes a term of series, of which every selected server is a member. */
  public Term(Reduction reduction, ServerExpression expression, Selector selector) {
    this(reduction, expression, selector, null);
  }

  /** Makes a term of a declared gauge, for a query that names no labels but the selector's. */
  public Term(Reduction reduction, String gauge, Selector selector) {
    this(reduction, SeriesSelector.of(gauge), selector, selector.openLabels());
  }

  public boolean isOfGauge() {
    return expression instanceof SeriesSelector;
  }

  /** Returns whether it is the shared term of some {@linkplain Pick picks}. */
  public boolean isShared() {
    return selector.matchers().stream().anyMatch(Matcher::isOfSharedTerm);
  }

  /** Returns whether its keys are the cells of a histogram, and not its buckets. */
  public boolean isOfHistogram() {
    return reduction instanceof HistogramSum;
  }

  /** The gauge's name, or else the expression's text. */
  public String metric() {
    return expression instanceof SeriesSelector gauge ? gauge.metric() : expression.text();
  }

  /**
   * Returns the declared metric that a member must be able to have, as a gauge or as series. It is
   * null unless the term is a plain aggregate of one.
   */
  public @Nullable String metricOfMembers() {
    if (isOfGauge()) {
      return metric();
    }
    return gaugeLabels == null ? null : expression.metrics().get(0);
  }

  /** The labels in its expression's {@code by}, sorted. */
  public List<String> keys() {
    return expression instanceof Aggregation root ? root.by().labels() : List.of();
  }

  /** Whether its result may have other keys than the empty one. */
  public boolean hasKeys() {
    return !keys().isEmpty() || reduction instanceof TopK;
  }

  /** Returns whether {@link #labelsOf} gives any two keys different labels. */
  public boolean namesKeysApart() {
    return isOfGauge()
        || (expression instanceof Aggregation root
            && root.by().mode() == LabelChoice.Mode.ONLY
            && !(reduction instanceof TopK));
  }

  /** The labels of the group that has this key in the term's result. */
  public Labels labelsOf(List<String> key) {
    boolean isBy =
        expression instanceof Aggregation root && root.by().mode() == LabelChoice.Mode.ONLY;
    if (isBy && !(reduction instanceof TopK)) {
      return Labels.of(keys(), key);
    }
    if (key.size() == 1 && !isBy) {
      return Labels.of(List.of(Schema.INSTANCE), key);
    }
    // A ranking's key is a server's id, and then the values of the labels in "by", or else the name
    // and the value of each label of a series.
    SortedMap<String, String> labels = new TreeMap<>();
    if (isBy) {
      labels.putAll(Labels.of(keys(), key.subList(1, key.size())).toMap());
    } else {
      for (int index = 1; index + 1 < key.size(); index += 2) {
        labels.put(key.get(index), key.get(index + 1));
      }
    }
    if (!key.isEmpty()) {
      labels.put(Schema.INSTANCE, key.get(0));
    }
    return Labels.of(labels);
  }

  /** Returns the key under which a server reports one series of a ranking, given its labels. */
  public Key keyOnServerOf(Labels series) {
    if (expression instanceof Aggregation root && root.by().mode() == LabelChoice.Mode.ONLY) {
      return new Key(keys().stream().map(series::get).toList());
    }
    SortedMap<String, String> own = series.toMap();
    own.remove(Schema.INSTANCE);
    return new Key(
        own.entrySet().stream()
            .flatMap(label -> Stream.of(label.getKey(), label.getValue()))
            .toList());
  }

  /** The term's name between coordinators, which each can work out without asking another. */
  public long key() {
    byte[] text = toString().getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.wrap(Sha256.of(text)).getLong();
  }

  /** Returns the term of those members that pass some further tests. */
  Term narrowed(List<Matcher> tests) {
    List<Matcher> matchers = new ArrayList<>(selector.matchers());
    matchers.addAll(tests);
    return new Term(reduction, expression, new Selector(matchers), gaugeLabels);
  }

  @Override
  public String toString() {
    List<String> untested = new ArrayList<>(gaugeLabels == null ? List.of() : gaugeLabels);
    selector.matchers().forEach(matcher -> untested.remove(matcher.label()));
    boolean needsNoMore = untested.isEmpty() && (gaugeLabels == null || isOfGauge());
    return reduction.spell(metric() + selector) + (needsNoMore ? "" : " declared " + untested);
  }
}
