# Bug 2770: the page of a relabelled share ended when every request failed

Found by an independent test of the fix of [bug 2680](bug-2680-low-share-of-quiet-counters.md), with real processes. That fix brought it in.

**How it showed.** A route's StatsD successes stopped and its failures went on. `label_replace(rate(ok[10s]) / rate(reqs[10s]), "route", "/$1", "route", "(.*)") < 0.9` ended its page.
So did a quotient of `code="200"` and `code="500"` with `ignoring(code) group_left`. The plain share kept its page.

**Cause.** A share was taken for idle once no operand had a series that agreed with its labels. These rules give their results other labels than their operands have.

**Fix.** The comparison leaves out a label that is rewritten after arithmetic, and those that a `group_left` or `group_right` does not match on.

**Test.** In `StatsdSeriesTest`, `aRelabelledShareWithNoSuccessesStaysInDoubt` and `aShareOfSidesThatDifferInALabelStaysInDoubtWithNoSuccesses`.

**Cost.** If only such a label tells routes apart, the share of one that goes quiet while at fault stays unknown while another has events, for a day at most. All shares did before the fix of bug 2680.
