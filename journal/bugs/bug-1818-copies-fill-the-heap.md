# Bug 1818: a checkpoint or a relabelling copied every shared window

Found by an independent test of the agent's inputs.

**How it showed.** One rate over 2,000 series, and 110 that borrowed from it, killed the daemon at a checkpoint or at a reload with a new label.

**Cause.** A borrower is charged almost nothing, but each was copied in full, and all at once.

**Fix.** Copies are made only within the cells that the limit leaves (`Room`). The other borrowers start as new windows do, and borrow again.

**Test.** `HeapTest`, which runs each load in half of the packaged heap.

**Cost.** Those borrowers may be unknown for some tens of seconds, or until their lender has filled.
