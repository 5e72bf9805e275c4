# Deleting a metric

A metric could not be deleted, so a misspelt one stayed listed for good, and took one of the 256 places.

**A deletion is refused while a query uses the metric,** and the refusal names the queries. Deleting them too would let one command remove other
teams' alerts. Leaving them would change what they assume of missing servers, with no new revision to show it. `apply --prune` did not
delete metrics before, and files that list only queries exist, so deleting metrics takes a flag of its own.

**A deleted metric leaves a placeholder at its index,** which the next new metric takes. Digests, plans and partials name a metric by its index. Closing
the gap would move every later metric, under queries that are being answered. With the placeholder, a deletion is to relays and coordinators the same
as a changed declaration, which the simulation already covers, and no stored format of the roster changes. Only this design was built.

`MetricDeletionTest` brings a metric back under another index and kills an owner, with every invariant checked. The random trials do not delete metrics.
