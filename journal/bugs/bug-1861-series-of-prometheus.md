# Bug 1861: rules on series that Prometheus makes loaded

Found by an independent test of rule files.

**How it showed.** Rules on `ALERTS` or `scrape_*` lost pages or sent false ones.

**Cause.** Any name was taken for an exporter's.

**Fix.** Such a rule is refused, unless servers give the name.

**Test.** `ApplyRulesTest.aReaderThatCannotBeWrittenOutExactlyIsRefused`.

**Cost.** Fewer rules load.
