# Bug 704: a coordinator that had just started believed the odd member

Found in a review of the fixes of the catalog.

## How it showed

An attack on [the fix of bug 104](bug-104-hole-in-one-disk.md) ran a catalog of one member, which is the package's default, at the address of the third of three.
A new coordinator that heard from it first took it for the catalog, and had writes acknowledged there.

## The cause

A member was shunned only if it differed from what had been read, and the first to answer decided what that was.

## The fix

A coordinator reads how many servers a member's own ensemble has, along with its first confirmation. It shuns one whose ensemble is less than half of the members that it was given.
To wait for a majority to agree would stop a coordinator that can reach only its nearest member.

## The test

`ZooKeeperLogTest.aNewcomerWritesNothingToALoneCatalogAtOneMembersAddress`.

## What it cost

One more read for each session, in the same round trip.

## What an attack found

A member of another ensemble of three was still believed, and a write was acknowledged there. One member now names the history only if its ensemble has exactly the addresses that the coordinator was given.
Otherwise half of those addresses must show the same catalog. The test is `aNewcomerWritesNothingToAnotherEnsembleThatHasOneMembersAddress`.

So a coordinator that knows the members by other names, or uses your own ZooKeeper, must reach half of them when it starts. A new coordinator started on real members of bbc28c73, with one of three stopped.

A further review read the fix for a healthy cluster that could no longer start. A majority that serves is always half of the members, and a member's word is kept after its wait ends, so they need not answer together.
Only a coordinator that is given some of the members, or can reach few of them, waits where it did not before.
