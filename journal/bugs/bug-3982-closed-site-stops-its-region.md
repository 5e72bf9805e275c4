# Bug 3982: a region could never answer alone once one of its sites had closed

**Symptom.** A zone's servers were retired and both its relays forgotten. At the next cut every query of its region was `catalog_unconfirmed`, and the status asked for two relays in that zone for good.

**Cause.** A zone is never removed. Its pins still allowed a member, so the region's queries needed it, and it had no witnesses.

**Mend.** Its owner pins an empty zone whose relays are all forgotten to no values. That is an ordinary change of pins, which the argument and the search already cover, and a relay that returns
brings its own again. A rule that no query needs an empty zone would have needed a new kind of hold. A query that tests no pinned label still needs the zone, which matters only if the catalog and a coordinator are lost together.
`CutRegionTest` has it.
