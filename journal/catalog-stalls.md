# A catalog that stalls should cost no more than the stall

## The problem

The audit found that syncs of 0.4 to 0.9 s made every answer unavailable for up to three beats. On 36 machines, cutting off one
member left only 86 to 96% of answers bounded for some seconds.

We reproduced both on one machine, in the bench with 300 sources and security on. A preloaded library made every sync sleep for
0.4 to 0.9 s, for 4 s; or a member was stopped for 4 s. Each figure is the mean of six faults in one run, in seconds for which a
query had no bounded answer.

| | slow disks | elections meanwhile | leader stopped | follower stopped |
| --- | --- | --- | --- | --- |
| before | 3.69 (worst 4.49) | 6 | 0.42 (worst 1.09) | 0 |
| with 1 to 3 below | 2.44 (worst 4.38) | 0 | 0.05 (worst 0.17) | |
| with 4 as well | 0.43 (worst 2.21, the rest 0.25 or less) | 0 | 0.04 (worst 0.23) | |

## What we changed

1. **A slow follower is not a silent one.** ZooKeeper has one limit, ours 0.6 s, both for answering a ping and for acknowledging
   a write. `DiskAwareLeader` allows 10 s for the second. A longer limit for both would have slowed the replacing of a paused leader.
2. **A member does not wait for its socket to close.** Closing a TLS socket may read from the other end, for as long again as the
   limit that has just run out. Our [first measurements](catalog-log.md) of elections were without TLS.
3. **The last beat's answers stand while the next waits for the catalog.** They are good until 1.2 s after that beat, and elections
   were tuned to fit in that. But at the deadline, at 0.55 s, we replaced them with `unavailable`. Now that happens at 1.1 s, for
   queries whose members all reported. One with a silent member is withdrawn at 0.55 s as before. ([A general rule](answer-deadline.md) has since replaced this one.) Nothing is labelled bounded
   without its confirmation, and nothing lasts longer than it says.
4. **A snapshot was being saved at every write.** We had told ZooKeeper to save one after 64 MiB of log. It sets aside 64 MiB for
   each log file, and counts that. So every write began a new file and a synced copy of the whole catalog. We noticed only
   because a log file vanished while we were counting its entries. It now sets aside 4 MiB. Earlier figures for writes include this.

The first three were measured only together. The guard against old disks is untouched.

## Tried, and not kept

- **Waiting longer before a request goes to a second member,** when replies have lately been slow. We guessed that the duplicates
  fed the stall. The mean was 0.07 s, but the median was 0.04 s with and without it, and it would delay leaving a dead member.
- **Not syncing confirmations** would take the disk out of the path of answers. We did not build it: the guard reasons from what
  members have synced.

## Not shown

These runs were on loopback. [Between regions](far-recovery.md) an election takes some round trips more, and may still not fit in 1.1 s. A confirmation that queues behind another's sync waits for two.

## A full disk

`MemberFaultsIT` has the kernel refuse a real member's writes. In one test that member then holds the only copy of what it
acknowledged. In another it is the leader: it stops, the others carry on, and it catches up when it is started again.
