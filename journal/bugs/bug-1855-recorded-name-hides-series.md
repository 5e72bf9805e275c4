# Bug 1855: a recording rule hides the real series of its name

Found by an independent test of the operator's tools.

**How it showed.** A sum of 960 was bounded at 10.

**Cause.** A recorded name was replaced by its rules alone.

**Fix.** **Partly open.** The command asks a sample of the servers for their metrics, and readers of such a name read `RULE or NAME` from then on. Series outside the sample, or that come later, stay hidden. Always adding the name would refuse windows over recorded names, and change every loaded reader.

**Test.** `ApplyRulesTest.readersOfARecordedNameAlsoSeeTheSeriesThatServersGiveUnderIt`, and the marked `readersOfARecordedNameWouldSeeSeriesThatComeLater`.

**Cost.** One question for each command whose rules read a recorded name.
