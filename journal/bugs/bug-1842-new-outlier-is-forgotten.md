# Bug 1842: a new server that was heard outside its range was assumed inside it

Found by an independent test of membership and clocks, with real processes.

**How it showed.** A new server was heard at 5,000, and its site was cut off within two seconds. Once its record counted, the sum was [100, 2100] for a true 5,200.

**Cause.** Only the zone's list said where the run had been heard, and the list is ignored once a record describes the run.

**Fix.** Each coordinator proposes the marks of a listed run as soon as the catalog has its record.

**Test.** `UncheckedRangeTest.aNewServerThatWasHeardOutsideStaysSoWhenItsSiteIsCutOff`.

**Cost.** One write from each coordinator for such a server. If the catalog stalls between the record and the mark, the range is assumed until it resumes, as in [bug 1617](bug-1617-mark-is-lost-with-the-coordinators.md).
