# Bug 2023: one 429 delayed a page by 15 s, and every other one blocked it

Found by an independent test of the fixes of pages.

**How it showed.** A balancer turned away every other request, and the page never arrived.

**Cause.** The fix of bug 1773 blamed a page for any refusal that an empty post did not get too.

**Fix.** Only replies that can be about content do that. A request that gets any other 4xx is repeated at once, and then every second. Ends had starved behind alternating 5xx replies even before, so one that soon gets a 5xx is repeated at once too, as a post of its own.

**Test.** `PageDeliveryTest.aPageStartsAndEndsThoughEveryOtherRequestIsTurnedAway`.

**Cost.** One more request for each that fails.
