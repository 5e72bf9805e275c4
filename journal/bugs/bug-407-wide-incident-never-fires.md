# Bug 407: an alert on each series with a `for` never fired in a wide incident

Found by the review of alerts and clients that examined bbc28c73.

**How it showed.** 400 noisy series stayed over `cpu > 90 for 20s` for two minutes, with nobody missing. The alert was unknown throughout, and nothing paged.

**The cause.** An answer listed the 100 worst series, chosen afresh at each beat. A series that was off that list for one beat was unknown then, and its wait started again.

**The fix.** For such an alert, relays and coordinators also list the first 100 series by server and labels. Those stay listed for as long as they are at fault, so they fire on time.
The choice needs no memory, so it outlasts failovers. `Listing.STEADY` asks for it.

**The test.** `ManyKeysTest`, with one server and with sixty in two zones.

**The cost.** While more than 100 series are at fault, a zone's summary and an answer have up to 100 more. No format changes: a relay of an earlier release lists the 101 worst, and its zone keeps the bug.
The series beyond the list still get no page of their own.

**The attack.** `ManyKeysTest` now also has an alert on a fall, whose term an alert without a `for` had first. It fired on time, as the reported case does on real processes.
