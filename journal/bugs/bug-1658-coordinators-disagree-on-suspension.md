# Bug 1658: coordinators can disagree about suspending a query

**Open.** Near a token's limit of time, coordinators can disagree about suspending a query, and some then give healthy members as missing. Keep each token well under its limit.

Found by a review of the documents and the journal. [time-budgets](../time-budgets.md) has what is known of it.

**Test.** It has no marked test yet.
