package io.leeway.model.query;

import io.leeway.model.formula.Labels;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.seal.Sha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A reduction of one expression over some sources: the work that queries with any bound can share.
 *
 * @param expression what each source reports: the bare name of a declared gauge, or an aggregation
 *     of its series
 */
public record Term(Reduction reduction, ServerExpression expression, Selector selector) {
  /** Of a declared gauge. */
  public Term(Reduction reduction, String gauge, Selector selector) {
    this(reduction, SeriesSelector.of(gauge), selector);
  }

  public boolean isOfGauge() {
    return expression instanceof SeriesSelector;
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
   * Returns the metric that the roster must list for each member, as a gauge or as series. It is
   * null for a term that was put as one of series, which any source may have.
   */
  public @Nullable String metricOfMembers() {
    if (isOfGauge()) {
      return metric();
    }
    for (ServerExpression part : expression.parts()) {
      if (part instanceof SeriesSelector series && series.wasPutAsGauge()) {
        return series.metric();
      }
    }
    return null;
  }

  /** The labels in its expression's {@code by}, sorted. */
  public List<String> keys() {
    return expression instanceof Aggregation root ? root.by().labels() : List.of();
  }

  /** Whether its result may have other keys than the empty one. */
  public boolean hasKeys() {
    return !keys().isEmpty() || reduction instanceof TopK;
  }

  /** The labels of the group that has this key in the term's result. */
  public Labels labelsOf(List<String> key) {
    boolean isBy =
        expression instanceof Aggregation root && root.by().mode() == LabelChoice.Mode.ONLY;
    if (isBy && !(reduction instanceof TopK)) {
      return Labels.of(keys(), key);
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

  /** The term's name between coordinators, which each can work out without asking another. */
  public long key() {
    byte[] text = toString().getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.wrap(Sha256.of(text)).getLong();
  }

  Term ofGroup(Map<String, String> labels) {
    List<Matcher> matchers = new ArrayList<>(selector.matchers());
    labels.forEach(
        (name, value) -> matchers.add(new Matcher(name, Matcher.Operator.EQUALS, value)));
    return new Term(reduction, expression, new Selector(matchers));
  }

  @Override
  public String toString() {
    return reduction.spell(metric() + selector);
  }
}
