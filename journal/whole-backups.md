# Whole backups

**Problem.** Independent tests found that a fleet with 15 MB of profiles could not be backed up, that a backup from an incident could not be restored, and that two restores were mixed.
The steps of windows, which cannot be computed again, were in no backup. Bugs [5455](bugs/bug-5455-large-backups.md), [5452](bugs/bug-5452-the-clusters-name.md), [5453](bugs/bug-5453-two-backups-were-mixed.md) and [6150](bugs/bug-6150-steps-were-in-no-backup.md) tell how each showed.

## A restore is one named act

Its first command names the backup by cluster and revision, and its last says that it has finished (`Origin`). The catalog then knows the cluster's name, whether queries may be yet to come, and which time the restore gave up.

| option | verdict |
| --- | --- |
| The last restore replaces all | Not built. It would have to tell an earlier restore's servers from those that have enrolled since. |
| Refuse any second backup | It refuses the right one after the empty catalog's own nightly backup, which brought nothing. |
| **Refuse one if the first added anything** | Chosen. |

## The size

| option | verdict |
| --- | --- |
| Raise the limit on the file's size | The JSON repeats labels that the catalog keeps once, so no size is both safe and enough. |
| Write and parse on a thread that waits for the client | A slow reader would hold that thread, and the only turn. |
| **Keep the JSON compressed, and judge by the heap that is in use** | Chosen. |

`testing/upgrade/largest.py` restores 60,000 servers with 24 labels, 32 gauges and a profile of their own each, 20,000 queries with the longest annotations, and 35,000 pages. It then backs them up, and does both again.
Earlier forms of it found three more faults, which are [bug 6151](bugs/bug-6151-a-large-restore-never-ended.md).

On three busy cores the last run's restores of about 320 MiB took 87 and 75 s, and its backups 20 and 17 s, with a heap of 128 MB for the command line. The run before it lost its coordinator in the second round, which is the last cause in that entry.
An earlier one took 180 and 26 s. Its coordinator had at most 1,648 MB in use after a collection, and its member 425 MB of 512, so there is little to spare.

**Left.** The first try had 4 kB of labels and gauges for each server and 40,000 such queries, which is twice what admission allows. It ended the coordinator for lack of heap, and was not repeated after the mends.
Nothing limits the roster by the size of its snapshot, which has each server's labels in full and is made in memory.

## The steps

| option | verdict |
| --- | --- |
| Tell operators to copy a stopped coordinator's folder | It stops a coordinator, and all the time since would be lost. |
| Put them in the catalog's file | They can take 12 GB, and that file is parsed whole. |
| Copy only the new files of steps | Each coordinator has other files, so a backup could not move on to the next. |
| **Copy all to a second file, by sequence and time** | Chosen. Any coordinator can go on from another's part. |

The time between a backup and its restore is a gap once every coordinator has looked for its steps. Calling it lost would be stricter, but would keep a month's alert from clearing for a month after each restore.

On real processes, two coordinators lost their folders and the catalog 5 s after a backup. After the restore both gave the earlier peak of 700, with 16 s missing, to be acted on.
With the catalog kept, `--steps-only` brought the peak back, and the 11 s since the backup stayed lost. A copy of gigabytes has not been timed.
