# Bug 1752: the `avg by` of a group with no series existed

Found by an independent test of values and verdicts.

**How it showed.** `max by (disk) (temp) > 50 and avg by (disk) (rebuilt)` of declared metrics fired for a disk with no `rebuilt`.

**Cause.** A mean is a sum over a count, and `Operand` gave both a 0 in every group that another term had. 0 / 0 is a NaN that is present.

**Fix.** A mean's divisor gets no such 0.

**Test.** `groups-that-do-not-exist.test`.

**Cost.** None.
