# Bug 511: one relay could hold its coordinator's thread for seconds

Found by the review of security that examined bbc28c73.

**How it showed.** Three frames of 10,000 moves every 5 s made reads of a query over another zone take up to 2.3 s.

**Cause.** `ZoneMoves` scanned every member of every max and min for each move, and the time was charged only afterwards.

**Fix.** A max or a min is worked out once for a frame. The work of a session's moves is charged in steps before it is done, 2 million a second.

**Test.** `ZoneMovesTest`.

**Cost.** Beyond that budget, the zone's estimates of sums lack some moves until the next beat, and those of maxes wait for a later frame. No answer and no notice depends on them.

**Attack.** The script is clean. By arithmetic, a zone of 200 servers that are each in 5,000 subjects can pass on two moves a second for each, where their usual budget is 3.3 a minute.
