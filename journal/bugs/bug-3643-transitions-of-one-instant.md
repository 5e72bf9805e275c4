# Bug 3643: the transitions of one instant flapped, and could end on the wrong verdict

Found on three real coordinators, as a server came back.

**How it showed.** `leeway history` listed an alert as unknown, clear, unknown, clear and unknown at one instant, and then as unknown for 9 s in which it was clear.

**Cause.** Transitions of one instant and status were ordered by coordinator, and one coordinator's in no order.

**Fix.** They are ordered by how much they decide, so equal ones are neighbours and the best is last. Of two coordinators' points, too, a decided verdict is now the better.

**Test.** `TimelineTest.aVerdictThatIsDecidedWithinItsInstantChangesOnceAndEndsDecided`.
