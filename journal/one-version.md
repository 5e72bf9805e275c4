# One protocol version, and one converter

## The problem

[Peers agreed on a version](protocol-versions.md), so that a cluster could be upgraded one process at a time. By 5f83fb2f the code asked for a version in some 144 places in 61 files.
A mixed cluster kept the bugs of its oldest process and had four of its own (107, 1200, 1244 and 1303), and the README needed a table of which wrong answers went with which mixture.
The next changes were to rewrite membership, pages and the order of writes, and each would have had to keep its predecessor alive.

Two things still had to hold. A fleet's agents cannot all be upgraded at once, and stored catalogs and backups must open whole.

## Frames and datagrams

Coordinators and relays speak version 7 alone. The price is a gap in the answers: 8 to 10 s from stopping the old processes to a bounded answer, with two coordinators and two relays on three cores.

| option for agents | why not, or why |
| --- | --- |
| Mark datagrams as version 7. | Old agents refuse them, so the whole fleet would be silent until it was upgraded. |
| Mark them as version 6. | Agents of version 5 refuse them, and those of version 6 say hello in version 5 anyway. |
| **Mark them as version 5, and let fields be absent from the end.** | Every field that version 6 had added to leases and gauges happened to be last. So one reader serves versions 5 to 7, and the table of each peer's version is gone. |

An `Order` has the flag for twins only when it is set. An old agent refuses such an order, so it says hello to every relay until its twin has gone, which is what the flag asks for.
A datagram that is cut exactly where an old one ends is now read as an old one. UDP does not cut datagrams and the seal covers their length, but `DatagramTest` had to name those places.

Expressions changed their meaning in this version, so an old agent is sent none and believed in none.

## Stored data

A snapshot is easy to convert. The entries after it are not, since the log holds commands and not their effects. Some were refused when they were applied, as stale, repeated or over a limit,
and the log does not say which. To apply a refused put would replace a user's query.

| option | why not, or why |
| --- | --- |
| Have the operator restore a backup. | Writes after the backup are lost, and a catalog whose coordinators have crashed has no backup. |
| Decode old commands into today's, and apply today's rules. | This was the old way. It gave bugs 114 and 1000, in which a new rule refused what an old one had accepted. |
| Keep a copy of the old catalog's code. | It is exact, but it is 6,500 lines, and needs much of the model's 10,400. |
| **Replay by a small copy of only those rules that decide what users stored.** | It is 2,250 lines in `io.leeway.catalog.old`, over plain maps. `Converter` then builds today's state with the commands of a restore. |

Since the converter writes through commands, the roster's slots and the records of runs changed the snapshot without any change to it. It does share the query parser with the live code.

The conversion is a pure function of the log up to the first entry of version 7. We considered rewriting the log under a lock, but that needs recovery of its own, and this needs none.
Every release since the first already stops at an entry of a version that it does not know, so the same entry is the fence. A coordinator converts once on trial before it writes that entry.

| catalog, and heap | old coordinator ready | converting one ready | the next start |
| --- | --- | --- | --- |
| 60,000 sources, 5,000 queries, 512 MB | 4.1 s | 5.3 s | 3.5 s |
| 1,000,000 sources, 50,000 queries, 2 GB | 14.9 s | 21.1 s | 11.3 s |

Each figure is one run, from the start of the process to a 200 of `/readyz`, on three cores of a busy machine. 5f83fb2f had restored each catalog from a backup.

## What old data cannot say

Version 5 recorded no outliers and no firings, and a backup of format 1 does not name its version. We first thought of leaving those empty, as a restore always had.
But the stored catalogs have a server that died at 950 in a range of 0 to 100, which would then be assumed inside the range, and its tolerant alert would be clear.
So ranges are unchecked until a server is heard, and each tolerant alert gets an overflow row for which nobody is paged. A backup of version 6 that lists neither outliers nor episodes pays the same price needlessly.

For bug 1341 a retired server's whole entry stays in the inventory. Its labels then hold against other zones' pins, and the next load still drops none of them.

## How it was checked

`StoredDataTest` opens the folders and backups of fa388a0, bbc28c73, 5f83fb2f and version 7. Their tails have writes that were refused.

`ConversionTest` compares the replay with 5f83fb2f's own snapshots of random logs. It found what reading the old code had missed: a put of series that was taken for one of gauges and refused,
a refused enrolment that made later writes seem stale, and a rule of the inventory that differs between versions 5 and 6. After those fixes, 600 logs of 250 commands agreed at all 6,000 snapshots.
That was after we left out commands that no coordinator proposes, such as one that names a source twice, on which the two still differ. The repository keeps 12 of the logs.

[testing/upgrade](../testing/upgrade/README.md) has the commands, and upgrades real clusters.

## Where the replay is not exact

The random logs leave these out, and only reasoning covers them.

- **An owner's command is void only once a later owner has written.** To know each change of owner would need the whole balancer, and one error in it would void good enrolments. Here a void command may count as if it had come just before the change. [Bug 1689](bugs/bug-1689-conversion-is-not-exact.md) has since made this exact in every log of version 6, and the dates of windows too.
- **The limits of 4 million sources and 50,000 zones, and the room for episodes, are not replayed.**

## The next conversion

The cut, the fence, the restore and both tests stay. What is left is to add version 7's snapshot and commands to the replay, with each rule that refuses a command.
A log of effects would need no rules. But a proposer does not know an effect before its entry is ordered, so that would take a second write for every command.
