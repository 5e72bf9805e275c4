# A catalog member that returns with an old disk

Later entries add to this one: [a gap in a leader's log](bugs/bug-103-leader-serves-a-gap.md), [a hole](bugs/bug-104-hole-in-one-disk.md), [another catalog's folder](bugs/bug-108-folder-of-another-catalog.md),
[a torn write](bugs/bug-115-torn-write.md), [the limits of `accept-loss`](bugs/bug-118-accepted-loss-has-no-end.md), and [rejoining while one of five is away](bugs/bug-604-five-members-one-dead.md).

## The problem

Members A and B commit a write while C is behind. A dies, and B comes back from a backup. B and C are a majority
that has never heard of the write, so they elect a leader and it is gone. ZooKeeper has no defence, and
`MemberFaultsIT.withoutTheGuardAnOldDiskLosesAcknowledgedWrites` shows the loss. Nothing on B's disk can tell it that
the disk is old, so the evidence must come from the others.

## Options

These were weighed by argument. Only the last was built.

| option | why not |
| --- | --- |
| A marker file, and `zookeeper.db.autocreate=false` | It notices an empty disk but not an old one, and a `--bootstrap` left in a service file puts the marker back. |
| Rejoin only under a leader that the others have already elected | After a restart of all members nobody may go first. |
| Hear from a majority of the others | The same as the last option with three members. With five, the one not heard may be a candidate that still holds the restarted member's forgotten promise. |
| Copy the best member's files, then start | A second way to transfer state, out of files that are being written. |
| **Hear from all the others, then back only a leader that is behind none of them** | Chosen: one rule for every case. |

## The rule

Each member says on its fourth port how far its durable history reaches and which epoch it has promised, from the
moment it starts, voting or not. After every start a member

1. stays out of elections until all the others have answered;
2. asks them again when an election has named a leader, and turns away unless that leader's history reaches as far
   as everyone's;
3. takes on the highest promise that it heard;
4. is an ordinary member once a leader has brought it up to date.

An acknowledged write was on a majority of disks. If only a minority is old or empty, someone who answers has it,
so the leader has it too. `--bootstrap` counts only when every member answers that it is empty.

Two details matter. ZooKeeper's "last logged zxid" of a running member is the last one *applied*, which can be short
of what it has acknowledged, so `MemberDisk` records what each fsync covered. And a leader may hold an
acknowledgement from the asker's previous life for a proposal that is on no disk any more, so it answers only when
its own disk has caught up with its proposals. No test forces either race.

## What is tolerated

- Any members, or all, killed or paused at any time. All recover by themselves once all are running.
- On top of that, old or empty disks on a minority: one of three, two of five. A disk counts as bad until its member
  has logged that it is up to date.
- A full or failing disk. The member stops at its first failed write, having acknowledged nothing that it did not
  sync, and rejoins when it is started with room.

## What is not

- **A member cannot return while another is away.** With one of three dead, the other two carry on. If one of those
  restarts, the catalog is out of service until the dead one is back. From the inside this looks exactly like the
  loss above. So restart members one at a time, and only when all are up.
- Old disks on a majority at once can lose writes unnoticed. Empty disks on a majority are noticed, and stop the
  catalog. If all are emptied and started with `--bootstrap`, that is a new catalog. A single member has nobody to ask.
- A disk rolled back under a running process, a machine resumed from a snapshot of its memory, and a disk from
  another catalog.
- A user's own ensemble has no guard.

## When a member is lost for good

Start an empty member at its address; it copies from the others. If that cannot be done, or most disks are empty,
create the file `accept-loss` in the folder of each member that is waiting. The member deletes it and goes on with
those that answered, provided they are a majority. Writes that only the lost members had are then gone. It is a file
so that it cannot stay behind in a service definition, and one found at start is ignored, as it may have come with a
backup. Restart the coordinators afterwards. One that had read a lost write stops confirming and says so, unless the
log has been compacted past that point while it was away.

## Evidence

- `MemberFaultsIT`: real processes and signals under a load that checks every confirmed view. With the guard taken
  out, its tests of the old disk, the empty disk and the override fail. With only step 2 taken out,
  `CatalogMemberTest` fails.
- A one-off soak of random kills and pauses of up to all three members, with an old or an empty disk in two rounds
  of three: over 300 rounds, and no write lost.
- A member on a real 3 MB file system stopped with "No space left on device", stopped again when restarted, and
  caught up when given room. The test in the build uses a file size limit instead, which needs no privileges.
- Real loss of power was not tested. A kill leaves the page cache intact.

## Surprises

- A follower saves its leader's history before the epoch. Stopped between the two, ZooKeeper refuses to start ("the
  current epoch is older than the last zxid"). The member now repairs that. The first repair failed its test, because
  asking the server for its last zxid already makes the check.
- In a few rounds of the soak, one member took 5 s to return. `zookeeper.leader.maxTimeToWaitForEpoch` looked like
  the cure, and was not. The one case that was traced was the guard at work: a member that was behind had won an election and been
  turned down, and it waited for followers while the other two were already serving.

## To repeat it

    mvn -Dquick -pl catalog/zookeeper -am verify -Dit.test=MemberFaultsIT -Dfailsafe.failIfNoSpecifiedTests=false
