# Bug 3221: an `absent` of a label or a value paged for a server that lost the series just before its maintenance

Foreseen in [the design of profiles](../profiles.md), and shown on real processes. `295e4b20d` did not have it. It was first mended for a label with up to 16 values, by [the values of labels](../values-of-labels.md).

**How it showed.** Two servers of one job had `running` and `leader`. One lost its series, and entered maintenance 5 s later. `absent(running{role="db"})` and `absent(leader == 1)` both paged.
After a restore, such a rule also paged for a server that had entered maintenance in time.

**Cause.** A profile has no label of a series and no value, so the other server is a holder too. The last report of the one in maintenance is then all that can excuse the rule, and it is empty or lost.

**Options.** To excuse a server whose profile lost the name at the beat when the series went would cover only lost names, and would hide a page if both servers lost the series together.
A relay could again keep when each server last had series for each question. That adds a test to the relay's busiest loop, and needs the number of servers that had them last. Neither was built.

**The fix for values.** No profile can hold the values of samples, but each agent keeps its last beats for replays. When the series goes, the possible holders are asked whether they had it at the beat before (`LastHolders`).
The alert's waiting row names those that did, and the alert is unknown while all of them are in maintenance. The row stays for as long, through restarts and in backups, and any failure removes it.
A holder that takes the series into maintenance gets such a row too, so the loss of its last report no longer matters.

They are asked at once, and not when maintenance begins, since the server may be switched off by then.

**Labels, `and` and `unless`.** An `absent` of a label with over 16 values was thought to be mended too, but it had no test, and it paged. Its group is not listed while the series is there, so nobody noted the last beat at which it was.
That is now taken from the verdict on the unlisted groups. A rule that goes on with `and` or `unless` has the same one group, so it is served too. Its row stays while only the other condition fails.

**What it leaves.** In an `or`, the row cannot say which side a wait is for, and to hold it would lose the other side's page. Such a rule, or one with over 2,000 possible holders, goes by profiles and last reports as before. So does any rule if no coordinator saw the series go.
The outcome is then a needless page, and never a lost one. That stays a known issue, and `QueryScriptsTest.soDoesOneThatIsJoinedByOr` is expected to fail.

**Cost.** Each loss of the series takes one request for each possible holder, from the share of open pages.

**Tests.** `absent-of-a-label-in-maintenance.test`, `absent-of-a-value-in-maintenance.test`, and in `QueryScriptsTest` the two that end in `JustBeforeItsMaintenance`.
