# Bug 119: two changes of different settings lost one

Found by the review of the catalog that examined bbc28c73.

**How it showed.** It was found by reading. Two operators each changed one setting at the same time, both were acknowledged, and only one change remained.

**Cause.** `leeway settings` read all the settings and wrote them all back.

**Fix.** `LeewayClient.updateSettings` sends a number in the [order of writes](bug-106-late-write.md) from before its read, and never a later one. If the settings were written in between, the write is refused, and the client reads them again.

**The attack.** A review checked that a hedged try, or a retry inside the coordinator, cannot pass that check. Only administrators write settings, and they all count as one token. The command also worked against a cluster of mixed versions.

**Cost.** The command usually reads and writes twice.

**Tests.** `LateWritesTest.twoChangesOfDifferentSettingsBothCount`.

**During an upgrade** the catalog cannot make that check. So an upgraded coordinator refuses a write of the settings that gives a sequence, as the libraries' do, with a 409
(`UnfinishedUpgradeTest.aChangeOfTheSettingsThatCouldLoseAnotherIsRefused`). A plain `PUT` of all the settings still works. A coordinator of version 5 [cannot be made to refuse](bug-107-late-load.md#why-the-rest-cannot-be-mended).

**Test today.** `LateWritesTest.twoChangesOfDifferentSettingsBothCount`. Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests.
