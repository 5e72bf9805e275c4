# Bug 1008: `Inf`, `NaN`, escapes and octal numbers were read otherwise than in PromQL

Found by a test of queries and alerts, with real processes and a real Prometheus.

**How it showed.** `sum(a < Inf) or vector(0)` was bounded at 0 for a true 219. `sum(a{name!="x\ty"})` counted the series that it should have left out. `010` was ten, and is eight in PromQL.

**Cause.** The parser took `Inf` and `NaN` for metrics, and kept every backslash so that `"\d"` works as written.

**Fix.** All are refused, with what to write instead. To decode the escapes would have changed the meaning of `"\b"` in patterns that work today, and silently. A stored query that names `Inf` or `NaN` is unavailable. Stored text already has its backslashes doubled, and shows what is being matched.

**Test.** `SplitterTest.whatCannotBeAnsweredIsRefusedWithWhatToWriteInstead`.

**Cost.** A file with such a query no longer applies until it is edited.

**Attack.** An independent test reran the first cases, and took 16 old queries through an upgrade and two restores. None was lost.
