# Bug 6357: Show, pressed before the first reply, lost the history's query and span

Found when the console's test "the history shows an outage, whose view each row is, an edit and a deletion" failed once on busy cores.

**Cause.** The page read its address only once it knew the coordinator's time. Until then Show went to `history/undefined`, which is the last hour of all queries.

**Mend.** It reads the address first. The test "the history keeps its query if Show is pressed before the first reply" holds back every reply, and failed without the mend.
