# Bug 1144: one token's deep queries keep healthy servers silent for minutes

Found by the independent check of the promises, with real processes.

This bug is open. Only the audit shows it, and no release has it.

**How it shows.** In the attacks of seed 9315, `bystanders_stay_bounded` failed 21,800 times, against 668 at 289226e4 on as many cores. The answers were true.

**Cause.** Thread dumps point to `Operands.add`, which the fix of 1050 added. It looks up each part of an expression in `Graph`, and so hashes the part's whole subtree, at every evaluation and with no charge.

**A fix is left to try:** to keep each part's node, or its hash.
