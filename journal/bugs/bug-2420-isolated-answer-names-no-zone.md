# Bug 2420: a coordinator that had heard nobody named no unheard zone

Found by the audit's `reasons_are_possible` (seeds 22101, 22103 and 22108), and at first taken for a mistake of that check.

**How it showed.** Just after its start, a coordinator gave `unavailable` and `zone_silent` with no missing member and no `unheard_zones`. The manual says that an answer names each zone whose list it lacks.

**Cause.** Until it has heard a peer or a relay, a coordinator drafts no answer, and only a draft was given the names.

**Fix.** That answer names the zones too.

**Test.** `SharedIdTest.aCoordinatorThatHasHeardOnlyTheCatalogSinceItsStartDoesNotAnswerWithoutAClaimant`, which failed before.
The audit judged such an answer only if its query had no members. It now demands of each that it name every zone that it selects, and come within ten beats of its coordinator's restart.

**Cost.** None is known.
