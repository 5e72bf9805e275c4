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
A majority was up to date after 3.5 to 5.2 s in 16 restarts, where the last release took 5.3 to 29.8 s in 7.

## What is left

**This part is open.** In the audit over lossy links the near coordinators are now bounded again after 14 s, where they took 29. But the far ones took 27 s to be ready, so `everything_recovers` still fails.

A coordinator that starts reads the log since the last snapshot, of up to 5,000 entries, and `LogReader` has 64 under way at a time. That took 18 s for some 2,500.
A member nearby did not help. It was up to date only after 13 s, and answers a session's reads behind its confirmations, which go to the far leader.

A wider window must be bounded in bytes, since an entry may have 512 KiB, and its size is not known before it is read. Nor would that be enough at 1% loss, where TCP carries about 60 KB a second over such a link.
More frequent snapshots, and a session of its own for reading, would be needed too. None of that has been tried.

`ZooKeeperLogTest.aDistantReaderCatchesUpInTime` shows it, and is expected to fail.
