# Bug 1689: converting a catalog of protocol version 6 or earlier is not exact

Converting a catalog of protocol version 6 or earlier could end maintenance a few beats early. With a full zone or over 1,000 servers that had not enrolled, it could also apply an enrolment or a retirement that lost a race with a failover.

It was once listed as an assumption, because the log was thought to lack the facts. But the old build works them out from that same log, so a fuller replay could too.

Found by reading: see [where the replay is not exact](../one-version.md#where-the-replay-is-not-exact).

**Cause.** The replay did not know who owned a zone, since that seemed to need the old balancer. Nor does it follow the starts of rosters, from which a window counted.

**Fix.** Today's `Placement` decides as version 6 did, so the replay uses it (`ReplayedOwners`). Its tenures were those of commit 5f83fb2f in 400 random logs.
An error would void an acknowledged command, so it goes back to the lenient rule where a version before 6 has placed a zone since the last snapshot.

**Test.** `OldCatalogTest.aRetirementUnderATenureThatIsNotTheZonesIsVoid` and `aFormerOwnersRetirementIsVoidBeforeTheNextOwnerHasWritten`. `aWindowCountsFromTheStartOfARosterThatWasSettledLate`, the two tests after it, and `ConversionTest` have the rest.

**Cost.** A change to the balancer must now keep the old rules for the replay. `ConversionTest` compares the tenures.

**The rest.** Dating a window exactly was thought to need most of the old roster's code. It needs only the beats: `OldSchedule` keeps the start of each proposal, and when its first maintenance ends, in 80 lines.
A command has changed the roster if a count of changes to members, metrics or maintenance has moved. The replay also follows the annexes of full zones and the spreading of unenrolled servers, so it always knows the zones' sizes.

**How it was checked.** Commit 5f83fb2f made 200 random logs with late settlements, wrong clocks and changes of the lease, and the roster's start and the zones' sizes were compared after each of their 50,000 entries.
That found three older faults of the replay, all in undoing a wrong clock: it did not check that the roster still had that start, it preferred a remembered start to the command's, and it remembered starts under version 5.
Another 200 logs, with the limits on zones and annexes set to 2 in both builds, found that an annex's room was judged before the command. None of the 400 now differs. Twelve are kept.

**What is not replayed.** The limits of 4 million servers and 50,000 zones, and the owners that a version before 6 chose, until the first snapshot of version 6. There a former owner's command is void only once a later owner has written.
