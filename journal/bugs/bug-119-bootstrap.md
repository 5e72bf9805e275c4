# Bug 119: the packaged catalog founded an empty one if its volume was missing

Found by the review of the catalog that examined bbc28c73.

## How it showed

It was found by reading. The package's config kept `bootstrap = true`. With the data's volume missing at a boot, the member founded an empty catalog, and the next backup replaced the good one.

## The cause

Leave to found a catalog had no end, and an empty folder looks the same on the first day as on any other.

## The fix

The package has `bootstrap_once`, which names a file off the data's volume. The member may found a catalog only until it has been part of one, and then writes that file.

## The test

`CatalogCommandTest.thePackagedMemberFoundsNoSecondCatalogIfItsVolumeIsMissing`.

## What it cost

The unit has a second state folder. A config that was edited by hand keeps its `bootstrap = true` through an upgrade.

## What an attack found

A member that was restarted before any coordinator had connected had no log, and so [emptied its folder](bug-701-member-deletes-its-snapshots.md), after which it could not found another. That is mended.
