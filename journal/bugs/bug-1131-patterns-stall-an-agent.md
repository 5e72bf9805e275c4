# Bug 1131: the fixes of 1004 and 1050 ran costly patterns at every evaluation

Found by a test of the fixes of the agent, with real processes.

**How it showed.** 40 queries with long patterns of a server's label kept an agent at 95% of a core, and it was silent in over half of a bystander's answers. No release had it.

**Cause.** To share windows, an agent tries the tests of its own labels. That was charged to no budget, and was repeated for each operand of each result.

**Fix.** It tries only equalities and short patterns without counts or classes, and remembers the outcome.

**Test.** `GraphTest.onlyAPatternThatCostsLittleIsTriedBeforeAnyBudgetIsCharged`.

**Cost.** A window whose query has any other pattern of a server's label still starts again when that test moves to the agents or back, as in [bug 1004](../README.md#bugs).

**The first case again.** The bystander was bounded in all 30 answers, and the agent took about 2% of a core.
