# Bug 109: `leeway keys` commands that ran at once lost changes

Found by the review of the catalog that examined bbc28c73.

## How it showed

Under `xargs -P`, tokens were printed and not saved, and revoked tokens stayed valid. Every command exited with 0.

## The cause

Each command read a file, changed it and renamed it into place, with no lock. `Authority` also kept the authority's keys from when it was opened.

## The fix

Every change holds a lock on the file `.lock` in the folder, and reads what it builds on while it does. That covers `leeway init`, zones, sources and rotations too.

## The test

`ConcurrentKeysTest` has three processes issue and revoke tokens at once, and has a command outlast a rotation.

## What it cost

Changes take turns, and the folder's file system must have locks. Commands that only read take none.

## What an attack found

The first case no longer shows. A review found no change to the folder that reads or writes outside the lock.
