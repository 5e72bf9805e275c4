# Bug 1305: a server in maintenance widened its queries if its new labels were refused

Found by a test of the operator's tools, with real processes.

**How it showed.** A server was restarted in maintenance with a label that its zone's pins rule out. Its queries were open at both ends, for its stand-in. The answers were true.

**Cause.** The stand-in of bug 1071 replaces the server's entry, and a window names only the server.

**Fix.** Such a stand-in is in maintenance for as long as its server is.

**Test.** `ChangedServersTest.maintenanceCoversTheStandInThatHasReplacedItsServer`.

**Cost.** Each change of a window looks through the roster's ids. The mistake in the label widens answers only once the window has ended.

**The first case again.** The server's sum stayed bounded, with it excluded.

**Test today.** `RelabellingTest.maintenanceCoversAServerWhoseNewLabelsAreRefused`.
