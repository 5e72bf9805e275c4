# Bug 1144: one token's deep queries keep healthy servers silent for minutes

Found by the independent check of the promises, with real processes. No release had it.

**How it showed.** In the attacks of seed 9315, `bystanders_stay_bounded` failed 21,800 times, against 668 at 289226e4 on as many cores. The answers were true.

**Cause.** The fix of [1050](bug-1050-previous-value-of-a-gauge.md) keeps the operands of each result that reads a gauge. It found each part's node by looking the part up, and to hash a part is to walk all that is inside it.
So every evaluation took work that grew with the square of the expression's depth, and nobody was charged for it. A report that computed such a result again did the same, and also compiled the patterns of its `label_replace` again with no charge.

**Fix.** `Operands` walks the nodes beside the parts, and knows a part by its identity. A report is charged for the patterns that it compiles.

**Test.** Both cases of `DeepExpressionsTest` failed before. A part of a deep expression took 6.4 times the processor time of a shallow one's, and now takes 0.7 times.

**The first case again.** On four cores of a busy machine, `bystanders_stay_bounded` failed 576 times, which is what [bug 977](bug-977-burst-of-costly-queries.md) leaves.

**Cost.** When a report computes a result again, a part that its expression has twice is computed and charged twice.

**Attack.** An independent test ran 31 expressions of gauges and series with real processes, and all 713 answers were bounded and right.
