# Bug 601: the catalog was slow to elect with a far member

**Partly open.** After a restart of everything, a coordinator that is far from the catalog over a lossy link can take 25 s to be ready, and longer with a large catalog. Keep at least one coordinator near the catalog.

Found by the review of a failed audit over lossy links that examined bbc28c73.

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
takes to reconnect, which [audit.md](../../docs/audit.md) describes.

## What an attack found

Two members that ask a far one at once are now answered together, at round trips of 80 and 300 ms. Three real members with TLS, one of them 300 ms away, were restarted together.
A majority was up to date after 3.5 to 5.2 s in 16 restarts, where the last release took 5.3 to 29.8 s in 7.

## Far coordinators

In the audit over lossy links the near coordinators were then bounded again after 14 s, but the far ones took 27 s to be ready. A coordinator that starts read the log since the last snapshot, of up to 5,000 entries,
64 at a time. That took 18 s for some 2,500. A member nearby did not help, since it was up to date only after 13 s.

`LogReader` now asks for 240 at a time (`ZooKeeperLogTest.aDistantReaderCatchesUpInTime`). A snapshot is taken once the log would take about as long to read as the snapshot, and so every 500 entries
in a small catalog (`LogGrowthTest.aSmallCatalogKeepsAShortLog`). In the audit's attacks (seed 69, `lossy`) the far coordinators had then read the catalog 5 s after they connected.

That costs up to ten times as many snapshots, which had 23 to 42 KB there. A far coordinator that writes one may hold up its own confirmations for a beat.

## A large snapshot

At 60 KB a second, a snapshot's part of 256 KiB took longer than the 4 s for which ZooKeeper's client waits for a whole reply. The session broke, and the part was asked for again.
Behind proxies of that speed, a real coordinator was not serving after 100 s, having received 14 MB and lost 54 sessions.

Parts now have 64 KiB, and each member carries four at a time, since loss limits a connection and not the link. The same coordinator served after 24 s, on 1.8 MB, and lost no session.
Each was one run on busy cores. The test is `ZooKeeperLogTest.aSnapshotCrossesLossyLinksThroughSeveralMembersAtOnce`.

While a coordinator fetches a snapshot, its confirmations now wait behind parts at every member. A snapshot of an earlier release keeps its large parts until the next is taken.

## What is left

**This part is open.** `everything_recovers` still failed in that run, and so did `library_withdraws_in_time`, `bystanders_stay_bounded` and `doubt_recovers`. It had three cores of a crowded machine, where the audit asks for four idle ones,
and the members took 10 s to start, so it does not show whether the promise holds on a sound machine. But it showed a further delay. The near coordinators, which had loaded first, evicted the far ones as silent,
and those were back only 24 and 26 s after the restart. Waiting longer for a peer that may be loading has not been tried.
A review of that run's logs found that a far coordinator was first ready 5 s sooner than after its eviction, which is still over the limit. A coordinator that is loading sends no heartbeat that shows it, so a longer wait would delay the failover from one that is dead by as much.

In the audit's seed 9204, on four cores, the near coordinators were ready 8 s after the restart, and the far ones after 17 and 19 s. The slower took 8.5 s to connect, 5.8 s to read the catalog, and 4.6 s to join again.
The near ones had evicted both at 10.7 s. To wait for it would have kept its zones from every coordinator's answers until it had loaded, at 14.3 s, so the join and the read are what is left to shorten.

A large catalog still cannot be read in time. At 1% loss each connection carries about 60 KB a second, and a coordinator keeps no copy of its own. A log entry cannot be read in parts, so one of over 240 KB still takes longer than those 4 s. `ZooKeeperLogTest.aReaderCatchesUpInTimeOverALossyLink` shows it, and is expected to fail.
