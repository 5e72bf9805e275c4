# Bug 1724: explaining a long query broke the links between coordinators

Found by an independent test of the limits.

**How it showed.** Peers refused the frame of a query of 16,380 characters, and evicted each other.

**Cause.** The limit on length also applied to the stored text, which gains a clause after the query is accepted.

**Fix.** An accepted query is never refused for its length.

**Test.** `QueriesAtTheirLimitsTest.aQueryOfTheGreatestLengthIsStillReadOnceItsSchemaIsAdded`.

**Cost.** None.
