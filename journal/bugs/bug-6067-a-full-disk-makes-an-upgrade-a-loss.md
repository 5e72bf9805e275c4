# Bug 6067: one full disk of two turns the seconds of an upgrade into lost steps

Found by an independent test of the operator's tools.

**How it shows.** One of two coordinators has a full disk when both are stopped. The seconds in which both were down are then lost, so a window's alert is unknown for its whole length.

**Cause.** A disk that fails erases its mark, and then vouches for nothing before its next start. A gap needs over half of the coordinators.

**Mend.** At a clean stop, a disk that has no mark is given one that is after every step that it was sent. It then vouches for the time in which it is down, and for nothing that it failed to store. An erased mark keeps its room for that, under another name. The first mend deleted it, and on a real full disk the history took the room at once.
After a crash, or if even that write fails, those seconds are still lost.

**Test.** `StepFilesTest.aDiskThatFailedUntilTheStopStillVouchesForTheTimeAfterIt`.
