# Bug 3242: a restarted coordinator's first layout lacked grouped queries

**How it showed.** After a restart of the coordinators, agents dropped a grouped query's expression for a beat or two. Nobody could replay those beats, so its `for` ended late.

**Cause.** A grouped query has terms only in the rosters that the registry has admitted. A relay was sent its layout before any beat had admitted the present roster.

**A wrong guess.** The first fix admitted a roster only if the registry had none, and changed nothing.

**Fix.** `ZonePlans` admits the roster before it lays out a new session.

**Test.** `AggregateWaitsAcrossGapsTest.aGroupedQueryLosesNoBeatToARestartOfTheCoordinators`. The generated runs of that class no longer allow for such beats.
