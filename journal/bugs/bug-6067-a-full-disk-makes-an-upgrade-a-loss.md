# Bug 6067: one full disk of two turns the seconds of an upgrade into lost steps

Found by an independent test of the operator's tools.

**How it shows.** One of two coordinators has a full disk when both are stopped. The seconds in which both were down are then lost, so a window's alert is unknown for its whole length.

**Cause.** A disk that fails erases its mark, and then vouches for nothing before its next start. A gap needs over half of the coordinators.

**Mend.** Each time that it fails, the disk is given a mark that is after every step that it was sent. It then vouches for the time in which it is down, and for nothing that it failed to store. If even that write fails, it has no mark, as before.

**Failed attempts.** Both passed the test, and the real script showed them up. The first wrote the mark at a clean stop, which a coordinator's process does not have. And deleting the old mark gave its room to other files, so it is now renamed until the next is written.

**Test.** `StepFilesTest.aDiskThatFailedUntilTheStopStillVouchesForTheTimeAfterIt`, and the neighbour before it, which reads the mark with no stop.
