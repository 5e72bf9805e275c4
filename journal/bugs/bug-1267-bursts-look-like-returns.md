# Bug 1267: the fix of 1261 let two healthy OTLP processes keep each other unknown

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found by a test of that fix, with real processes. No release had it.

**How it showed.** Two workers of one job were flushed several times in each period. Their gauge's sum was unknown for good.

**Cause.** Each pause between bursts was overdue by the median step, so each worker seemed to return, and made the other seem replaced in turn.

**Fix.** If its seeming replacement is the only sign, a sender returns only after 1.7 of the longest step that is remembered.

**Test.** `OtlpRollbackTest.twoProcessesThatPushInBurstsDoNotKeepEachOtherUnknown` failed before.

**Cost.** A sender without start times that returns within `max_silence`, after a pause like one of its last 32, looks like one that never left.

**Attack.** An independent test showed the same with gauges that are dated from their first event, whose every push looks like a restart. Such a start now needs that long a pause too (`norDoTwoWhoseGaugesStartAtEachPushOfABurst`).
