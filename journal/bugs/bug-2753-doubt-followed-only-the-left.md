# Bug 2753: a dead sender's page ended if its rule had `on`, or its metric on the right

Found by an independent test of the connectors, with real processes. It is a case that the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) missed.

**How it showed.** The sender of `depth` died at fault. The page of `depth > 100` stayed. Those of `depth > on(instance, q) cap`, `hot > 100 or depth > 100` and `cap and on(instance, q) depth > 100` ended at `forget_after`.

**Cause.** `SilentFaults` followed only a test's left side, and took a result to have that side's labels.

**Fix.** Each side of a test is followed by itself (`TestedPart`), and is paired with results by the labels that they must share. A side of `or` answers only for its own faults. A doubt about another right side lasts only while the left has its series. The right side of `unless` is not followed, since its loss ends no fault.

**Test.** In `StatsdSeriesTest`, `aDeadSendersDoubtFollowsEitherSideOfATest` and `aDoubtAboutTheRightOfAnAndEndsWhenItsLeftFails` failed before. `aDeadSenderHoldsNoFaultOfTheOtherSideOfAnOr` holds what must not change. With real processes all of those pages stayed.

**Cost.** Each side takes the memory that the left did. If a pushed threshold or guard falls silent during a fault, the page stays for up to a day while the left side has its series.
A rule with a doubt goes through its series whenever they change, and otherwise every 5 s. With 24 such rules over 4,000 series, an agent took 8% of a core with no doubt and 18% with one in each rule. It took 11% before this fix.
