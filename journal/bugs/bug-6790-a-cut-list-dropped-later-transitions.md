# Bug 6790: a cut list of transitions left out later ones

Found by an independent test of the history's mends.

**How it showed.** One server stalled, so 400 queries failed at one instant and recovered at another. With a limit of 300, `/v1/transitions` left out 191 of the recoveries, and listed earlier failures in their place.

**Cause.** A coordinator's reply was cut in the middle of an instant, yet `TransitionReader` took that instant for whole. A query whose failure had been cut off then seemed to go from bounded to bounded, which the mend of [5602](bug-5602-transitions-that-never-happened.md) drops as a repeat.

**Mend.** A full reply counts as whole only after its first instant. If that leaves too few, the reader asks for more, as it does after repeats.

**Test.** `TimelineTest.aCutListIsTheEndOfTheWholeListThoughManyQueriesChangeAtOneInstant`.

**Cost.** A short list that begins at an instant at which many queries changed reads all of that instant, up to 40,004 records from each coordinator. An instant with more than that is still listed in part, if nothing follows it.
