# Bug 116: a name that could not be looked up stopped a process for good

Found by the review of membership and operations that examined bbc28c73.

## How it showed

With DNS down at a boot, or with one lost member's name removed, members and coordinators exited with 2. The systemd units never restart a process that does.

## The cause

Names were looked up while the options were parsed, where every failure is a mistake of usage.

## The fix

A member starts without the other members' names, and looks them up at each call. A process that cannot find a name of its own exits with 1, so its unit starts it
again. So does a member without security that cannot tell whether the others are on loopback.

## The test

`CatalogCommandTest` has the exit codes and the start. `RollCallTest.membersGoOnWithoutALostOneWhoseNameIsGone` has the recovery.

## What it cost

A misspelt name is tried again every second, where it used to stop the unit. The message is the same.

## What an attack found

The first case no longer shows. Three members that each knew only their own name founded a catalog by themselves once the others' names could be looked up.
