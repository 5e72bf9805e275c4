# Bug 1833: an inventory retired running servers of a zone that was cut off

Found by an independent test of membership and clocks, with real processes.

**How it showed.** `inventory load --retire` during a cut retired two servers that reported to their relay. A sum of 1,100 was bounded at 100.

**Cause.** `InventoryChange` took every member of a zone that was not heard for silent.

**Fix.** Only a zone that was heard has silent servers, as for automatic retirement.

**Test.** `MembershipTest.anInventoryRetiresNobodyOfAZoneThatIsNotHeard`.

**Cost.** The servers of a site that is closed together with its relays need `leeway source retire`.
