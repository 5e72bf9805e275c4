# Bug 1658: a query that one coordinator suspended had missing members at the others

Found by a review of the documents and the journal.

**How it showed.** Near a token's limit of time, one coordinator suspends a query that the others serve. They then give the healthy members of its zones as missing.

**Cause.** Each coordinator [measures steps](../time-budgets.md) for itself, and gave up the terms of a query that it suspended. Large clusters had been spared that since bc0dc47e. Small ones were assumed to measure alike, but a
measurement depends on earlier ones, which a coordinator that has restarted lacks.

**Fix.** In any cluster, a query that is suspended only for its measured steps is still summarised for the peers. So one coordinator's `too_slow` costs no other's answer anything.
They may still differ on whether they have time for it. To agree, those that do have time would have to withhold a true answer.

**Test.** `TermRegistryTest`.

**Cost.** In a small cluster too, agents and relays go on working for such a query until it is deleted. Its token is charged for that memory, as before.
