package io.leeway.core.query;

/**
 * A parsed query. Its {@code toString} is its canonical text, which parses back to an equal query.
 *
 * @param everyUs the longest wanted between answers, or {@link #EVERY_BEAT}
 */
public record Query(Aggregate aggregate, Term term, Bound bound, long everyUs) {
  public static final long EVERY_BEAT = Long.MAX_VALUE;

  /** Throws {@link QuerySyntaxException}, which says where and what was expected. */
  public static Query parse(String text) {
    return new QueryParser(text).query();
  }

  public String metric() {
    return term.metric();
  }

  public Selector selector() {
    return term.selector();
  }

  @Override
  public String toString() {
    String every = everyUs == EVERY_BEAT ? "" : " every " + everyUs / 1_000 + "ms";
    String call =
        aggregate == Aggregate.AVG ? "avg(" + metric() + selector() + ")" : term.toString();
    return call + " " + bound + every;
  }
}
