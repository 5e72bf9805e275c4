package io.leeway.model.query;

import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Texts;

/**
 * All that an expression is compiled from, besides its own text. No server plays a part in it.
 *
 * @param isDeclared whether all the query's metrics are declared
 * @param listsOffenders whether a condition on a plain aggregate by server lists only the servers
 *     for which it holds. That is chosen when the query is put, so that its pages keep their labels
 * @param sharedLabel the label by which its terms are {@linkplain Pick shared}, or empty. That too
 *     is chosen when it is put, so that no other query's coming or going changes its terms
 * @param manner what the query's clauses say. The parser always sets it from those
 */
public record Schema(
    boolean isDeclared, boolean listsOffenders, String sharedLabel, Manner manner) {
  public static final Schema GAUGES = new Schema(true, false, "");
  public static final Schema SERIES = new Schema(false, true, "");

  /** The label whose value is a server's id, as in Prometheus. */
  public static final String INSTANCE = "instance";

  /** A second name for that label in a query of declared metrics. Agents do not know it. */
  public static final String ID = "id";

  public Schema(boolean isDeclared, boolean listsOffenders, String sharedLabel) {
    this(isDeclared, listsOffenders, sharedLabel, Manner.PLAIN);
  }

  public Schema withDeclared(boolean declared) {
    return new Schema(declared, listsOffenders, sharedLabel, manner);
  }

  Schema sharing(String label) {
    return new Schema(isDeclared, listsOffenders, label, manner);
  }

  Schema in(Manner other) {
    return new Schema(isDeclared, listsOffenders, sharedLabel, other);
  }

  /** Returns whether it is written with the word "series". */
  boolean isOfSeries() {
    return !isDeclared || listsOffenders;
  }

  /** Returns what is written after a query's text when it is stored. */
  String clause() {
    return (isOfSeries() ? " series ()" : "")
        + (sharedLabel.isEmpty() ? "" : " sharing (" + Texts.name(sharedLabel) + ")");
  }

  /** Returns whether the label is the server's id, which exporters may use for other things. */
  boolean isId(String label) {
    return label.equals(ID) && isDeclared;
  }

  boolean namesServer(String label) {
    return label.equals(INSTANCE) || isId(label);
  }

  /** Returns whether a server's record may have the label, and otherwise its series may. */
  static boolean mayBeOfEither(String label) {
    return !label.equals(INSTANCE) && !label.equals(ID);
  }

  /** Whether series that agree in the chosen labels must be on one server. */
  boolean keepsServersApart(LabelChoice choice) {
    return choice.keeps(INSTANCE) || (choice.mode() == LabelChoice.Mode.ONLY && namesId(choice));
  }

  private boolean namesId(LabelChoice choice) {
    return choice.labels().stream().anyMatch(this::isId);
  }
}
