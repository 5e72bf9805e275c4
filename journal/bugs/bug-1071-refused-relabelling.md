# Bug 1071: a server whose new labels were refused counted under its old ones

**How it showed.** Found by a test of relays and membership, with real processes. An enrolled server changed its pool, with a mistake in a label that its zone pins.
The sums of both pools were bounded and wrong from then on, and `leeway status` was healthy.

**Cause.** The owner dropped the refused application of any server that was enrolled, and the relay went on filing its gauges under the roster's entry.

**Fix.** The server gets a stand-in, `ID@ZONE~relabelled`, with the allowed values, and the catalog takes out its entry in the same command. So it is missing where it claims to be, and counts nowhere else.
The stand-in of a new server goes when that falls silent. This one stays, as the entry would have, until the server enrols again or an operator retires it.

**Test.** `StolenCredentialTest.anEnrolledServerThatTakesForbiddenLabelsIsMissedUntilItIsCorrected`, and `FleetTest.aStandInForRefusedNewLabelsReplacesItsServerUntilThatEnrols`. A review took the fix out of the owner and the catalog, and both failed, the first with a bounded sum that still counted the server.

**Attacked.** A backup that has the stand-in does not replace a server that has enrolled since. In a full zone the stand-in goes to the annex, and the entry is taken out only if it fits there.

**Cost.** Ids that end in `~relabelled` are reserved. The server's queries are widened until its labels are corrected. The fix also took out a server whose unchanged labels new pins ruled out, which was [bug 1281](bug-1281-new-pins-remove-a-server.md).

**Test today.** [Runs](../who-counts.md) have replaced stand-ins and applications, and their tests. The nearest are `RelabelledServerTest.itsGaugesNeverCountUnderItsOldLabels` and `RelabellingTest.maintenanceCoversAServerWhoseNewLabelsAreRefused`.
