package io.leeway.protocol.expression;

import java.util.ArrayList;
import java.util.List;

/**
 * An expression over one server's series, in a subset of PromQL. Instances are immutable, and their
 * constructors put them in canonical form, so two spellings of one expression are equal. A
 * constructor throws {@link IllegalArgumentException}, with a message for the query's author, if
 * the expression has no meaning.
 */
public sealed interface ServerExpression
    permits Constant,
        SeriesSelector,
        WindowCall,
        Call,
        Binary,
        Aggregation,
        LabelReplace,
        LabelJoin {

  /** The canonical text, which is valid PromQL. */
  String text();

  /** The expressions directly inside this one. */
  List<ServerExpression> operands();

  /** Whether its value is one number without labels, and not a set of series. */
  default boolean isScalar() {
    return false;
  }

  /** Whether this part itself has a window or an offset, and so needs history. */
  default boolean looksBack() {
    return this instanceof WindowCall
        || (this instanceof SeriesSelector selector && !selector.offset().isZero());
  }

  /** This expression and all those inside it, outermost first. */
  default List<ServerExpression> parts() {
    List<ServerExpression> parts = new ArrayList<>();
    addPartsTo(parts);
    return parts;
  }

  /** The metrics that it names. */
  default List<String> metrics() {
    List<String> metrics = new ArrayList<>();
    for (ServerExpression part : parts()) {
      if (part instanceof SeriesSelector selector && !metrics.contains(selector.metric())) {
        metrics.add(selector.metric());
      }
    }
    return metrics;
  }

  private void addPartsTo(List<ServerExpression> parts) {
    parts.add(this);
    for (ServerExpression operand : operands()) {
      operand.addPartsTo(parts);
    }
  }
}
