# Bugs 5607 and 5610 to 5615: small untruths of the console

Found by an independent test of the console.

| bug | it showed | now |
| --- | --- | --- |
| 5607 | Without the catalog, no coordinator was "serving" beside current answers. | If this one is ready, those that reply count, and the catalog is said to be out of reach. |
| 5610 | One coordinator's trouble read as the query's, and an edit as a second "bounded". | Each transition names its coordinator, and an edit its revision. |
| 5611 | Leeway's own rankings were counted and listed, with a button that could not save. | They are left out, and their pages have no such button. |
| 5612 | A link to a question gave its old answer. | Coming back to the page asks again. |
| 5613 | A past span that failed to load was never read again. | It is tried again after 3 s, and at Show. |
| 5614 | A query with `every 200ms` had "no record" beyond its last 1,000 answers. | A chart asks for 10,000, and History falls back on summaries if that is too few. |
| 5615 | A woken tab showed its old summary, a deleted alert ended at "firing", a group had the whole query's table, and a full board dropped a query. | An old status is dropped, and each of the others is said. |

**Cause.** Each view said more than its reply showed.

**Test.** One for each in `console.test.js`.

**Cost.** None.
