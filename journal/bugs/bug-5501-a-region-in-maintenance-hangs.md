# Bug 5501: putting a region in maintenance hung every coordinator

Found by an independent test of mass events.

**How it showed.** With 20,000 servers in maintenance and 400 alerts on them, another site's sum was bounded at 4 of 33 beats.

**Cause.** For each alert without data, `RestingHolders.of` looked up and tested every server in maintenance, three times a second.

**Mend.** A zone's servers in maintenance are grouped once by their profiles and by when they were taken out. A search picks its servers by the zone's index, and tests each group once.
Selecting by the index alone would have left each alert on the whole region at 20,000 tests.

**Test.** `RestingHoldersTest`.

**Cost.** One pass over a zone's servers in maintenance when its roster or profiles change.
