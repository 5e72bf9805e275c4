# Bug 1033: a write that may have been made was reported as not made

**How it showed.** Found by a test of the clients, with real processes. A proxy lost the reply to `leeway inventory load`, another load followed, and the retry was refused with a 409 and `uncertain`. The command exited with 4, which says that nothing was changed.

**The cause.** The Java client took every 409 for a conflict.

**The fix.** That refusal is `Kind.UNAVAILABLE`, and exit code 5, which leave the outcome open. It is still not retried. The Python client makes none of the writes that can be refused so.

**The test.** `UnfinishedUpgradeTest.aChangeOfTheSettingsThatCouldLoseAnotherIsRefused`, which had asserted the wrong kind. A review took the client's fix out, and it failed on the kind. It does not run the command line.

**The cost.** A load, a restore or a change of the settings that an unfinished upgrade refuses also exits with 5.

**The attack.** The original script no longer shows it.

**Test today.** Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests. The nearest is `LateWritesTest.aLoadThatIsOvertakenDoesNotSayThatItChangedNothing`.
