# Bug 1891: changing a bound deleted the `allow` clause

Found by an independent test of the console.

**How it showed.** *Change bound* on an alert that ended in `within 5% allow no series` removed the clause, and the alert became unknown.

**Cause.** `boundPosition` did not know that `allow` ends a bound.

**Fix.** It does.

**Test.** In `console.test.js`, "a change of bound keeps the allow clause".

**Cost.** None.
