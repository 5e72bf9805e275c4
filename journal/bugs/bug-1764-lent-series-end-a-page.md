# Bug 1764: a culprit's death resolved the page of a group that borrowed its series

Found by an independent test of alerts and pages.

**How it showed.** `max by (app) (temp) > 80` cleared when its server died, if another server had that `app` as its own label. An older server's innocent death held the page open instead.

**Cause.** Relays were asked about a lender under the borrower's question, which they had never put to it.

**Fix.** Each missing server is recalled under its own group's term, and its values are shared out as live ones are (`Overlaps.originsOf`).

**Test.** `pages-of-lent-series.test`.

**Cost.** None known.
