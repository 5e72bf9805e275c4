# Bug 3681: a server that is relabelled without the catalog is missing until that is back

It is open. No answer is wrong, but [a living fleet's hour](../without-the-catalog.md#the-numbers) is 24% usable. With real processes, the server counted again within 5 s of the catalog's return.

**Cause.** An amendment adds a server or takes one out, and cannot replace a record.

**Options.** It could do both for one id, once the relay has found that the new run succeeds the recorded one. `DerivedRosters` and `TrueAmendments` both assume that a recorded id keeps its description. Nothing was built.

**Test.** `ChurnWithoutTheCatalogTest.aRelabelledServerCountsDuringTheOutage`, which is expected to fail.
