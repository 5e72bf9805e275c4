# Bug 6067: one full disk of two turns the seconds of an upgrade into lost steps

*Open.* No mend has been tried.

Found by an independent test of the operator's tools.

**How it shows.** One of two coordinators has a full disk when both are stopped. The seconds in which both were down are then lost, so a window's alert is unknown for its whole length.

**Cause.** A disk that fails erases its mark, and then vouches for nothing before its next start. A gap needs over half of the coordinators.

**A mend to try.** Keep room for the time of a clean stop, or write the mark in place.

**Test.** `StepFilesTest.aDiskThatFailedUntilTheStopStillVouchesForTheTimeAfterIt`, which is expected to fail.
