# Bug 601: the catalog was slow to elect with a far member

## How it showed

In the audit over lossy links, answers took up to 41 s to be bounded after a restart of everything, against a limit of 18. Followers logged that their leader refused the connection.

## The cause

A leader that has just started opens its port only after its own roll call, and the status port served one caller at a time. ZooKeeper's follower tries
for 160 ms and goes back to electing, while the leader waits up to 14 s for it. Then the same race was run again.

## The fix

The status port [serves callers at once](bug-503-slow-caller-holds-a-port.md). A status says whether the member's port for followers is open, and a follower that has just
started waits for that, for at most `CatalogTimes.leaderConnectUs`.

## The test

`RollCallTest.aFollowerWaitsForALeaderWhoseRollCallTakesLonger`, in which the old code never elects a leader.

## What it cost

One more byte in a status. A follower loses that wait if the leader's own guard turns it down. The fix does not touch the time that a far coordinator
takes to reconnect, which [audit.md](../docs/audit.md) describes.

## What an attack found

Two members that ask a far one at once are now answered together, at round trips of 80 and 300 ms. Three real members with TLS, one of them 300 ms away, were restarted together.
A majority was up to date after 3.5 to 5.2 s in 16 restarts, where the last release took 5.3 to 29.8 s in 7. The audit over lossy links has not been repeated for this.
