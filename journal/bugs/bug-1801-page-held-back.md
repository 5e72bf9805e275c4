# Bug 1801: a daemon that was unsure of the time held back pages that it had read

Found by a check of a record of clients' requests.

**How it showed.** A bounded answer had a page that was 3.6 s old, though the next had been read 1.8 s before. This is very likely the cause of bug 1610.

**Cause.** A value waited out the whole doubt about the beat, and its age was counted from when it was published.

**Fix.** The wait is at most 0.1 s. A page's age counts from the end of its read. A gauge takes no value that has been held for over 0.5 s.

**Test.** `BeatPhaseTest.anAgentThatIsUnsureOfTheTimeHoldsNoValueBack` and `ExporterHealthTest.aPagesAgeCountsFromItsReadingHoweverLateItIsPublished`.

**Cost.** An agent that is unsure of the time reports both values of a page that changes near a beat.
