# Bug 1768: a relay's stall resolved the page for a dead host

Found by an independent record of clients' requests.

**How it showed.** A pause of 1.7 s cleared `avg(leeway_source_up) < 0.95`, with the server still dead.

**Cause.** The silent zone's servers were recalled from their relay. No agent has that metric, so they were left out.

**Fix.** The last value of `leeway_source_up` is unknown, unless the server is being heard as a joiner or a twin.

**Test.** `PagesEndOnEvidenceTest.aRelaysStallDoesNotClearTheAlertOfADeadHost`.

**Cost.** The page of a share waits for a silent zone, as other pages do.
