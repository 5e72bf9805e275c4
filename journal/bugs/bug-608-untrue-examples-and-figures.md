# Bug 608: an example that was never usable, and old figures

Found by the reviews of the limits that the documents admitted and of the promises on real processes that examined bbc28c73.

**How it showed.** The query that the README has a newcomer add to `./leeway up` was widened at every beat, with nothing to act on. The changelog said that the leaders of a gauge's ranking have labels, which they do not.

**Cause.** That cluster keeps one server dead on purpose, and the example had no tolerance.

**Fix.** The example, and the one that `up` prints, tolerate one missing server. The changelog is corrected. The README's figures are [measured again](../figures-up-to-the-flat-path.md#what-the-fixes-cost), and those of an earlier design say so.

**Test.** `DocumentsTest.theReadmesExampleToleratesADeadServer` and `theReadmesFiguresAreNotOfAReplacedDesign`.

The build was also numbered 0.1.0, as the release is that it cannot talk to. It is now 0.2.0, which `theBuildIsNotNumberedAsTheFirstRelease` checks.
The README's figures name the commit that they are of, and must be measured again when the code stops changing.
