# Bug 608: an example that was never usable, and old figures

**How it showed.** The query that the README has a newcomer add to `./leeway up` was widened at every beat, with nothing to act on. The changelog said that the leaders of a gauge's ranking have labels, which they do not.

**Cause.** That cluster keeps one server dead on purpose, and the example had no tolerance.

**Fix.** The example, and the one that `up` prints, tolerate one missing server. The changelog is corrected.

**Test.** `DocumentsTest.theReadmesExampleToleratesADeadServer`.

**Still open.** The README and the sizing in `docs/operating.md` give figures from before the cells. They must be measured again once the other bugs are mended.
