# Bug 3221: an `absent` of a label or a value pages for a server that lost the series just before its maintenance

Foreseen in [the design of profiles](../profiles.md), and shown on real processes. `295e4b20d` did not have it. **Partly open:** it is mended for a label with up to 16 values, by [the values of labels](../values-of-labels.md).

**How it showed.** Two servers of one job had `running` and `leader`. One lost its series, and entered maintenance 5 s later. `absent(running{role="db"})` and `absent(leader == 1)` both paged.
After a restore, such a rule also paged for a server that had entered maintenance in time.

**Cause.** A profile has no label of a series and no value, so the other server is a holder too. The last report of the one in maintenance is then all that can excuse the rule, and it is empty or lost.

**Options.** To excuse a server whose profile lost the name at the beat when the series went would cover only lost names, and would hide a page if both servers lost the series together.
A relay could again keep when each server last had series for each question. That adds a test to the relay's busiest loop, and needs the number of servers that had them last. Neither was built.

**Why the rest stays.** No profile can hold the values of samples, which change at every reading. The relay's record was worked out on paper, and not built. It excuses the rule only beside the beat
at which the series was last seen, which a coordinator forgets when it restarts. Without that beat it would excuse a server that led long ago, and lose a page, where today there is a needless one.

**Test.** `absent-of-a-label-in-maintenance.test` and `QueryScriptsTest.anAbsentOfALabelWaitsForAServerThatLostItJustBeforeItsMaintenance`. `QueryScriptsTest.anAbsentOfAValueWaitsForAServerThatLostItJustBeforeItsMaintenance` is expected to fail.
