package io.leeway.workload;

/** A change to the standing queries. Its index in the workload's list is its line in a record. */
public sealed interface Operation {
  /** When to send it. Operations of step 0 may be sent before the start. */
  int step();

  String id();

  /** Registers a query, or changes its bound. */
  record Put(int step, String id, Question question, Bound bound, Tolerance tolerance)
      implements Operation {

    /** The query in Leeway's language. */
    public String text() {
      return question.text(bound) + tolerance.text();
    }

    /** For whatever knows only gauges. */
    public Expression expression() {
      if (question instanceof Expression expression) {
        return expression;
      }
      throw new IllegalArgumentException(id + " is about series, and not about a gauge");
    }
  }

  record Delete(int step, String id) implements Operation {}
}
