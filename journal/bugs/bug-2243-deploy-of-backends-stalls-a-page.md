# Bug 2243: a deploy of many backends made their page unknown for seconds

Found by an independent test of the fixes of the agent. The fix of 2048 brought it in, and no release had it.

**How it showed.** Half of a balancer's 2,000 backends were replaced. All of its page was unknown for 5 to 7 s.

**Cause.** `PartHistory` compared each series that had gone with each part.

**Fix.** It looks each part up among the labels of those series.

**Test.** `ExporterHealthTest.aDeployOfThousandsOfBackendsTakesLittleLongerToReadThanAnyPage`.

**Cost.** None.
