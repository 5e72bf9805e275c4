# A position in the log names its history

## The problem

A catalog on old disks gives out the same indexes again. Four bugs came from comparing positions without knowing their histories: [5461](bugs/bug-5461-two-histories-are-spliced.md) between peers,
[5459](bugs/bug-5459-a-dropped-entry-showed-nothing.md) after a compaction, and [5454 and 5457](bugs/bug-5454-witnesses-were-not-believed.md) at witnesses.

## The options

| option | verdict |
| --- | --- |
| A running hash of the log, kept in each snapshot | This was the first plan, and it does not mend 5459. A hash at index 800 cannot show whether the hash at index 30 leads to it, once the entries between are dropped. Coordinators that start from different snapshots of version 13 would also disagree about it. |
| The fingerprint of the last entry | Chosen between peers. Each entry has a random ticket, and entries are copied only onto a matching one, so equal entries at one index mean equal histories. |
| A hash at every so many entries | It proves only the part up to a checkpoint, and a rollback loses the tail. |
| An outline of when the entries were made | Chosen for dropped entries. It has 256 spans of indexes, zxids and times, which part at elections and at the longest pauses. Witnesses already keep a zxid and a time, so their files stay as they are. |

None of the options that were not chosen was built.

## The design

- A peer's position counts for agreement, or for an acknowledgement, only once this copy has the same entry at that index.
- Entries that are copied from a peer come with that peer's position in the catalog, which every later session demands.
- No snapshot is stored until the log itself has delivered its last entry.
- A coordinator shows its signed position to each peer that dials it. One that cannot reach the catalog thus has it marked by those that can.

`RandomRollbacksTest` draws writes, compactions, new foundings, moves and rollbacks for one member and one witness, and compares what is served with what was acknowledged. It draws no cuts between coordinators.

## What is left

The outline goes by the leaders' clocks. It misses a dropped entry if old disks start with their clock set back into the lost time, and then give out the same zxids at about the same indexes.
It also forgets the oldest of over 255 elections.
