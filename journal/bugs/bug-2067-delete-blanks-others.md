# Bug 2067: deleting one query made others' first reads unavailable

Found by an independent check of a record against the promises.

**How it showed.** With 522 queries on three coordinators, for the rest of the beat in which a query with `every` was deleted.

**Cause.** A deletion raised one floor of timestamps for all ids, which was then above the present beat.

**Fix.** The last 10,000 deleted ids each have a floor of their own.

**Test.** `DeletedAnswersTest.aDeletionHoldsBackOnlyItsOwnId`.

**Cost.** None.
