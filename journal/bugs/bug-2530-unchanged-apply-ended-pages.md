# Bug 2530: applying an unchanged file ended a dead server's pages

Shown on real processes by an independent test of the fix of [bug 2461](bug-2461-dead-server-stops-readers-for-good.md), which brought it in.

**How it showed.** A server at fault began to give one recorded name, and died. Applying the same file rewrote a rule that read only another name, which resolved its page. It also refused an unchanged `histogram_quantile`.

**Cause.** Every name of a stopped reader was taken for the dead server's, in all rules.

**Fix.** A name is taken so only if it is a stopped reader's only one, or all its readers are stopped. So no running rule is rewritten on a guess.

**Test.** `ApplyRulesTest.aStoppedReadersOtherNamesAreNotTakenForADeadServers`.

**Cost.** If each of a stopped reader's several names has a running reader too, as one with narrower tests may be, it stays unavailable until the server returns or is retired.

**Test today.** `ApplyRulesTest.readersOfARecordedNameWouldSeeSeriesThatComeLater` and `recorded-name-fallback.test`, since a reader now changes its form without an edit.
