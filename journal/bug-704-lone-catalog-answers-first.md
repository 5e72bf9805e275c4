# Bug 704: a coordinator that had just started believed the odd member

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

One more read for each session, in the same round trip. A leader of an earlier release may not say, and is believed. So is a member of another ensemble of several, if it has this cluster's certificate.
