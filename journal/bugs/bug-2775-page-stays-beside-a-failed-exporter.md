# Bug 2775: a page without labels did not end while another side's exporter was down

Found on real processes by an independent test of the fix of [bug 2724](bug-2724-only-the-first-term-was-guarded.md), which had caused it.

**How it showed.** One database server's exporter had been down for two minutes. A tolerant `max(lag{pool="web"}) > 5 or disk{pool="db"} > 90` paged for the lag, and that page stayed open after the lag had gone. With `max by (job)` it ended.

**Cause.** Such a server keeps an alert from being clear, but other groups of series may still clear. The group without labels was always taken for the whole alert.

**Fix.** That group clears like any other if it comes from sides of an `or` that read none of the failing server's terms. The alert as a whole stays unknown.

**Test.** The end of `tolerance-of-a-failed-exporter-in-any-term.test`, which fails without the fix.

**Cost.** None. If the failing server's side has no labels either, both sides share one page, which rightly stays.
