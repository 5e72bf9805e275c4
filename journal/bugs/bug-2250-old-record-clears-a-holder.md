# Bug 2250: a relay's old record cleared a holder that was counted as lost

Found by an independent test of the fix of bug 2030, before its release.

**How it showed.** A relay was paused, and then stood by. Two servers gained `requests`, and died together with the active relay. The sum was usable at 100 of 300.

**Cause.** The first relay still had its earlier session's records, in which they had no such series. Any record overruled the counts.

**Fix.** A server that a count accuses is asked about only in the relay's present session.

**Test.** `RecordedHoldersTest.anEarlierSessionsRecordClearsNoHolderThatWasCountedAsLost`.

**Cost.** If a holder and an innocent server fall silent as their relay's session ends, the innocent one stays a suspect, as in [bug 2035](bug-2035-shared-silence-keeps-a-page-open.md).
