package io.leeway.workload;

/** What a query asks for, apart from its bound: something of a gauge, or of labelled series. */
public interface Question {
  /** Picks its members. */
  Selector selector();

  /** The query in Leeway's language. */
  String text(Bound bound);

  /** How far back it looks. No answer is owed until a new query has stood for this long. */
  default long windowUs() {
    return 0;
  }

  /** Returns the name under which figures gather the queries of this kind. */
  default String kind() {
    return getClass().getSimpleName();
  }
}
