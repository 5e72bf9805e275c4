# Bugs 5462 and 5114: history was on one disk, and nothing said so

Found by independent tests of the disks and of windows. One `state_dir` came back from a snapshot, the other was lost 70 s later, and a firing's transition was gone. It also went when two disks were replaced in turn by the manual.

**Cause.** A peer was known to have lost its copies only by a new number for its folder, which a snapshot keeps. That was noticed within 30 s, and neither the wait nor the copying was shown.

**Fix.** A card counts the folder's synced appends, and names the run. A new run that began with fewer than its peers remember starts a whole pass, and any other one a pass over the time since it was last heard.
Cards go both ways, as soon as a peer is listed. Until a whole pass has ended, every coordinator warns, and none is safe to restart.

**Cost.** Cards are exchanged every 10 s, where it was 30. Each restart has its peers send about two hours of summaries again. After a lost disk, a rolling restart waits for the copying, which can take hours.

**Tests.** `TimelineTest.aFolderThatComesBackFromASnapshotIsGivenItsCopiesAgain`, `TimelineTest.bothCoordinatorsWarnUntilALostDisksCopiesAreMadeAgain` and `RedundancyRulesTest.noCoordinatorIsSafeWhileALostDisksHistoryIsBeingCopiedAgain`.
