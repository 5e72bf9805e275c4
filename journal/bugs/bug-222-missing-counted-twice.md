# Bug 222: `missing` could be too high, or name too few

Found by the reviews of the limits that the documents admitted and of the promises on real processes that examined bbc28c73.

**How it showed.** A few widened answers named fewer members than they counted as missing. In a ratio, such members were counted once for each sum,
so `act_on` could be withheld although the missing were within the tolerance.

**Cause.** A partial may cover a zone before it has a summary of a term, or keep a summary from before it covered the zone. The members that it lacked
were only counted, so nothing could tell whether two terms lacked the same ones.

**Fix.** `PartialMerger.mergeNamingAll` lists all of such a partial's members as awaited. Every missing member now has a name, and its own range.

**Test.** `UncountedServersTest.theMembersOfAZoneWithoutASummaryAreNamedAndCountedOnce`.

**Cost.** A summary that is out of date is not used for `reported` until its amendment arrives.

**Attacks.** The fix throws if the counted and the absent do not add up to the members. A review found no way to that by reading, and a trial fails if a coordinator throws.

A second review, also by reading, looked at a partial that is counted for the roster but made between beats from another version of a zone, and at one from before it covered all its zones. The first is moved to the roster's positions, and the second is replaced whole.
The check did throw for a peer's feedback while a server was joining, which trials found as [bug 870](bug-870-feedback-while-a-server-joins.md).
