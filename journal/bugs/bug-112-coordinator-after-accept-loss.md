# Bug 112: after `accept-loss` one coordinator darkened zones and spoilt answers

Found by the review of membership and operations that examined bbc28c73.

## How it showed

Two members of three were lost with some writes, and one of two coordinators was restarted. The other's zones were silent for good. Once the new history had given the
last lost roster's number to another roster, the restarted coordinator answered 319 to 321, bounded, where the truth was 301.

## The cause

A coordinator that gave up its catalog closed the log and went on running. Relays stayed with it, since its routes had the higher revision. It went on sending partials,
and a partial names its roster only by a revision, which the new history gives out again.

## The fix

A coordinator that gives up the catalog exits with 1. A lost quorum is no reason to.

One that cannot reach the catalog does not find out that way, so each history has a `HistoryId`: when the catalog was founded, and how many losses it has had, which
[its epoch shows](bug-118-accepted-loss-has-no-end.md). Heartbeats between coordinators name it. A partial from a peer with another history counts as empty. A coordinator that
hears of a later history, and has not read it 3 s later, exits. So does one that cannot compare its last entry after a loss, because the log was compacted.

One that is cut off from its peers too marks its routes as in doubt. A relay follows such a route only while no coordinator that answers is sure of its own, whatever the revisions.

## The test

`LostCatalogTest` has the exit, `LostHistoryTest` the partials, and `RollCallTest.aReaderThatIsCutOffGivesUpOnceAnotherHasReadOnAfterALoss` the coordinator that is cut off.

## What it cost

A heartbeat has two more fields in version 6. In a catalog that has had a loss, a coordinator that has just started counts no partial of a peer until a heartbeat has named
its history, which can widen its first answers. If a coordinator that is a moment behind has no doubt of its route, a relay follows that one until it has caught up.

## What an attack found

In the first case the old coordinator now exits, and the other's answers are bounded and true. A coordinator that was cut off from both the catalog and its peers still kept its zones silent,
since its routes had the higher revision. `UplinkTest.leavesAnOwnerThatIsCutOffFromTheCatalogWhateverItsRevision` shows that, and the rule for routes in doubt mends it.

A second review of that rule checked that a route which is not in doubt never names its sender as a candidate, and that a relay still follows the highest revision when all are in doubt. It found nothing.
