# Bug 2302: `partial` can count a member that is missing

**Open.** An answer's `partial` can count a new server that it also counts as missing. Its interval is true. Rely on `partial` only while nobody is missing.

Found by two independent records of clients under faults.

**How it showed.** In three of eight runs, one or two answers had a `partial` that was one too high. Their intervals were true.

**Cause.** The members with partial windows are counted by a term of their own, which names nobody. So one that has reported that term, but
is missing from another, is counted twice. That is shown in the simulation, and is only likely for the recorded answers.

**Fix.** None has been tried.

**Test.** `QueryScriptsTest.aMissingMemberIsNotCountedAsPartial` is expected to fail.
