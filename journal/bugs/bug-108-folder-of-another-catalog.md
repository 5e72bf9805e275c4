# Bug 108: one member on another catalog's folder erased the good copies

Found by the review of the catalog that examined bbc28c73.

## How it showed

A host that had run a catalog of one member replaced member 3, with its folder. At the next election it led, and every query was gone from all three.

## The cause

Nothing said which catalog a folder belongs to, so the vote guard compared unrelated zxids. The folder that had seen more elections had the longest history.

## The fix

A member's status now names its catalog, by the instant at which the log's node was made. That is part of the replicated data, so folders of earlier
releases have it too, and nothing new has to be agreed. A folder whose log never had an entry may be the beginning of any catalog, unless it reaches as far
as one that has entries.

A member whose catalog differs from a majority's stays out of elections and logs what to do. It goes on answering, and the others count it as an empty disk, so
they can restart. If the folders differ and no catalog has a majority, the members that are starting wait and say so.

## The test

`BadDisksTest.theFolderOfAnotherCatalogNeitherLeadsNorServes`, with and without entries in the other catalog.

## What it cost

The status on a member's fourth port has two more fields at its end. Members of earlier releases ignore them, and are not checked.
A copy of this catalog's own folder that went on elsewhere has the same name, and is not told apart.

## What an attack found

The first case no longer shows. Another catalog's folder that has no entry and the shorter history passes for an old disk, and is sent only the latest writes.
Its digest then differs, and it [now serves nobody](bug-703-dropped-write-comes-back.md) until it stops. Another catalog that *runs* at one member's address was [bug 704](bug-704-lone-catalog-answers-first.md).
