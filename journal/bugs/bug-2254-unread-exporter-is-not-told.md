# Bug 2254: nobody is told that a rule's only exporter has never answered

**Open.** A tolerant alert on an aggregate is clear, with no warning, if the only exporter of its metric has never answered. Name the `job`
in the selector, and page on `up == 0`.

Found by an independent test of the fix of bug 2034.

**How it showed.** `max(lag) > 5` was clear, with no `LeewayAlertUnknown` and no warning in the status.

**Cause.** It is the cost of [that fix](bug-2034-unrelated-exporter-keeps-a-page-open.md): nothing tells which metrics such an exporter
would have.

**Fix.** None has been tried.

**Test.** It has none yet.
