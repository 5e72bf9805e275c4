# Bug 1010: a check rejected a right open end

The check was at fault.

**How it showed.** Found by the simulation, seed 9350924 with `--series --hardship DELETED_METRICS,CHANGING_RANGES,DRIFTING_SERIES`, which failed `OwnRanges` at 289226e4.

**Cause.** A server reported 3.7e11 and died. Six seconds later its metric's maximum was lowered to 1.0e11. It had been last heard outside the range, so the answers were open above, as [promised](../../docs/guarantees.md#promises).
The check allowed an open end only if the server had held such a value since shortly before that declaration, when it held none.

**Fix.** `OwnRanges` also accepts an open end if the last reading that any relay had of the server was above the limit. An earlier reading excuses nothing.

**Test.** `LoweredRangeTest`. With only this change, the seed passes at 289226e4, as do -3200171, and -3200643 with `--large --series`, which had failed the same check.

**Cost.** None.
