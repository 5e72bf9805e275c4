# A catalog in three regions

## The problem

Every answer waits for one write to the catalog, and the catalog's waits were constants for a local network. A request went to a
second member after 100 ms and an entry was appended again after 300 ms, so a distant coordinator wrote most entries several times.
Only one confirmation could be on its way. Members gave up on each other after 600 ms, however far apart they were.

## What we changed

- **A confirmation goes through every member at once**, and a new one does not wait for an earlier one. It changes nothing, so the
  copies are harmless. The price is three small writes where there was one.
- **Other requests go to the nearest member** that is not overdue, and to a second after 1.5 times what a write through the first takes.
- **Members set their timeouts from their distance**, measured while they survey each other at start (`CatalogTimes`). A leader waits
  longer for a follower than the reverse, because a ping can be stuck behind a large entry. On a local network both are still 600 ms.
- **A new session checks the member's history in one round trip**, where it took four.

The guard against old and empty disks is unchanged.

## Measured

`leeway bench` on `planet` with 3,000 sources, with its faults replaced by 20 s cuts of us-east, us-west and eu-west. The last two
held the leader. We timed the confirmations with a temporary log line. One run each, side by side, on a busy machine:

| | before | after |
| --- | --- | --- |
| median confirmation at the four coordinators | 85, 150, 196, 217 ms | 81, 150, 191, 217 ms |
| the slowest, away from faults | 347 ms | 316 ms |
| follower cut off: other coordinators held up | none | none |
| leader cut off: confirming again, in the members' regions | 1.6 to 1.9 s | 1.4 to 2.1 s |
| the same in apac-east | 3.2 and 3.9 s | 2.2 and 3.0 s |
| a healed coordinator confirms again | 1.5 to 2.1 s | 1.0 to 1.7 s |

The usual confirmation gained nothing: it already took the least that the distances allow. A later run on a busier machine took 2.7 and
3.7 s in apac-east. In it, clients outside the cut had 99% of independent answers bounded when a follower was cut off, and 94 to 99% when
the leader was. Clients inside a cut region get nothing, and the referee counts them, so its figures were 99.4, 70 and 74%.

## An election that took 18 s

We then put the members in apac-east, mea and latam, 260 to 340 ms apart with 3% loss. No session or leader was lost without cause. But
when the leader was cut off, one survivor elected it again, and spent 15 s trying to connect.

The cause that we found is in our guard. While it surveys the others, the member still counts as looking, so ZooKeeper queues
their late replies, and reads them at the next election. The queue is now emptied once the guard agrees, and connecting to a
leader has its own, shorter limit. In the next run the election was over about 4.5 s after the cut, and coordinators confirmed again after 7 to 9 s.
Only that run shows the fix. Such a catalog also makes the median answer 0.6 s old: keep members near each other.

## Not built

Reading the last logged entry from a majority would confirm in one round trip, and during an election too. It would work only with the
bundled members, and would need a new argument about old disks.

## A leader far from its followers

ZooKeeper elects the longest history, and then the highest id. In the audit that was the one member in the west, 300 ms from the other two.
A write from the east then crossed the link four times, and the eastern coordinators stood down on 80 of about 480 beats.

- **Bias the election by distance.** All members must rank the candidates alike, but each measures for itself.
- **Have a far member wait before every election.** When a near leader dies, the far member is needed at once.
- **Wait only at start, and resign later if need be** (chosen, in `LeaderPlacement`). Each member tells the others its round trip to a
  quorum, from the surveys that it makes anyway. A member gives way if a majority is of members whose round trip is under half of its own less
  100 ms. It resigns only while all are following, and less often each time. To the others that is a short pause, so the argument about old disks is unchanged.

The members of `planet` are 65 to 135 ms apart, and none gives way. A follower measures its distances only when it starts.

## The leader's region cut off, on `planet`

    testing/tools/reference-run.py planet --seed 303 --sources 15000 --cut-leader

The option numbers the member in us-east last, so that it is elected. That region has no clients, unlike those cut in the runs above. No run had an
offence. In the two at full size the machine was overloaded: the bench set values up to 1.1 s late, and even calm answers suffered.

| commit, seed | sources | bounded when calm | cut: flagged, recovered | cut: others bounded |
| --- | --- | --- | --- | --- |
| ff7000a1, 301 | 60,000 | **91.0%** | 2.2, **5.2 s** | 91.1% |
| d465f464, 302 | 60,000 | **88.7%** | 1.2, **5.9 s** | **88.0%** |
| d465f464, 303 | 15,000 | 99.97% | 1.1, 2.1 s | 93.0% |
| target | | 99.7% | 2.9, 4 s | 89% |

In seed 302 the members gave up on the leader after 0.6 s and had a new one after 1.7 s. The coordinators, which must open new sessions, confirmed again after
2.3 to 3.6 s. So the cut costs every query one or two beats. A full-size run on a quiet machine is still to be made.
