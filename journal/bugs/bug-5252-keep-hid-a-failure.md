# Bug 5252: `keep` or `drop` hid an exporter's failure

Found by an independent test of the connectors. With a `keep` of one metric, `redis_up 0` went unseen. A sum fell from 1,000 to a bounded 100, and its page ended.

**Cause.** `PageParser` left series out before `ExporterHealth` saw them.

**Fix.** The parser keeps apart the flags that the filter leaves out, with the boot time by which node collectors are judged. Health goes by both, and only the filtered page is published.

Heeding every flag would have broken a common use: a `drop` of `tmpfs` would no longer have silenced a `tmpfs` that cannot be read. So a flag of one part is passed over if the filter leaves out that part's series of every metric that the flag speaks for.

**Cost.** The lines of flags are parsed even if they are dropped.

**Tests.** `LargePageTest.aFlagThatIsLeftOutStillShowsAFailure` and `aFailedDeviceCountsUnlessItsSeriesAreLeftOut`.
