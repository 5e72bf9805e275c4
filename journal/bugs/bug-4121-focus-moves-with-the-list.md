# Bug 4121: the console's focus moved to another query when the list changed

**How it showed.** The browser's test of 5,000 queries failed once on a busy machine, with the focus two rows beyond the query that Tab had reached.

**Cause.** Rows are reused, and the focus followed a scroll but not a change of the list. That two queries above it were deleted just then, as an ended alert's rankings are, is inferred and was not seen.

**Fix.** The focus follows its query's id.

**Test.** That test now deletes a query above the focus, and fails without the fix.
