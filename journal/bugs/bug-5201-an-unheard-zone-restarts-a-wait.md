# Bug 5201: a moment without a tolerated zone started a wait again

Found by an independent test of coordinators under strain.

**How it showed.** The zone of the server at fault was unheard for 4 s. A tolerant alert with `for 30s` was then bounded and clear for 30 s, and paged after 56 s. The same rule with no tolerance paged after 31 s.

**Cause.** `AlertDecider.verdictOn` applied the tolerance before it looked for silent zones, so the beat counted as failed.

**Mend.** While a wait runs, a beat that does not hold only pauses it if a zone is unheard *that was heard when the condition last held*. Its agents are then asked, as for any pause.
To pause for any silent zone was not tried on the product, since a tolerated zone that stayed down would then let spikes add up. `spikesAddUpToNothingWhileAToleratedZoneStaysSilent` guards against that.

**Test.** `AggregateWaitsAcrossGapsTest.aSilentZoneOnlyPausesAWaitThatToleratesIt`.

**Cost.** Such an alert is unknown during the blip, where it was clear. A wait now keeps the missing members of its last beat as they are, and lists their ids only at a beat that fails, so a beat that holds costs less.
