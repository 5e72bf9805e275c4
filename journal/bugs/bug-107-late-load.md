# Bug 107: a late try of an inventory load undid a later load

What this entry leaves open was ended by [one-version](../one-version.md).

Found by the review of the catalog that examined bbc28c73.

**How it showed.** A load waited in a paused coordinator, and its retry succeeded elsewhere. A second load added a server. The coordinator woke and removed that server, so answers were bounded without it.

**Cause.** A load is made as its difference from the catalog, and each command had its own key. The late try found another difference, and so had new keys.

**Fix.** A load, a clearing and a restore begin with `BeginWrite`, which is the same command at every try. Its outcome is its number in the [order of writes](bug-106-late-write.md), and a late try is given
the number of the first. The commands that follow are refused once their subject has a later write.

**The attack** found that a load or a restore that was then refused had already begun, and so stopped an honest load half way. Each is now judged before it begins.
An overtaken load was also told `conflict`, which promises that nothing has changed, though it may have been made in part or in whole. It is now told `uncertain`.

**Cost.** One more entry in the log for each load, even one that changes nothing, and a second comparison with the catalog. Of two loads that overlap, the earlier stops.

**Tests.** `LateWritesTest.aLateTryOfALoadCannotUndoALaterLoad`, `aLateTryOfAClearingCannotUndoALaterLoad`, `aLoadOrARestoreThatIsRefusedOvertakesNothing` and `aLoadThatIsOvertakenDoesNotSayThatItChangedNothing`.

**A second attack** found nothing new in version 6. A late try whose key is forgotten is now refused at its `BeginWrite`, [like any plain write](bug-106-late-write.md).

**During an upgrade** the catalog cannot keep loads in order, since a coordinator of version 5 applies the log by its own rules. So an upgraded coordinator refuses a load, a clearing or a restore with a 409 that names the old coordinators
(`UnfinishedUpgradeTest.aLateTryOfALoadCannotUndoALaterLoad`). The cost is that the inventory cannot be changed through it until the upgrade is finished.

## Why the rest cannot be mended

A coordinator of version 5 takes any write, may be paused before it appends it, and applies every entry that it finds. An upgraded one that refused such an entry would differ from it for good.
So while one remains, no change to this release keeps a write that was given up from undoing a later one, not even refusing all writes. Single writes therefore go on, as an upgrade promises, and only their keys protect them.
`UnfinishedUpgradeTest.aWriteThatItsClientGaveUpCannotUndoALaterOne` shows it, and is expected to fail.

**A review agreed** that no fix is possible for a write that an old coordinator holds. The test sends its write to an upgraded one, which could refuse it only by refusing every write of the libraries.
They would then stop, against the promise of a rolling upgrade, or go to an old coordinator, with the same risk.

**An attack on the refusals** found [bug 925](bug-925-refusal-of-a-write-that-was-made.md). With real processes, a new cluster of three coordinators took a restore of a backup of bbc28c73 as its first request, and refused no try.
In a rolling upgrade from bbc28c73 queries could be put throughout, and a load was taken as soon as the last coordinator was ready. `leeway inventory load --every` prints the refusal and goes on, by reading.

**Test today.** `LateWritesTest.aLateTryOfALoadCannotUndoALaterLoad`. Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests.
