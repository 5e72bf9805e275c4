# Bug 1742: an alert with `by` was clear while its own value was over the threshold

Found by an independent test of values and verdicts.

**How it showed.** Two servers lacked the label `pool`, and only one read an exporter. `max(m) by (pool) > 500` fired for one beat, and was then clear at [899, 899].

**Cause.** Such servers make two groups of members, `{pool=""}` and `{}`. Pages were handed out by labels without their empty values, so both got the page. The group that did not list the value reported it as gone, and that verdict came last.

**Fix.** `AnswerAssembler.shareOut` hands each page to its one owner, by the exact labels of the members. `Verdicts` also checks each answer last of all, and gives `internal_error` if a verdict contradicts its interval.

**Test.** `empty-label-of-both-kinds.test`.

**Cost.** None.
