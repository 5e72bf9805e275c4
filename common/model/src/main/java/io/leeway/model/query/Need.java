package io.leeway.model.query;

/** Whether an alert can be clear while a term has no series at all. */
public enum Need {
  /** It cannot, since that is more likely a misspelling than good news. */
  REQUIRED,

  /** The query says what the lack of series means, as with {@code or vector(0)}. */
  OPTIONAL,
  /** The query does not name the term, which only settles {@link Ties} and near ones. */
  WITNESS,

  /** The term is no part of the formula. It counts the members whose windows are partial. */
  PARTIAL,

  /**
   * The term is no part of the formula. It counts, by a label, the series of the servers that lack
   * the label. The query's groups are right only while none of those series has the label itself.
   */
  GUARD
}
