# Relays as witnesses of the catalog

[A later entry](positions-name-their-history.md) makes peers witnesses too, and compares positions whose entries have been dropped. Since [bug 5460](bugs/bug-5460-an-old-catalog-was-served-until-a-relay-dialled.md), a coordinator does wait for witnesses.

## The problem

If most catalog members came back on old disks, and every coordinator had an old or empty `state_dir`, acknowledged writes vanished with no warning (bugs [1601](bugs/bug-1601-lone-member-loses-its-tail.md) and [1602](bugs/bug-1602-most-disks-are-old.md)).
Rolling one host back to a snapshot does that to a small cluster. It had been called impossible to mend, since every process starts on the same bytes as after a plain stop. That was a wrong guess: the relays are on other machines, and do not start at all.

## The design

A coordinator sends relays its position: the catalog's founding, its losses, and the index, zxid and time of the last entry. A relay keeps the last one in memory, and shows it on each new link.
If the catalog lacks that entry, the coordinator checks every member as if it had read the entry itself. From there on the existing path marks the catalog, saves a backup and stops.

| question | options | choice |
| --- | --- | --- |
| Where? | The state machines know nothing of zxids, and the simulation's log cannot lose writes. | In the two hosts, around the listener of links (`Witnesses`, `PositionKeeper`). |
| Who is believed? | An unsigned position would let one stolen relay stop the cluster. An HMAC under the coordinators' key would fail after `keys hosts`, which an old disk would not have. | A signature with the coordinator's certificate. An old position that is replayed is in the log, and does no harm. |
| How often? | Every relay at every entry would be about one more frame for each relay and beat, in a fleet that changes. | Ten frames a second from each coordinator at most, to the relays in turn. Any one that is newer than the old disks is enough. |
| What does a start cost? | Verifying 2,000 different signatures would take seconds. | The log is asked first, and only a position that seems lost is verified. |
| Does a coordinator wait for relays? | It could not tell a relay that is slow from one that is gone, so every cold start would be slower. | No. It serves the old catalog until a relay has dialled, and saves what it wrote meanwhile. |

A relay whose position is lost is sent no other, so a coordinator that dies before marking the catalog erases nothing.

## What is left

A write of the last 0.1 s may have reached no relay, and with *n* relays one of them may be *n* / 10 s behind. A position whose entry has since been compacted away shows nothing, which takes a relay that returns long after the others.
Your own ZooKeeper has no count of losses, so going on without the writes needs the relays restarted.

## An independent test

One member, one coordinator and two relays ran with security on. A rollback of the member and of `state_dir` was refused, after a rotation of keys too.
The catalog served after a plain restart, a rotation, `accept-loss`, the return of a relay that had been paused through that, a new founding under the old relays, and a restore into that.
A second rollback to the same snapshot [needed `accept-loss` twice](bugs/bug-3201-loss-is-accepted-twice.md), which is mended.
