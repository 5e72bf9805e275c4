# Bug 4203: a slow change of the roster counts before its reply says

Found by [the audit](../audit-of-the-last-design.md), in `living` and `daemons` with seed 42001. It is open, and has no test but those parts.

**How it showed.** Answers went by a retirement, and by a maintenance window, up to a beat before the `effective_us` of the reply. One write had waited for the catalog, and the other for a witness.
The guarantees say that such a change counts as its `effective_us` says.

**What is known.** The reply names a beat from which every answer goes by the change. A coordinator that has the write sooner may use it sooner, as it may a pending write. No interval was wrong for the servers that it counted.

**A wrong turn.** The audit's check and the guarantee were at first both loosened to allow it. A second reader found that this covered slow writes too, and both were put back.
