# Bug 1754: `or silent` with no `for` was read as a metric's name

Found by an independent test of values and verdicts.

**How it showed.** `up == 0 or silent` was accepted, stayed unknown, and never fired for a dead server.

**Cause.** The expression is read first, and took the two words for an `or` with a metric.

**Fix.** After a condition, `ExpressionParser` leaves them to the clause unless more of an expression follows. A misplaced clause is therefore refused. A stored query is read anew only if its condition is `up == 0`.

**Test.** `or-silent-without-for.test`.

**Cost.** A new condition cannot end in a bare metric named `silent`.
