# Bug 2510: a site's share was bounded and wrong while another zone was late

Found by an independent test of the fix of bug 2370, with real processes.

**How it showed.** Site b gained its first server of a pool, behind a link of 1.2 s. In `sum by (site) (g{pool="x"}) / scalar(sum(g{pool="x"}))`, site a stayed bounded at 1. The truth was 0.25.

**Cause.** A group was spared a late zone by all the labels of its result, as if they selected every server that its value depends on.

**Fix.** Only the labels that every part of the query keeps apart can spare a group (`Expression.keepsApart`).

**Test.** `LateListTest.noGroupIsBoundedWhoseValueDependsOnOtherPlaces`.

**Cost.** Every group of such a query is widened while a zone is late that the query may select.
