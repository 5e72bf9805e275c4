# Bug 2370: a late zone widened the groups of other sites

Found by the audit, in a storm on crowded cores (seed 22103).

**How it showed.** The group `site="z3"` of a query of one rack was widened, with nobody missing, while only zone z4 was unheard.

**Cause.** An answer that had waited for a late list until the deadline widened all its groups. Only one that already lacked a member judged each group by its labels.

**Fix.** Both judge each group by its labels. The whole answer is still widened, since the zone may add a group.

**Test.** `LateListTest.aGroupOfAnotherPlaceStaysBoundedThoughTheQueryMayGainAGroup`.

**Cost.** An answer can be widened although all its groups are bounded. The audit's `groups_are_complete` allows that only if it blames an unheard zone at a site that it selects, and that is not one of its groups.
