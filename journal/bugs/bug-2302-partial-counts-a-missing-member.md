# Bug 2302: `partial` can count a member that is missing

**Partly open.** An answer's `partial` can count a new server that it also counts as missing, if that server lacks a gauge which the query reads on fewer servers than its windows, or the query is too long for one expression. Its interval is true.

Found by two independent records of clients under faults.

**How it showed.** In three of eight runs, one or two answers had a `partial` that was one too high. Their intervals were true.

**Cause.** The members with partial windows are counted by a term of their own, which names nobody. So one that has reported that term, but
is missing from another, is counted twice. That is shown in the simulation, and is only likely for the recorded answers.

**Failed attempt.** Subtracting the members that are missing only from other terms mended that case. But if such a member was an old one, `partial` was 0 while a new server counted with a partial window, which is worse. The two cases have the same counts, so a fix needs the members' names.

**Test.** `QueryScriptsTest.aMissingMemberIsNotCountedAsPartial`. `norIsOneThatIsMissingFromAGaugeOfFewerServers` is expected to fail. `partial-beside-a-missing-member.test` has the case that the attempt broke.

**Weighed, and not built.** Last reports and profiles do not help, since the server is alive. The count could hold every term's expression, made empty, so that a member is missing from it whenever it is missing from any.
That is the attempt that was rejected for [1653](bug-1653-relabelled-server-in-a-ratio.md), and it cannot work for terms with different selectors. A flag on each reading would give the names, but agents of versions 11 and 12 send none, so `PartialWindows` would have to stay beside it.

**Built, and not kept.** A second term ranks the servers by the count's own expression, and so names up to 100 of them. Those that are missing are then subtracted. It needs nothing new of agents, and passes
the marked test and all the scripts of queries. The code is in [a patch](../patches/named-partials.diff). There were three reasons against it:

- An alert on a ratio of two rates goes from four terms to six, and so would every such rule that allows partial windows. That was not timed.
- Beyond 100 new servers it is as wrong as before.
- It hides something true. In the marked test the answer's upper end is 0.3, which is 15 / 50 and so includes the missing server's partial window. With `partial` at 0, nothing would say so.

**The mend.** The count now holds every term's expression, made empty, after all. What ruled that out for 1653 does not apply, since only the count changes, and no term that other queries share.
Different selectors do not rule it out either: a term's tests stay in its expression, and a server that fails them has no series. Terms with the same members now have one count between them, so a ratio of two metrics goes from four terms to three.

It fails for a gauge, which an agent holds unknown whatever the selector is. A gauge of fewer servers made another site's server missing from the count, so such a term is left out, and that case stays open.
